package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// task is the one command of the kind "chore".
type task struct {
	Labels  map[string]string
	LateBy  time.Duration
	Tell    string
	Message *task
	Refuse  bool
	Retire  bool
}

// terminals is two sites that know each other.
type terminals struct {
	*testing.T
	east, west *nodetest.Site
	client     *client.Client
	do         *tessel.CommandType[task, tessel.None]
}

func inTerminals(t *testing.T, prepare func(*terminals), test func(*terminals), options ...tessel.Option) {
	t.Parallel()
	tasks, x := tessel.Define[int]("chore", options...), new(terminals)
	done := tessel.Event(tasks, "done", func(n *int, _ bool) { *n++ })
	x.do = tessel.Command(tasks, "do", func(d *tessel.Decision, _ int, c task) error {
		if c.Refuse {
			return tessel.Refuse("busy", "not now")
		}
		done.Record(d, true)
		for name, value := range c.Labels {
			d.Label(name, value)
		}
		if c.LateBy != 0 {
			d.Due(d.Now().Add(-c.LateBy), "waiting for a tractor")
		}
		if c.Tell != "" {
			x.do.Tell(d, c.Tell, *c.Message)
		}
		if c.Retire {
			d.Retire()
		}
		return nil
	})
	bound, err := tasks.Bind()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		x.T, x.east, x.west = t, nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3)
		x.east.Adjust = func(cfg *node.Config) {
			cfg.Kinds = []kind.Hosted{bound.Hosted(), builtin.Log(map[string]builtin.Target{"crane": {Counts: true}}).Hosted()}
			cfg.Others = map[string]node.OtherSite{"east": {Servers: x.east.Founders, Shards: nodetest.Shards}, "west": {Servers: x.west.Founders, Shards: nodetest.Shards}}
		}
		if x.west.Adjust = x.east.Adjust; prepare != nil {
			prepare(x)
		}
		x.west.Found()
		x.client = x.east.Found().Client()
		test(x)
	})
}

func (x *terminals) try(subject string, c task) error {
	_, _, err := x.do.Send(x.Context(), x.client, subject, c)
	return err
}

func (x *terminals) send(subject string, c task) {
	x.Helper()
	require.NoError(x, x.try(subject, c))
}

func (x *terminals) describe(subject string) *tesselv1.Description {
	d, err := x.client.API().Describe(x.Context(), &tesselv1.DescribeRequest{Subject: subject})
	require.NoError(x, err)
	return d
}

func (x *terminals) list(q *tesselv1.ListSubjectsRequest) (ids []string, _ error) {
	for s, err := range (paging.Reader{API: x.client.API(), Timeout: time.Minute}).Subjects(x.Context(), q) {
		if err != nil {
			return ids, err
		}
		ids = append(ids, s.Subject)
	}
	return ids, nil
}

var aurora = map[string]string{"vessel": "aurora"}

func TestLateSubjectsOfAllSitesAreListedWorstFirstAndAnUnreachedSiteIsNamed(t *testing.T) {
	inTerminals(t, nil, func(x *terminals) {
		var want []string
		for i := range 30 {
			id := fmt.Sprintf("%s/chore/%d", []string{"east", "west"}[i%2], i)
			x.send(id, task{Labels: aurora, LateBy: time.Duration(100-i) * time.Hour})
			x.send(id+"-early", task{Labels: aurora, LateBy: -time.Hour})
			x.send(id+"-other", task{LateBy: time.Hour})
			want = append(want, id)
		}
		backup := x.east.Backup()
		q := &tesselv1.ListSubjectsRequest{Labels: []string{"vessel=aurora"}, Late: true, AllSites: true, Limit: 7}
		requireAll := func() {
			got, err := x.list(q)
			require.NoError(x, err)
			require.Equal(x, want, got)
		}
		requireAll()
		status := x.east.Await("the late ones are counted", func(s *tesselv1.SiteStatus) bool { return s.Stalled.GetLate() == 30 })
		require.Contains(x, strings.Join(status.Warnings, "\n"), "30 subjects are late")

		x.east.Kill(x.east.Server(1))
		time.Sleep(3 * time.Second)
		requireAll()
		x.send(want[0], task{Retire: true})
		x.east.Restore(backup)
		x.client = x.east.Client()
		time.Sleep(10 * time.Second)
		requireAll()

		want = slices.DeleteFunc(want, func(id string) bool { return strings.HasPrefix(id, "west") })
		requireEast := func() {
			got, err := x.list(q)
			require.ErrorContains(x, err, "may lack subjects of west")
			require.Equal(x, want, got)
		}
		for _, name := range x.west.Servers() {
			x.west.Net.CutBoth(name, fault.Anyone)
		}
		requireEast()
		x.west.Kill(x.west.Servers()...)
		x.west.Net.HealAll()
		requireEast()
	})
}

