package backup_test

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

const (
	fulfilled = tesselv1.CommitmentState_FULFILLED
	cancelled = tesselv1.CommitmentState_CANCELLED
	inDoubt   = tesselv1.CommitmentState_IN_DOUBT
)

// order is a script for a subject. It records its Note, and does one more thing before it goes on to Then.
type order struct {
	Note string
	// To is told Then.
	To string
	// After is how long a timer waits.
	After time.Duration
	// At has it wait until then instead, by a timer with another command unless Same is set.
	At   time.Time
	Same bool
	// Timetable has it wait for the next of these times instead.
	Timetable []time.Time
	// Picks has it choose the next of these times, and write it into Then: as its At, or with AsWait as its After.
	Picks  []time.Time
	AsWait bool
	// Books gives Then, as its At, the next free one of these times. Each note uses one up.
	Books []time.Time
	// Logs has it tell a clerk that is named for the time.
	Logs bool
	// Rounds has it do Job after each wait, for ever, by timers that are named for their times.
	Rounds bool
	// Early is followed instead before the time Cutoff, and Also is followed as well.
	Cutoff      time.Time
	Early, Also *order
	// Timer names the timer of After.
	Timer string
	// IfLate is the wait that a late timer begins instead.
	IfLate *order
	// Asks has the crane answer Job with the next of these times, which becomes Then's At.
	Asks []time.Time
	// CallsOff is the id of a commitment to cancel.
	CallsOff string `json:",omitempty"`
	// Job is owed to the crane. Then follows if it is fulfilled, and Else if it is cancelled.
	Job, Key   string
	Then, Else *order
	// Due is the deadline of a Job with no Key.
	Due time.Time `json:",omitzero"`
}

// clerk is a kind that obeys orders. Its state is its notes.
type clerk struct {
	*tessel.Kind[[]string]
	obey, wake *tessel.CommandType[order, tessel.None]
	lift       *tessel.ActionType[[]string, order]
}

func defineClerk() *clerk {
	c := &clerk{Kind: tessel.Define[[]string]("clerk")}
	noted := tessel.Event(c.Kind, "noted", func(notes *[]string, note string) { *notes = append(*notes, note) })
	var follow func(*tessel.Decision, *order)
	follow = func(d *tessel.Decision, o *order) {
		if o == nil {
			return
		}
		if o.Note != "" {
			noted.Record(d, o.Note)
		}
		if d.Now().Before(o.Cutoff) {
			follow(d, o.Early)
			return
		}
		follow(d, o.Also)
		if len(o.Picks) > 0 {
			if next := o.Picks[slices.IndexFunc(o.Picks, d.Now().Before)]; o.AsWait {
				o.Then.After = next.Sub(d.Now())
			} else {
				o.Then.At = next
			}
		}
		if o.Logs {
			c.obey.Tell(d, named(d.Now().Format("150405")), order{})
		}
		switch {
		case o.IfLate != nil && d.Late():
			c.obey.Schedule(d, "next", d.Now().Add(o.IfLate.After), *o.IfLate.Then)
		case o.CallsOff != "":
			d.Cancel(o.CallsOff)
		case o.Rounds:
			c.lift.Owe(d, order{Job: o.Job})
			c.obey.Schedule(d, d.Now().Add(o.After).Format("150405"), d.Now().Add(o.After), *o)
		case o.To != "":
			c.obey.Tell(d, o.To, *o.Then)
		case o.After > 0:
			c.obey.Schedule(d, cmp.Or(o.Timer, "next"), d.Now().Add(o.After), *o.Then)
		case !o.At.IsZero() && o.Same:
			c.obey.Schedule(d, "next", o.At, *o.Then)
		case !o.At.IsZero():
			c.wake.Schedule(d, "next", o.At, *o.Then)
		case len(o.Timetable) > 0:
			c.obey.Schedule(d, "next", o.Timetable[slices.IndexFunc(o.Timetable, d.Now().Before)], *o.Then)
		case o.Key != "":
			c.lift.Owe(d, *o, tessel.Key(o.Key))
		case !o.Due.IsZero():
			c.lift.Owe(d, *o, tessel.Deadline(o.Due))
		case o.Job != "":
			c.lift.Owe(d, *o)
		}
	}
	obey := func(d *tessel.Decision, notes []string, o order) error {
		if len(o.Books) > 0 {
			o.Then.At = o.Books[len(notes)]
		}
		follow(d, &o)
		return nil
	}
	c.obey, c.wake = tessel.Command(c.Kind, "obey", obey), tessel.Command(c.Kind, "wake", obey)
	c.lift = tessel.Action(c.Kind, "lift", func(d *tessel.Decision, _ []string, outcome tessel.Outcome[order]) {
		if outcome.Fulfilled && len(outcome.Answer) > 0 {
			_ = outcome.Payload.Then.At.UnmarshalText(outcome.Answer)
		}
		if outcome.Fulfilled {
			follow(d, outcome.Payload.Then)
		} else {
			follow(d, outcome.Payload.Else)
		}
	})
	return c
}

// crane counts starts by job, whatever their keys, and answers checks by key.
type crane struct {
	mu sync.Mutex
	// While it is away, nothing reaches it.
	away bool
	// A call for this job starts, and gets no answer.
	endless string
	starts  map[string]int
	calls   []tessel.Call[order]
	// done is false for a key that a check has closed.
	done map[string]bool
}

