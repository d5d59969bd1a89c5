package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// A leader that has restarted cannot tell for how long the shard had none. Before it calls
// that an outage, which only wall clocks can time, it asks the replicas that may have stayed up.
const (
	gapAskEvery = 10 * time.Millisecond
	gapPatience = 300 * time.Millisecond
)

// clockReport is a question, and then its answer.
type clockReport struct {
	Shard uint32
	Term  uint64
	Of    multiraft.NodeID
	// Answer is false in the question. Applied is the index up to which Reading follows the log.
	Answer, Timed    bool
	Applied, Reading uint64
}

func (c clockReport) encode() []byte {
	frame, _ := binary.Append(nil, binary.LittleEndian, c) // Its size is fixed.
	return frame
}

// HearClock takes a frame from Config.AskClock or an answer to one. It returns what to send back, or nil.
func (s *Set) HearClock(frame []byte) []byte {
	var report clockReport
	if _, err := binary.Decode(frame, binary.LittleEndian, &report); err != nil {
		return nil
	}
	r := s.Get(report.Shard)
	if report.Answer {
		if r != nil {
			select {
			case r.clockReports <- report:
			default: // It will ask again.
			}
		}
		return nil
	}
	report.Answer = true
	if r != nil {
		report.Applied, report.Reading, report.Timed = r.watch.report()
	}
	return report.encode()
}

// gapIsKnown reports whether a tenure may begin, and otherwise has the others asked.
func (r *Replica) gapIsKnown(term uint64) bool {
	if t := r.tenure.Load(); t != nil && t.term == term || r.askedInTerm.Load() == term {
		return true
	}
	if _, timed := r.watch.read(); timed || r.state.Clock() == 0 {
		return true
	}
	r.unsureInTerm.Store(term)
	r.unsure.Ring()
	return false
}

func (r *Replica) askAboutGap(ctx context.Context) {
	term := r.unsureInTerm.Load()
	if r.askedInTerm.Load() == term {
		return
	}
	defer r.group.Notify()
	defer r.askedInTerm.Store(term)
	ctx, cancel := context.WithTimeout(ctx, gapPatience)
	defer cancel()
	again := time.NewTicker(gapAskEvery)
	defer again.Stop()
	awaited := r.group.Status().Voters
	ask := func() {
		awaited = slices.DeleteFunc(awaited, func(id multiraft.NodeID) bool {
			return id == r.Self || !r.AskClock(id, clockReport{Shard: r.shard, Term: term, Of: id}.encode())
		})
	}
	for ask(); len(awaited) > 0; {
		select {
		case <-ctx.Done():
			return
		case <-again.C:
			ask()
		case report := <-r.clockReports:
			switch {
			case report.Term != term:
			case !report.Timed:
				awaited = slices.DeleteFunc(awaited, func(id multiraft.NodeID) bool { return id == report.Of })
			default:
				if adopted := r.watch.adopt(report.Applied, report.Reading); adopted {
					return
				}
			}
		}
	}
}