func TestOneLabelTooManyRefusesOnlyItsOwnDecision(t *testing.T) {
	inTerminals(t, nil, func(x *terminals) {
		const id = "east/chore/a"
		for i := range 16 {
			x.send(id, task{Labels: map[string]string{fmt.Sprint("l", i): "v"}})
		}
		require.True(x, refusal.Is(x.try(id, task{Labels: aurora}), refusal.TooLarge))
		x.send("east/chore/b", task{Tell: id, Message: &task{Labels: aurora}})
		time.Sleep(time.Second)
		require.EqualValues(x, refusal.TooLarge, x.describe(id).Parked[0].Failure.Code)
		x.send(id, task{Labels: map[string]string{"l0": ""}})
		time.Sleep(time.Minute)
		require.Equal(x, "aurora", x.describe(id).Labels["vessel"])
	})
}

func TestLabelsAndMendingWaitForTheFinishOfAnUpgrade(t *testing.T) {
	const id, typo = "east/chore/a", "nroth/chore/a"
	inTerminals(t, func(x *terminals) { x.east.Unfinished() }, func(x *terminals) {
		discard := func() error {
			_, err := x.client.API().DiscardMessages(x.Context(), &tesselv1.DiscardMessagesRequest{Subject: id, To: typo, Through: 9, By: "kim", Reason: "a typo"})
			return err
		}
		x.send(id, task{Tell: typo, Message: new(task)})
		x.send(id, task{Tell: "west/chore/busy", Message: &task{Refuse: true}})
		require.True(x, refusal.IsAwaitingFinish(x.try(id, task{Labels: aurora})))
		require.True(x, refusal.IsAwaitingFinish(discard()))
		x.send("west/chore/a", task{Labels: aurora})
		got, err := x.list(&tesselv1.ListSubjectsRequest{Labels: []string{"vessel=aurora"}, AllSites: true})
		require.NoError(x, err)
		require.Equal(x, []string{"west/chore/a"}, got)
		x.east.Finish()
		x.send(id, task{Labels: aurora})
		require.NoError(x, discard())
	})
}

func TestARefusedMessageShowsOnItsSenderThoughThatSiteWasDown(t *testing.T) {
	inTerminals(t, nil, func(x *terminals) {
		const id = "east/chore/a"
		x.send(id, task{Tell: "east/chore/busy", Message: &task{Refuse: true}})
		x.send(id, task{Tell: "west/chore/busy", Message: &task{Refuse: true}})
		for west := x.west.Client(); ; time.Sleep(time.Millisecond) {
			if d, _ := west.API().Describe(x.Context(), &tesselv1.DescribeRequest{Subject: "west/chore/busy"}); d.GetPosition() > 0 {
				break
			}
		}
		eastward, westward := x.east.Servers(), x.west.Servers()
		x.east.Kill(eastward...)
		time.Sleep(10 * time.Second)
		x.west.Kill(westward...)
		x.east.Start(eastward...)
		x.west.Start(westward...)
		time.Sleep(20 * time.Second)
		var shown []string
		for _, r := range x.describe(id).RefusedMessages {
			shown = append(shown, r.To+" "+r.Refusal.Code)
		}
		require.Equal(x, []string{"east/chore/busy busy", "west/chore/busy busy"}, shown)
	})
}

func TestAKindDropsLateMessagesWhoeverRetiredItsSubject(t *testing.T) {
	inTerminals(t, nil, func(x *terminals) {
		x.send("east/chore/itself", task{Retire: true})
		x.send("east/chore/operator", task{})
		_, err := x.client.Admin().RetireSubject(x.Context(), &tesselv1.RetireSubjectRequest{Subject: "east/chore/operator", By: "kim", Reason: "done"})
		require.NoError(x, err)
		x.east.Kill(x.east.Server(1))
		time.Sleep(3 * time.Second)
		for _, id := range []string{"east/chore/itself", "east/chore/operator"} {
			x.send("west/chore/late", task{Tell: id, Message: new(task)})
			time.Sleep(5 * time.Second)
			require.Equal(x, []uint64{1, 0}, []uint64{x.describe(id).DroppedMessages, uint64(x.describe(id).ParkedCount)})
		}
	}, tessel.DropsLateMessages())
}

