package commitment

import "github.com/tessel-freight/tessel/api/tesselv1"

// A stop tells the outside system to give up cancelled work. It is owed for as long as the record says so, which makes it as
// durable as the cancel, at no cost to a commitment that is never cancelled. Only its answer is written down, and that settles nothing.

// RecordsStops is the first format that can write one down. Before it, each holder of a subject sends its stops anew.
const RecordsStops = 7

// mayBeAtWork is true in a doubt too: the call whose answer was lost may have been accepted. Work under a key that may be a rival's is left alone.
func mayBeAtWork(c *tesselv1.Commitment) bool {
	return (Accepted | InDoubt).Has(c) && c.ReportWithinMs > 0 && c.Release != nil && (c.Acceptance != nil || !c.AwaitingKey && !mayBeARivals(c))
}

// StopDue reports whether a commitment's work is to be told to stop. c may be nil. A term that was missed bars a start, and stops nothing.
func StopDue(c *tesselv1.Commitment) bool {
	return c.GetCancelRequested() && c.Unmet == 0 && mayBeAtWork(c) && (!Answered(c.Stop) || !StopSuffices(c.Stop, c))
}

// Answered takes nil too.
func Answered(stop *tesselv1.Stop) bool { return stop.GetAnswer() != tesselv1.Stop_UNANSWERED }

// StopSuffices reports whether a stop, which may be nil, has named all that is known of c's work.
func StopSuffices(stop *tesselv1.Stop, c *tesselv1.Commitment) bool {
	return SameRelease(stop.GetCall(), stoppedCall(c)) && (!stop.InDoubt || c.Acceptance == nil)
}

// stoppedCall is the one whose token the outside system is known to have, or else the last.
func stoppedCall(c *tesselv1.Commitment) *tesselv1.Release {
	if call := callAtWork(c); call.GetPosition() != 0 {
		return call
	}
	return c.Release
}

// NewStop returns one for a commitment of which it is due, and that commitment as a performer is to see it: under the release that is named.
func NewStop(c *tesselv1.Commitment, by string) (*tesselv1.Stop, *tesselv1.Commitment) {
	named := Copy(c)
	named.Release = stoppedCall(c)
	return &tesselv1.Stop{Call: named.Release, InDoubt: c.Acceptance == nil, By: by}, named
}

// OnStop records a try.
func OnStop(id string, stop *tesselv1.Stop) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_Stop{Stop: stop}}
}

// AwaitsCancel reports whether a cancel would change an unsettled commitment. One that has only missed a term may have started in time, and a cancel stops that work.
func AwaitsCancel(c *tesselv1.Commitment) bool {
	return !c.CancelRequested || c.Unmet != 0 && mayBeAtWork(c)
}

func (Step) guardStop(r *Record, _ *Change) string {
	return unless(r.Commitment.CancelRequested, "only work that is cancelled is stopped")
}

func noteStop(c *tesselv1.Commitment, change *Change) { c.Stop = change.GetStop() }
