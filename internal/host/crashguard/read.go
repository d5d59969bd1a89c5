package crashguard

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/base"
)

// A read runs the kind's code, which may end the process, and its reader then goes to the next. So it too runs under a probe.
// It has a count of its own for each build, since the subject may be well on a holder that has other code, or never encodes it. Only reads rest.

// clearedReads has digests of subjects whose reads have ended well under a probe in this process. Unless one is blamed, it needs no
// other: a death in it goes uncounted, but not those that follow. One that is displaced costs only another probe.
type clearedReads [4096]atomic.Uint64

func (c *clearedReads) slot(id string) (_ *atomic.Uint64, digest uint64) {
	digest = chain.Digest(id, "", nil)
	return &c[digest%uint64(len(c))], digest
}

func (c *clearedReads) add(id string) {
	slot, digest := c.slot(id)
	slot.Store(digest)
}

func (c *clearedReads) has(id string) bool {
	slot, digest := c.slot(id)
	return slot.Load() == digest
}

// BeginRead refuses a read that rests. Otherwise end must follow, and say whether the code has run to its end.
func (s *Shard) BeginRead(ctx context.Context, id string, image *pb.Image, suspected bool) (end func(cleared bool), _ error) {
	if s.Policy.Marks != nil {
		return s.beginReadOnBoard(id)
	}
	note := &pb.Trial{Subject: id, Input: pb.TrialInput_LINGERING_INPUT, Suspect: s.readSuspect()}
	for _, last := range image.Trials {
		// A read that hung may have ended its process later, on the probe of an entry, a snapshot or the encoder.
		ofState := last.Suspect == note.Suspect || last.Suspect%2 == 0 && slices.Contains(last.Builds, s.Build)
		if last.Input == note.Input && ofState && last.Deaths() >= limits.Trials && !last.TryDue(s.Clock.Now()) {
			return nil, s.readRests(id, last.Deaths(), last.NextTry().Sub(s.Clock.Now()))
		}
	}
	last := UnendedOf(image.Trials, note.Input, note.Suspect)
	blamed := suspected || s.diedIn(id, note.Input)
	if last.Deaths() == 0 && !blamed {
		if local := s.Local(note); local != nil {
			return func(bool) { local.Unmark() }, nil
		} else if s.disk.MarkSuspect == nil && !image.AnotherFell || s.cleared.has(id) {
			return func(bool) {}, nil
		}
	}
	note.Id, note.Count, note.Hosts, note.SetAsideUnixMs = rand.Uint64(), last.GetCount()+1, []*tesselv1.Host{s.Self}, s.Clock.Now().UnixMilli()
	save := func(stage pb.TrialStage) bool {
		saved := make(chan bool, 1)
		s.Note(note, stage, func() { saved <- true })
		return base.Await(ctx, saved)
	}
	end = func(cleared bool) {
		how := pb.TrialStage_TRIAL_WITHDRAWN
		if s.open.Delete(note); cleared {
			how = pb.TrialStage_TRIAL_ENDED
			s.cleared.add(id)
		}
		save(how)
	}
	s.open.Store(note, nil)
	if !save(pb.TrialStage_TRIAL_BEGUN) {
		end(false)
		return nil, refusal.New(refusal.Unavailable, "a process has died, so %s is read only on trial, and its shard has not saved that", id)
	}
	return end, nil
}

func (s *Shard) beginReadOnBoard(id string) (end func(cleared bool), _ error) {
	if s.cleared.has(id) {
		return func(bool) {}, nil
	}
	if deaths, left := s.Policy.Marks.RestOfCall(s.readSuspect(), 0); left > 0 {
		return nil, s.readRests(id, deaths, left)
	}
	s.Policy.Marks.Calling(s.readSuspect())
	return func(cleared bool) {
		if s.Policy.Marks.Called(s.readSuspect(), cleared); cleared {
			s.cleared.add(id)
		}
	}, nil
}

func (s *Shard) readRests(id string, deaths uint32, left time.Duration) error {
	why := refusal.New(refusal.Stopped, "reading %s is set aside, because a process died %d times in a row while it built that state; this build tries again in %v", id, deaths, left.Round(time.Second))
	s.Stopped.Note(id, why.Reason, s.Clock.Uptime())
	return why
}
