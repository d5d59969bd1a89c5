package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// KeySealer takes the steps that seal a shard's keys. It serves for one tenure, so what it proposes follows all that was applied since it was made.
type KeySealer struct {
	replica *Replica
	tenure  *tenure
}

// KeySealer returns false unless the replica leads, and every server knows of sealed keys.
func (r *Replica) KeySealer() (KeySealer, bool) {
	t := r.tenure.Load()
	return KeySealer{r, t}, t != nil && shard.SealsKeys(t.format.Load())
}

// HasGranted reports whether the replica has granted a key since it was opened.
func (r *Replica) HasGranted() bool { return r.hasGranted.Load() }

// Take proposes a step, and reports whether it was applied.
func (k KeySealer) Take(ctx context.Context, step *pb.KeyStep) bool {
	command, answer := pb.Encode(&pb.Command{Command: &pb.Command_KeyStep{KeyStep: step}}), make(chan []*pb.Result, 1)
	if !k.replica.queueUp(k.tenure, submission{commands: [][]byte{command}, bytes: len(command), done: func(results []*pb.Result) { answer <- results }}) {
		return false
	}
	select {
	case results := <-answer:
		return results != nil
	case <-ctx.Done():
		return false
	}
}

// addFindings spares claims a second round. It reads no disk, since its caller may be a link's reader or another shard's applier.
func (r *Replica) addFindings(s *submission) {
	for i, command := range s.commands {
		if !shard.IsClaims(command) {
			continue
		}
		if f := r.state.FindInMemory(command); f != nil {
			f.Command, s.findings = uint32(i), append(s.findings, f)
		}
	}
}

// unreadKeysLife is longer than an outbox relay's pause between two tries.
const unreadKeysLife = 10 * time.Second

// unreadKeys is what a server knows of the claims that it has put off.
type unreadKeys struct {
	count atomic.Uint64
	mu    sync.Mutex
	why   string
	at    time.Duration
}

func (u *unreadKeys) note(err error, now time.Duration) {
	u.count.Add(1)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.why, u.at = refusal.From(err).Reason, now
}

// ClaimsPutOff counts the reads of sealed keys that claims needed, and that failed.
func (s *Set) ClaimsPutOff() uint64 { return s.unreadKeys.count.Load() }

// UnreadKeys says why the last of those failed, if that was of late.
func (s *Set) UnreadKeys(now time.Duration) string {
	u := &s.unreadKeys
	u.mu.Lock()
	defer u.mu.Unlock()
	if now-u.at > unreadKeysLife {
		return ""
	}
	return u.why
}
