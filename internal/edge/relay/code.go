package relay

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	// codeEvery is how often a tractor's code is reported again, for servers that missed it.
	codeEvery = 10 * time.Second
	// reportCodeBytes bounds the code in one report. The rest goes with the next.
	reportCodeBytes = 1 << 20
	maxCodeBytes    = limits.DefinitionBytes + 1<<10
)

// announcedCode is what a link's tractor runs. It is too large to go with every heartbeat and report.
type announcedCode struct {
	mu    sync.Mutex
	code  *tesselv1.Code
	dueAt time.Duration
	// joinedAt is lastJoin as of the last report that had the code.
	joinedAt time.Duration
}

// take moves the code out of a heartbeat. It checks all that status will repeat of the tractor's words.
func (a *announcedCode) take(tractor *pb.TractorLink) *tesselv1.Refusal {
	code := tractor.Code
	tractor.Code, tractor.CannotRead = nil, refusal.Clip(tractor.CannotRead)
	if code == nil {
		return nil
	}
	if encoded, err := proto.Marshal(code); err != nil || len(encoded) > maxCodeBytes {
		return refusal.New(refusal.Invalid, "the description of the tractor's code is not UTF-8, or has over %d bytes", maxCodeBytes)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.code, a.dueAt = code, 0
	return nil
}

// lastJoin is when the newest link to a server was first heard.
func lastJoin(view *membership.View) (at time.Duration) {
	for _, member := range view.Heard {
		if member.GetClass() == tesselv1.HostClass_SERVER {
			at = max(at, member.Since)
		}
	}
	return at
}

// due returns the code if a report should carry it, and takes its size from room.
// A server that has joined since the last time may have restarted, and so know no code.
func (a *announcedCode) due(now, joinedAt time.Duration, room *int) *tesselv1.Code {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now < a.dueAt && joinedAt == a.joinedAt || *room <= 0 {
		return nil
	}
	a.dueAt, a.joinedAt, *room = now+codeEvery, joinedAt, *room-a.code.SizeVT()
	return a.code
}
