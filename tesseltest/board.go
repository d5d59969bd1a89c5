package tesseltest

import (
	"cmp"
	"errors"
	"fmt"
	"testing/synctest"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// board is what an offline tractor has: its own copy of the shard, which takes its subject's steps and
// gives it no inbox, and a spool of those steps. The site sees none of them until they are uploaded.
type board struct {
	*replica
	spool []spooled
	// saved is the subject's position at the site.
	saved uint64
}

// spooled is a step on board.
type spooled struct {
	*pb.Step
	// before is nil unless a crash has followed it. It is then the batch with that crash's fence.
	before *pb.Batch
}

// goOffline gives a subject a board. The host must be at rest.
func (c *cluster) goOffline(subject string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	own, err := openReplica(c.log, c.shard.log)
	if err == nil {
		c.boards[subject] = &board{replica: own, saved: own.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: subject}}}).GetImage().GetPosition()}
	}
	return err
}

// record takes a command that stays on board, and returns nil for any other.
func (c *cluster) record(command *pb.Command) *pb.Result {
	step := command.GetStep()
	b := c.boards[cmp.Or(step.GetSubject(), command.GetSnapshot().GetSubject())]
	if b == nil {
		return nil
	}
	if step != nil {
		step.Validity = nil // A tractor's steps may wait.
	}
	result, _ := c.applyTo(b.replica, command)
	if step != nil && result.Verdict == pb.Verdict_ACCEPTED {
		b.spool = append(b.spool, spooled{Step: step.CloneVT()})
	}
	return result
}

func (b *board) query(q *pb.Query) *pb.Answer {
	answer := b.Query(q).CloneVT()
	if inbox := cmp.Or(answer.GetInbox(), answer.GetImage().GetInbox()); inbox != nil {
		inbox.Items, inbox.More = nil, false
	}
	b.hideSilence(answer.GetCommitment())
	return answer
}

// hideSilence takes back a doubt that only a site would show, since the report may be waiting there. c may be nil.
func (b *board) hideSilence(c *tesselv1.Commitment) {
	if !commitment.InDoubt.Has(c) || c.Acceptance == nil {
		return
	}
	for _, own := range b.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: c.Subject}}}).GetImage().GetCommitments() {
		if own.Id == c.Id {
			c.State, c.Doubt = own.State, own.Doubt
		}
	}
}

// restartBoards gives each the fence that the site has just applied.
func (c *cluster) restartBoards() {
	fence := c.shard.log[len(c.shard.log)-1]
	for _, b := range c.boards {
		_, err := b.apply(fence)
		c.check(err)
		for i := range b.spool {
			b.spool[i].before = cmp.Or(b.spool[i].before, fence)
		}
	}
}

// upload saves a board's spool at the site, and ends the board. It delivers no message.
func (c *cluster) upload(subject string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.boards[subject]
	delete(c.boards, subject)
	spool := b.spool
	uploadUpTo := func(fence *pb.Batch) {
		for ; len(spool) > 0 && spool[0].before == fence; spool = spool[1:] {
			batch := c.batchOf(&pb.Command{Command: &pb.Command_Step{Step: spool[0].Step}})
			if fence != nil {
				batch.ClockMs, batch.WallUnixMs = fence.ClockMs, fence.WallUnixMs
			}
			if applied, err := c.shard.apply(batch); c.check(err) && applied.Results[0][0].Verdict != pb.Verdict_ACCEPTED {
				c.check(fmt.Errorf("the site answers a step that %s took offline with %v", subject, applied.Results[0][0]))
			}
		}
	}
	// One run stands for all hosts here, so a crash has fenced the tractor's too. The log is applied again, with its steps ahead of that.
	if len(spool) > 0 && spool[0].before != nil {
		old := c.shard
		fresh, err := openReplica(c.log, nil)
		if err != nil {
			return err
		}
		c.shard = fresh
		for _, batch := range old.log {
			uploadUpTo(batch)
			_, err := c.shard.apply(batch)
			c.check(err)
		}
		c.check(old.store.Close())
	}
	uploadUpTo(nil)
	return errors.Join(c.failure, b.store.Close())
}

// dropView has the host forget what it knows of a subject, as if it had been fenced.
func (c *cluster) dropView(subject string) {
	c.dropping.Store(&subject)
	c.host.Wake(subject)
	synctest.Wait()
	c.dropping.Store(nil)
}

// reject ends a subject's board, if it has one, and returns the entries that are lost with it.
func (c *cluster) reject(subject string) (lost []*tesselv1.Entry, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.boards[subject]
	if b == nil {
		return nil, nil
	}
	delete(c.boards, subject)
	for _, step := range b.spool {
		entry := new(tesselv1.Entry)
		lost, err = append(lost, entry), errors.Join(err, entry.UnmarshalVT(step.Entry))
	}
	return lost, errors.Join(err, b.store.Close())
}

// isProvisional reports whether a subject's entry is only on board.
func (c *cluster) isProvisional(subject string, position uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.boards[subject]
	return b != nil && position > b.saved
}
