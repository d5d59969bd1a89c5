package kind

import (
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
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
	// KeyHome is the one site that may choose its keys, or EachSite, or "" if nobody has said.
	KeyHome string
}

// EachSite as a KeyHome says that each site's chosen keys are its own.
const EachSite = "each"

// SentTo is what a release of a format records of the system's addresses: that of its calls in the lower half, and that of its checks in the upper.
// Format 6 has no field for a name, and version 6 knows no performer's address. So either goes in the upper half, with the lowest bit of the other class of host:
// a server of version 6 passes over odd marks, and a tractor over even ones. A target's is always odd, which tells it from an address.
func (s System) SentTo(format uint32, onTractor bool) uint64 {
	call, check := s.Call.Mark(format), s.Check.Mark(format)
	var odd uint32
	if call != 0 || !onTractor {
		odd = 1
	}
	switch {
	case format >= commitment.NamesSystems:
	case s.Name != "":
		check = s.nameMark() | odd
	case call == 0 && s.Known():
		check = s.Call.mark | odd
	}
	return uint64(check)<<32 | uint64(call)
}

// NamedAt6 reports whether a release of format 6 recorded this system in that way.
func (s System) NamedAt6(sentTo uint64) bool {
	call, check := uint32(sentTo), uint32(sentTo>>32)
	return s.Name != "" && (check == s.nameMark()|1 || call == 0 && check == s.nameMark()) || call == 0 && s.Call.Has(check)
}

// AnotherNamedAt6 reports whether it recorded some other system in that way. A tractor of version 6 makes the lower half odd too.
func (s System) AnotherNamedAt6(sentTo uint64) bool {
	call, check := uint32(sentTo), uint32(sentTo>>32)
	return (check&1 == 1 && call&1 == 0 || call == 0 && check != 0) && !s.NamedAt6(sentTo)
}

func (s System) nameMark() uint32 { return markOf(s.Place()) }

// KeyNames are those under which hosts compare the KeyHome of a kind's action.
func (s System) KeyNames(kind, action string) []string {
	if s.Name == "" {
		return []string{kind + "/" + action}
	}
	return []string{kind + "/" + action, s.Name}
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

// CheckNames checks Name and KeyHome, which may be "".
func (s System) CheckNames() error {
	if err := subject.CheckLabel("the system", s.Name); err != nil && s.Name != "" {
		return fmt.Errorf("%w: it is an id, and no address", err)
	}
	if err := subject.CheckLabel("the key home", s.KeyHome); err != nil && s.KeyHome != "" {
		return fmt.Errorf("%w: it is a site, or %q", err, EachSite)
	}
	return nil
}

// CheckWindow checks a value for System.Window.
func CheckWindow(window time.Duration) error {
	if window < limits.MinKeyWindow {
		return fmt.Errorf("say how long the outside system surely remembers a key, which must be at least %v", limits.MinKeyWindow)
	}
	return nil
}