func TestADiscardedMessageIsNotSentToASiteThatWasRestored(t *testing.T) {
	inTerminals(t, nil, func(x *terminals) {
		const from, to = "east/chore/a", "west/chore/b"
		tell := func(name string) {
			x.send(from, task{Tell: to, Message: &task{Labels: map[string]string{name: "came"}}})
		}
		backup, westward := x.west.Backup(), x.west.Servers()
		tell("before")
		time.Sleep(5 * time.Second)
		x.west.Kill(westward...)
		time.Sleep(5 * time.Second)
		tell("discarded")
		x.east.Await("the queue is stuck", func(s *tesselv1.SiteStatus) bool { return s.Stalled.GetStuckQueues() == 1 })
		_, err := x.client.API().DiscardMessages(x.Context(), &tesselv1.DiscardMessagesRequest{Subject: from, To: to, Through: 2, By: "kim", Reason: "too late"})
		require.NoError(x, err)
		x.east.Await("nothing is stuck", func(s *tesselv1.SiteStatus) bool { return s.Stalled.GetStuckQueues() == 0 })
		recent := x.describe(from).Recent
		require.Equal(x, "kim", recent[len(recent)-1].Entry.Discarded.GetBy())
		x.west.Start(westward...)
		tell("after")
		time.Sleep(10 * time.Second)
		x.west.Restore(backup)
		time.Sleep(time.Minute)
		require.Equal(x, map[string]string{"before": "came", "after": "came"}, x.describe(to).Labels)
	})
}

func TestOverdueWorkIsListedByDeadlineAcrossShardsAndByDestination(t *testing.T) {
	inTerminals(t, nil, func(x *terminals) {
		var want []string
		never := timestamppb.New(time.Now().Add(time.Hour))
		for i := range 12 {
			call := &tesselv1.Call{Target: "crane", Destination: "crane-14", EarliestStart: never, Deadline: timestamppb.New(time.Now().Add(time.Duration(i-20) * time.Hour))}
			calls := append(slices.Repeat([]*tesselv1.Call{call}, 1+i%3*3), &tesselv1.Call{Target: "crane", Destination: "crane-14"}, &tesselv1.Call{Target: "crane", EarliestStart: never})
			receipt, err := x.client.Send(x.Context(), &tesselv1.SendRequest{Subject: fmt.Sprint("east/log/", i), Command: "append.proto", Data: pb.Encode(&tesselv1.Append{Commitments: calls})})
			require.NoError(x, err)
			want = append(want, receipt.Commitments[:len(calls)-2]...)
		}
		time.Sleep(time.Second)
		list := func(q *tesselv1.ListCommitmentsRequest) (ids []string) {
			for c, err := range (paging.Reader{API: x.client.API(), Timeout: time.Minute}).Commitments(x.Context(), q) {
				require.NoError(x, err)
				ids = append(ids, c.Id)
			}
			return ids
		}
		for _, limit := range []uint32{1, 3, 5, 0} {
			require.Equal(x, want, list(&tesselv1.ListCommitmentsRequest{Overdue: true, ByDeadline: true, Limit: limit}), limit)
			require.ElementsMatch(x, want, list(&tesselv1.ListCommitmentsRequest{Destination: "crane-14", Limit: limit}), limit)
		}
		require.Empty(x, list(&tesselv1.ListCommitmentsRequest{Waiting: true}))
	})
}

func TestADiscardOutlastsAnAbandonment(t *testing.T) {
	inTerminals(t, nil, func(x *terminals) {
		const from, to = "east/chore/a", "west/chore/b"
		westward := x.west.Servers()
		x.west.Kill(westward...)
		x.send(from, task{Tell: to, Message: &task{Labels: map[string]string{"discarded": "came"}}})
		_, err := x.client.API().DiscardMessages(x.Context(), &tesselv1.DiscardMessagesRequest{Subject: from, To: to, Through: 9, By: "kim", Reason: "too late"})
		require.NoError(x, err)
		time.Sleep(time.Second)
		x.east.Kill(x.east.Server(1), x.east.Server(2))
		awaitProblem(x.east, "no leader")
		_, err = abandon(x.T, x.east, true, x.east.Server(1), x.east.Server(2))
		require.NoError(x, err)
		x.west.Start(westward...)
		x.send(from, task{Tell: to, Message: &task{Labels: map[string]string{"after": "came"}}})
		time.Sleep(time.Minute)
		require.Equal(x, map[string]string{"after": "came"}, x.describe(to).Labels)
		require.Equal(x, "kim", x.describe(from).DiscardedMessages[0].By)
	})
}
