package behaviour

import (
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// If a plan asks for that, some steps change their subject's one label, and some its due time.
const (
	Label = "bay"
	// DueIn is longer than any run, so that no status warns.
	DueIn = 1000 * time.Hour
)

// LabelValues has all that the label takes.
var LabelValues = []string{"1", "2"}

func relabel(d *tessel.Decision, step record.StepID) {
	switch turn := (step.Subject + step.Seq) % 8; turn {
	case 0, 1:
		d.Label(Label, LabelValues[turn])
	case 2:
		d.Label(Label, "")
	case 3:
		d.ClearDue()
	case 4, 5:
		if !d.TimeInDoubt() {
			d.Due(d.Now().Add(DueIn), "simulated")
		}
	}
}
