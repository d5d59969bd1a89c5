package tesseltest

import (
	"github.com/tessel-freight/tessel"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Commitment lets a test play the outside system, or the operator, for one commitment.
type Commitment struct {
	site        *Site
	subject, id string
}

// Commitments returns all that a subject ever opened, oldest first.
func (s *Site) Commitments(subject string) []*Commitment {
	s.t.Helper()
	var all []*Commitment
	for _, entry := range s.Journal(subject) {
		for _, id := range entry.Receipt().Commitments {
			all = append(all, &Commitment{s, subject, id})
		}
	}
	return all
}

// LastCommitment returns the newest that a subject opened, and fails the test if there is none.
func (s *Site) LastCommitment(subject string) *Commitment {
	s.t.Helper()
	all := s.Commitments(subject)
	if len(all) == 0 {
		s.t.Fatalf("tesseltest: %s has opened no commitment", subject)
	}
	return all[len(all)-1]
}

// Disconnect makes the outside world refuse connections. Actions that have not
// started stay open, and can be cancelled.
func (s *Site) Disconnect() { s.outside.setDown(true) }

// Reconnect undoes Disconnect, and lets the waiting actions start.
func (s *Site) Reconnect() {
	s.t.Helper()
	s.outside.setDown(false)
	s.settle()
	for _, unsent := range s.outside.takeUnsent() {
		c := &Commitment{s, unsent.Subject, unsent.Id}
		s.await("an action to be tried again", func() bool { return c.Starts() > 0 || !c.isDue() })
	}
}

// isDue reports whether only the outside system can keep its action from starting.
func (c *Commitment) isDue() bool {
	saved := c.Saved()
	return saved.State == tessel.Open && c.site.cluster.mayStart(saved) && mayBegin(saved, c.site.Now())
}

// Saved returns the commitment as the shard has it, or its tractor while that is silent. An action's Decode gives its payload.
func (c *Commitment) Saved() *tessel.Commitment {
	c.site.t.Helper()
	request := &tesselv1.GetCommitmentRequest{Subject: c.subject, Id: c.id}
	answer, err := c.site.cluster.query(&pb.Query{Query: &pb.Query_Commitment{Commitment: request}})
	c.site.must(err)
	return answer.GetCommitment()
}

// State is open, fulfilled, cancelled or in doubt.
func (c *Commitment) State() tessel.CommitmentState {
	c.site.t.Helper()
	return c.Saved().State
}

// Starts is how often the action has reached the outside system.
func (c *Commitment) Starts() int { return c.site.outside.starts(c.id) }

// Complete ends the action under way with success, and an answer that may be nil.
func (c *Commitment) Complete(answer []byte) {
	c.site.t.Helper()
	c.end(kind.Result{Ending: kind.Done, Data: answer})
}

// Fail ends the action under way with a definite failure.
func (c *Commitment) Fail(reason string) {
	c.site.t.Helper()
	c.end(kind.Result{Ending: kind.Failed, Reason: reason})
}

// LoseReply ends the action under way with no word of how it went. One that is declared Deduplicated or Harmless then starts again, unless its latest start has come.
func (c *Commitment) LoseReply() {
	c.site.t.Helper()
	starts, repeats := c.Starts(), commitment.MayRepeat(c.Saved())
	c.end(kind.Result{Reason: "the reply was lost"})
	if repeats && !c.site.fleet.of(c.subject).silent {
		c.site.await("the action to be repeated", func() bool { return c.Starts() > starts || c.State().Settled() || !commitment.MayRepeat(c.Saved()) })
	}
}

// FindsKeyUsed ends a lookup under way: the action was carried out. The answer may be nil.
func (c *Commitment) FindsKeyUsed(answer []byte) {
	c.site.t.Helper()
	c.end(kind.KeyUsed(answer))
}

// FindsKeyClosed ends a lookup under way: the action never ran, and now cannot.
func (c *Commitment) FindsKeyClosed() {
	c.site.t.Helper()
	c.end(kind.KeyClosed("the key is closed"))
}

func (c *Commitment) end(result kind.Result) {
	c.site.t.Helper()
	if !c.site.outside.end(c.id, result, c.site.fleet.of(c.subject).silent) {
		c.site.t.Fatalf("tesseltest: the action of %s is not under way; its commitment is %v", c.subject, c.Saved())
	}
	c.site.settle()
}

// CheckFinds gives the outside system's answer to a check on a commitment in doubt. Cancelled closes
// its key. Unless it has a chosen key or is no longer wanted, it then starts again under a fresh one.
func (c *Commitment) CheckFinds(state tessel.CommitmentState) {
	c.site.t.Helper()
	c.mustBeSettleable(state)
	ending := kind.Failed
	if state == tessel.Fulfilled {
		ending = kind.Done
	}
	key := c.Saved().IdempotencyKey
	c.site.outside.setEvidence(key, ending)
	c.site.await("the host to check the action", func() bool { return c.State().Settled() || c.Saved().IdempotencyKey != key })
}

// Rule settles a commitment in doubt as an operator would.
func (c *Commitment) Rule(state tessel.CommitmentState, reason string) {
	c.site.t.Helper()
	c.rule(&tesselv1.Settlement{State: state, Reason: reason})
}

// RuleNotStarted cancels a commitment in doubt, as an operator would who has found that its action never started.
func (c *Commitment) RuleNotStarted(reason string) {
	c.site.t.Helper()
	c.rule(&tesselv1.Settlement{State: tessel.Cancelled, NotStarted: true, Reason: reason})
}

func (c *Commitment) rule(found *tesselv1.Settlement) {
	c.site.t.Helper()
	c.mustBeSettleable(found.State)
	found.Basis, found.By = tessel.ByRuling, "operator"
	ruling := &tesselv1.Ruling{Commitment: c.id, Settlement: found}
	post := &pb.Post{Subject: c.subject, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}}}
	c.site.must(c.site.cluster.command(&pb.Command{Command: &pb.Command_Post{Post: post}}))
	c.site.settle()
}

func (c *Commitment) mustBeSettleable(to tessel.CommitmentState) {
	c.site.t.Helper()
	if from := c.State(); from != tessel.InDoubt || !to.Settled() {
		c.site.t.Fatalf("tesseltest: a check or a ruling turns IN_DOUBT into FULFILLED or CANCELLED, not %v into %v", from, to)
	}
}
