package standby

import (
	"maps"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// The host that saves a snapshot has not decoded it, so a standby may be the first to meet a decoder that hangs.
// See journal/bugs/a-hung-decoder-leaves-no-standbys.md.

// mostHungDecoders bounds those that a kind's loads of standbys leave behind, since each may spin.
const mostHungDecoders = 2

// awaitDecoders returns nil once work has ended. After hungAfter it leaves that behind, still under the mark, and returns what its end closes.
func (f *follower) awaitDecoders(shard uint32, work func()) (hung <-chan struct{}) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		work()
	}()
	late := time.NewTimer(crashguard.HungAfter)
	defer late.Stop()
	select {
	case <-ended:
		return nil
	case <-late.C:
		f.mark.HoldUntil(shard, ended)
		return ended
	}
}

// decode is newStandbyView, and also returns nil if the decoder hangs or may not be tried.
func (f *follower) decode(shard uint32, k *followedKind, id string, image *pb.Image) *decide.View {
	if image.Snapshot == nil {
		return newStandbyView(k, id, image)
	}
	a := &k.allowance
	maps.DeleteFunc(a.hung, func(_ string, ended <-chan struct{}) bool { return hasEnded(ended) })
	if a.hung[id] != nil || len(a.hung) >= mostHungDecoders {
		return nil
	}
	var view *decide.View
	hung := f.awaitDecoders(shard, func() { view = newStandbyView(k, id, image) })
	if hung == nil {
		return view
	}
	f.set.Log.Error("a standby's state is still being decoded, so its code may hang", "subject", id, "after", crashguard.HungAfter)
	if a.hung == nil {
		a.hung = map[string]<-chan struct{}{}
	}
	a.hung[id] = hung
	return nil
}

func hasEnded(ended <-chan struct{}) bool {
	select {
	case <-ended:
		return true
	default:
		return false
	}
}
