package tesseltest

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// startTime is an earliest or latest start that is to come. The host's own wait for it is not by the test's clock.
type startTime struct {
	subject string
	at      time.Time
}

func (c *cluster) noteStartTimes(step *pb.Step) {
	entry := new(tesselv1.Entry)
	c.check(entry.UnmarshalVT(step.GetEntry()))
	for _, change := range entry.Commitments {
		for _, at := range []*timestamppb.Timestamp{change.GetOpen().GetEarliestStart(), change.GetOpen().GetLatestStart()} {
			if at != nil {
				c.startTimes = append(c.startTimes, startTime{step.Subject, at.AsTime()})
			}
		}
	}
}

// tickOwnClocks rouses the subjects that see to a time themselves: those whose start time has come, and offline tractors.
func (c *cluster) tickOwnClocks() {
	c.startTimes = slices.DeleteFunc(c.startTimes, func(t startTime) bool {
		come := !t.at.After(c.clock.Now())
		if come {
			c.host.Resume(t.subject)
		}
		return come
	})
	for subject, b := range c.boards {
		c.applyTo(b.replica, nil)
		c.host.Wake(subject)
	}
}

// nextOwnTime returns the first time that one of those waits for, or else limit.
func (c *cluster) nextOwnTime(limit time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	times := []time.Time{limit}
	for _, t := range c.startTimes {
		times = append(times, t.at)
	}
	for _, b := range c.boards {
		if due, ok := b.NextDue(); ok {
			times = append(times, time.UnixMilli(max(due, c.clock.Now().UnixMilli()+1)))
		}
	}
	return slices.MinFunc(slices.DeleteFunc(times, func(t time.Time) bool { return !t.After(c.clock.Now()) }), time.Time.Compare)
}

// mayBegin reports whether a released commitment's terms are met.
func mayBegin(c *tesselv1.Commitment, now time.Time) bool {
	return !commitment.AwaitsPrior(c) && !commitment.TooEarly(c.Promise, now) && !commitment.TooLate(c.Promise, now)
}

// seeToKept starts the releases that silent tractors keep, or gives them back, as their times come. It reports whether it gave any back.
func (s *Site) seeToKept() (gaveBack bool) {
	s.t.Helper()
	for _, kept := range s.outside.keptCalls() {
		c, tractor := (&Commitment{s, kept.Subject, kept.Id}).Saved(), s.fleet.of(kept.Subject)
		if prior := c.Promise.GetAfter(); tractor.hasToReportDone(prior) || s.outside.isDoneUnreported(prior) {
			c = c.CloneVT()
			c.PriorFulfilled = true // The tractor has yet to hear that it lost its subject.
		}
		if tractor.offline() && (c.CancelRequested || commitment.TooLate(c.Promise, s.Now())) {
			s.outside.withdraw(kept.Id)
			gaveBack = true
		} else if mayBegin(c, s.Now()) && s.Now().Before(tractor.leaseEnd) {
			s.outside.startKept(kept.Id)
		}
	}
	return gaveBack
}
