//go:build long

package edge_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

// fuse stands for code that ends its process some time after it is entered.
type fuse struct {
	length      time.Duration
	blown, dead chan struct{}
}

func (f fuse) burn() {
	select {
	case <-time.After(f.length):
	case <-f.dead:
		return
	}
	select {
	case f.blown <- struct{}{}:
		<-f.dead
	case <-f.dead:
	}
}

// requireFewDeaths starts a tractor again whenever its fuse blows. Code that is blamed rests for ten minutes before a seventh death.
func (tr *tractor) requireFewDeaths(length time.Duration, arm func(*kind.Hosted, fuse), afterStart ...func()) {
	for deaths, end := 0, time.After(7*length+5*time.Minute); ; deaths++ {
		require.Less(tr.T, deaths, 7, "it is still killed")
		kinds, f := tr.kinds(), fuse{length, make(chan struct{}), make(chan struct{})}
		arm(&kinds[0], f)
		tr.startWith(kinds...)
		for _, step := range afterStart {
			step()
		}
		select {
		case <-f.blown:
			time.AfterFunc(time.Second, func() { close(f.dead) })
			tr.crash()
			time.Sleep(2 * time.Second)
		case <-end:
			close(f.dead)
			require.NotZero(tr.T, deaths)
			return
		}
	}
}

// deadlyReplay is upgraded, so it replays its journal, and dies of an event named deadly.
type deadlyReplay struct {
	upgraded
	fuse
}

type deadlyReplayState struct {
	kind.State
	fuse
}

func (k deadlyReplay) New() kind.State { return deadlyReplayState{k.upgraded.New(), k.fuse} }

func (s deadlyReplayState) Apply(position uint64, event *tesselv1.Event) error {
	if event.Type == "deadly" {
		s.burn()
	}
	return s.State.Apply(position, event)
}

func TestATractorStopsReplayingAnEventThatKeepsKillingIt(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "deadly")
		tr.kill()
		tr.requireFewDeaths(0, func(h *kind.Hosted, f fuse) { h.Kind = deadlyReplay{upgraded{h.Kind}, f} })
		tr.takeOver()
		tr.awaitAshore()
	})
}

// slowDeadlyEncoder is a kind that dies as its state is encoded.
type slowDeadlyEncoder slowDeath

type slowDeadlyEncoderState slowDeathState

func (k slowDeadlyEncoder) New() kind.State { return slowDeadlyEncoderState{k.Kind.New(), k.fuse} }

func (s slowDeadlyEncoderState) Snapshot() (uint32, []byte, error) {
	s.burn()
	return s.State.Snapshot()
}

func TestAnEncoderThatKillsItsTractorAfterItHungIsBlamed(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "first")
		tr.kill()
		tr.requireFewDeaths(35*time.Second, func(h *kind.Hosted, f fuse) { h.Kind = slowDeadlyEncoder{h.Kind, f} })
	})
}

// slowDeath is a kind whose handler dies of a request named deadly.
type slowDeath struct {
	kind.Kind
	fuse
}

type slowDeathState struct {
	kind.State
	fuse
}

func (k slowDeath) New() kind.State { return slowDeathState{k.Kind.New(), k.fuse} }

func (s slowDeathState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if bytes.Contains(in.Data, []byte("deadly")) {
		s.burn()
	}
	return s.State.Decide(in, out)
}

func TestAHandlerThatKillsItsTractorAfterItHungIsBlamed(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.kill()
		request := tr.request("deadly")
		request.RequestId = ""
		send := func() { tr.Track(request, func(*tesselv1.Receipt) {}) }
		tr.requireFewDeaths(35*time.Second, func(h *kind.Hosted, f fuse) { h.Kind = slowDeath{h.Kind, f} }, send)
	})
}

// slowDeadlyCheck pays no heed to its context.
type slowDeadlyCheck struct {
	kind.Performer
	fuse
}

func (p slowDeadlyCheck) Check(context.Context, *tesselv1.Commitment) kind.Result {
	p.burn()
	return kind.Result{}
}

func TestACheckThatKillsItsTractorAfterTwoMinutesIsBlamed(t *testing.T) {
	longtest.Only(t)
	inYard(t, 1, func(_ *testing.T, y *yard) {
		tr := y.tractor("t1")
		_, finish := tr.underWay("job")
		tr.kill()
		finish()
		tr.requireFewDeaths(125*time.Second, func(h *kind.Hosted, f fuse) { h.Performers["crane"] = slowDeadlyCheck{y.crane, f} })
	})
}
