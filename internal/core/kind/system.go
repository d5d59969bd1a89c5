package kind

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// System is what a target or performer declares of the outside system that an action calls.
type System struct {
	// Name is the id that the system states itself. Without one, the system is known only by its address.
	Name string
	// Call is where calls go, Check where they are checked, and Former what one of those was before the system moved.
	Call, Check, Former Address
	// Window is how long it surely remembers a deduplicated action's key.
	Window time.Duration
}

// Known reports whether another process could tell that it calls the same system.
func (s System) Known() bool { return s.Name != "" || s.Call != Address{} }

// Place is a hash by whose lower half sites compare their systems. It leaves out what may be each site's own secret.
func (s System) Place() uint64 {
	if s.Name != "" {
		return chain.Digest(s.Name, "", nil)
	}
	return s.Call.hash
}

// CheckSystemName takes "" for none.
func CheckSystemName(name string) error {
	if name == "" {
		return nil
	}
	return subject.CheckLabel("the system", name)
}

// CheckWindow checks a value for System.Window.
func CheckWindow(window time.Duration) error {
	if window < limits.MinKeyWindow {
		return fmt.Errorf("say how long the outside system surely remembers a key, which must be at least %v", limits.MinKeyWindow)
	}
	return nil
}
