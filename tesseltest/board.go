package tesseltest

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// board is what an offline tractor has: its own copy of the shard, which takes its subject's steps and
// gives it no inbox, and a spool of those steps. The site sees none of them until they are uploaded.
type board struct {
	*replica
	spool []*pb.Step
	// saved is the subject's position at the site.
	saved uint64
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
		b.spool = append(b.spool, step.CloneVT())
	}
	return result
}

func (b *board) query(q *pb.Query) *pb.Answer {
	answer := b.Query(q).CloneVT()
	if inbox := cmp.Or(answer.GetInbox(), answer.GetImage().GetInbox()); inbox != nil {
		inbox.Items, inbox.More = nil, false
	}
	return answer
}

// upload saves a board's spool at the site, and ends the board. It delivers no message.
func (c *cluster) upload(subject string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.boards[subject]
	var err error
	for _, step := range b.spool {
		c.commands = 0 // These were counted on board.
		if result := c.apply(&pb.Command{Command: &pb.Command_Step{Step: step}}); result.Verdict != pb.Verdict_ACCEPTED && err == nil {
			err = fmt.Errorf("the site answers a step that %s took offline with %v", subject, result)
		}
	}
	delete(c.boards, subject)
	return errors.Join(err, b.store.Close())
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