func (c *crane) locked(use func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	use()
}

func (c *crane) setAway(away bool) { c.locked(func() { c.away = away }) }

func (c *crane) started() (starts map[string]int) {
	c.locked(func() { starts = maps.Clone(c.starts) })
	return starts
}

func (c *crane) do(ctx context.Context, call tessel.Call[order]) (_ []byte, err error) {
	if asks := call.Payload.Asks; len(asks) > 0 {
		return asks[slices.IndexFunc(asks, time.Now().Before)].MarshalText()
	}
	c.locked(func() {
		if c.away {
			err = tessel.NotSent(errors.New("away"))
			return
		}
		c.starts[call.Payload.Job]++
		c.calls, c.done[call.IdempotencyKey] = append(c.calls, call), true
	})
	if c.endless != "" && call.Payload.Job == c.endless {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return nil, err
}

func (c *crane) check(_ context.Context, call tessel.Call[order]) (_ []byte, err error) {
	c.locked(func() {
		if c.away {
			err = errors.New("away")
		} else if !c.done[call.IdempotencyKey] {
			err = tessel.Failed(errors.New("never saw it"))
		}
	})
	return nil, err
}

type yard struct {
	*nodetest.Site
	*clerk
	crane  *crane
	client *client.Client
	// hosted says whether servers that start can run clerks.
	hosted bool
}

func inYard(t *testing.T, test func(*testing.T, *yard)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, newYard(nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)))
	})
}

func newYard(site *nodetest.Site) *yard {
	return newYardOf(site, defineClerk())
}

func newYardOf(site *nodetest.Site, clerks *clerk) *yard {
	y := &yard{Site: site, clerk: clerks, crane: &crane{starts: map[string]int{}, done: map[string]bool{}}, hosted: true}
	bound, err := y.Bind(y.lift.With(tessel.Performer[order]{System: "crane", KeyHome: tessel.EachSite, Do: y.crane.do, Check: y.crane.check}))
	require.NoError(y.T, err)
	y.Adjust = func(cfg *node.Config) {
		if cfg.Kinds = []kind.Hosted{builtin.Log(nil).Hosted()}; y.hosted {
			cfg.Kinds = append(cfg.Kinds, bound.Hosted())
		}
	}
	return y
}

func (y *yard) found() *yard {
	y.client = y.Found().Client()
	return y
}

func (y *yard) restart() {
	servers := y.Servers()
	y.Kill(servers...)
	y.Start(servers...)
	y.AwaitHealth()
}

func (y *yard) await(what string, ok func() bool) {
	y.T.Helper()
	for end := time.Now().Add(2 * time.Minute); !ok(); time.Sleep(100 * time.Millisecond) {
		require.True(y.T, time.Now().Before(end), "waited in vain until %s", what)
	}
}

func (y *yard) awaitStart(job string) {
	y.T.Helper()
	y.await(job+" starts", func() bool { return y.crane.started()[job] > 0 })
}

func (y *yard) send(subject string, o order, options ...tessel.SendOption) *tesselv1.Receipt {
	y.T.Helper()
	request, err := y.obey.Request(subject, o, options...)
	require.NoError(y.T, err)
	receipt, err := y.client.Send(y.T.Context(), request)
	require.NoError(y.T, err)
	return receipt
}

func (y *yard) notes(subject string) []string {
	y.T.Helper()
	notes, _, err := y.Load(y.T.Context(), y.client, subject)
	require.NoError(y.T, err)
	return notes
}

func (y *yard) journal(subject string) []*tesselv1.JournalEntry {
	y.T.Helper()
	entries, err := paging.Reader{API: y.client.API(), Timeout: time.Minute}.VerifiedJournal(y.T.Context(), subject)
	require.NoError(y.T, err)
	return entries
}

// commitments lists the site's commitments by job.
func (y *yard) commitments() map[string][]*tesselv1.Commitment {
	y.T.Helper()
	byJob := map[string][]*tesselv1.Commitment{}
	for ask := new(tesselv1.ListCommitmentsRequest); ; {
		page, err := y.client.API().ListCommitments(y.T.Context(), ask)
		require.NoError(y.T, err)
		for _, c := range page.Commitments {
			owed, err := y.lift.Decode(c)
			require.NoError(y.T, err)
			byJob[owed.Payload.Job] = append(byJob[owed.Payload.Job], c)
		}
		if ask.PageToken = page.NextPageToken; ask.PageToken == "" {
			return byJob
		}
	}
}

func (y *yard) awaitState(job string, state tesselv1.CommitmentState) (c *tesselv1.Commitment) {
	y.T.Helper()
	y.await(job+" is "+state.String(), func() bool {
		if found := y.commitments()[job]; len(found) > 0 {
			c = found[len(found)-1]
		}
		return c.GetState() == state
	})
	return c
}

func (y *yard) rule(c *tesselv1.Commitment, state tesselv1.CommitmentState) {
	y.T.Helper()
	_, err := y.client.API().ResolveCommitment(y.T.Context(), &tesselv1.ResolveCommitmentRequest{Subject: c.Subject, Id: c.Id, State: state, By: "ops", Reason: "I looked"})
	require.NoError(y.T, err)
}

func (y *yard) requireNoRepeat() {
	y.T.Helper()
	for job, starts := range y.crane.started() {
		require.Equal(y.T, 1, starts, job)
	}
}
