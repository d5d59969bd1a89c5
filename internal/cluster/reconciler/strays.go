package reconciler

import (
	"time"
)

// strayLife is how long a stray report stays in the status. Its commitment, if it has one, shows it for good.
const strayLife = 10 * time.Minute

type strayReport struct {
	on string
	at time.Duration
}

// NoteStrayReport announces that this server had a report which matched no saved release.
func (k *Keeper) NoteStrayReport(subject, id string) {
	k.stray.Store(&strayReport{"commitment " + id + " of " + subject, k.Clock.Uptime()})
}

func (k *Keeper) lastStrayReport() string {
	if last := k.stray.Load(); last != nil && k.Clock.Uptime() < last.at+strayLife {
		return last.on
	}
	return ""
}
