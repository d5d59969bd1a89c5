package tesselv1

import (
	"fmt"
	"time"
)

// CheckClosable says why the loss cannot be closed yet, or returns nil.
func (l *Loss) CheckClosable() *Refusal {
	if len(l.GetAwaitedTractors()) == 0 {
		return nil
	}
	first := l.AwaitedTractors[0]
	return &Refusal{Code: "wrong_state", Reason: fmt.Sprintf("tractors that may still act under a lost release: %d, such as %s for %v; "+
		"wait until each has linked or its lease has lapsed, or take its subject (%s) over with --stopped, and only then ask for the keys",
		len(l.AwaitedTractors), first.Name, (time.Duration(first.LeaseMs) * time.Millisecond).Round(time.Second), first.Subject)}
}
