package node_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

const eastClerk, westClerk = "east/clerk/a", "west/clerk/b"

type memo struct {
	To, Text string
	// Within makes it a question.
	Within time.Duration
}

var (
	clerks     = tessel.Define[[]string]("clerk")
	clerkNoted = tessel.Event(clerks, "noted", func(notes *[]string, note string) { *notes = append(*notes, note) })
	clerkRead  = tessel.CommandWithReply(clerks, "read", func(d *tessel.Decision, _ []string, text string) (string, error) {
		clerkNoted.Record(d, strings.TrimSpace(text))
		return "seen", nil
	})
	clerkHeard = tessel.OnAnswer(clerks, "heard", func(d *tessel.Decision, _ []string, a tessel.Answer[string, string]) {
		clerkNoted.Record(d, a.Question+" "+map[bool]string{false: a.Reply, true: "timed out"}[a.TimedOut])
	})
	clerkWrite = tessel.Command(clerks, "write", func(d *tessel.Decision, _ []string, m memo) error {
		if m.Within == 0 {
			clerkRead.Tell(d, m.To, m.Text)
		} else {
			clerkRead.Ask(d, m.To, m.Text, clerkHeard, m.Within)
		}
		return nil
	})
)

// clerksSite is one of two that know each other.
type clerksSite struct {
	*nodetest.Site
	client *client.Client
}

func twoClerksSites(t *testing.T, westFinished bool) (east, west clerksSite) {
	net := nodetest.NewNetwork(1)
	east.Site, west.Site = nodetest.NewSite(t, net, "east", 3), nodetest.NewSite(t, net, "west", 3)
	for s, other := range map[*nodetest.Site]*nodetest.Site{east.Site: west.Site, west.Site: east.Site} {
		s.Adjust = func(cfg *node.Config) {
			cfg.Kinds = append(cfg.Kinds, clerks.Hosted())
			cfg.Others = map[string]node.OtherSite{other.Name: {Servers: other.Founders, Shards: nodetest.Shards}}
		}
	}
	if !westFinished {
		west.Unfinished()
	}
	west.client, east.client = west.Found().Client(), east.Found().Client()
	return east, west
}

func (s clerksSite) write(memos ...memo) {
	for _, m := range memos {
		_, _, err := clerkWrite.Send(s.T.Context(), s.client, eastClerk, m)
		require.NoError(s.T, err)
	}
}

func (s clerksSite) notes(subject string) []string {
	time.Sleep(20 * time.Second)
	notes, _, err := clerks.Load(s.T.Context(), s.client, subject)
	require.NoError(s.T, err)
	return notes
}

func (s clerksSite) describe(subject string) *tesselv1.Description {
	d, err := s.client.API().Describe(s.T.Context(), &tesselv1.DescribeRequest{Subject: subject})
	require.NoError(s.T, err)
	return d
}

func (s clerksSite) discard(from, to string) (*tesselv1.DiscardMessagesResponse, error) {
	return s.client.API().DiscardMessages(s.T.Context(), &tesselv1.DiscardMessagesRequest{Subject: from, To: to, Through: s.describe(from).Position, By: "kim", Reason: "a mistake"})
}

func TestAQuestionWaitsForTheFinishOfItsReceiversSite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		east, west := twoClerksSites(t, false)
		_, _, err := clerkWrite.Send(t.Context(), west.client, westClerk, memo{eastClerk, "early", time.Hour})
		require.True(t, refusal.IsAwaitingFinish(err), err)
		_, err = west.discard(westClerk, eastClerk)
		require.True(t, refusal.IsAwaitingFinish(err), err)

		east.write(memo{westClerk, "before", 0}, memo{westClerk, "hasty", time.Second}, memo{westClerk, "patient", time.Hour}, memo{westClerk, "after", 0})
		require.Equal(t, []string{"before"}, west.notes(westClerk))
		require.Contains(t, east.describe(eastClerk).Undelivered[0].Reason, "tessel upgrade finish")

		west.Finish()
		require.Equal(t, []string{"before", "hasty", "patient", "after"}, west.notes(westClerk))
		require.Equal(t, []string{"hasty timed out", "patient seen"}, east.notes(eastClerk))
	})
}

func TestDiscardedMessagesAreRecordedAndNoRestoreBringsThemBack(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const mistyped = "wset/clerk/b"
		east, west := twoClerksSites(t, true)
		backup := west.Backup()
		east.write(memo{westClerk, "first", time.Hour}, memo{mistyped, "lost", 15 * time.Second})
		require.Equal(t, []string{"first seen", "lost timed out"}, east.notes(eastClerk))
		answer, err := east.discard(eastClerk, mistyped)
		require.NoError(t, err)
		require.False(t, answer.Discarded.MayHaveArrived)

		servers := west.Servers()
		west.Kill(servers...)
		time.Sleep(10 * time.Second)
		east.write(memo{westClerk, "unwanted", 0})
		_, err = east.discard(eastClerk, westClerk)
		require.NoError(t, err)
		west.Start(servers...)
		east.write(memo{westClerk, "last", 0})
		for range 5 { // The shard then keeps no earlier delivery, and must send those from the journal.
			time.Sleep(5 * time.Second)
			east.write(memo{"west/clerk/filler", strings.Repeat(" ", 1_000_000), 0})
		}
		require.Equal(t, []string{"first", "last"}, west.notes(westClerk))

		west.Restore(backup)
		west.client = west.Client()
		require.Equal(t, []string{"first", "last"}, west.notes(westClerk))
		require.Len(t, east.notes(eastClerk), 2, "the second answer is dropped")
		d := east.describe(eastClerk)
		require.Zero(t, d.UndeliveredCount+d.ParkedCount)
		page, err := east.client.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: eastClerk})
		require.NoError(t, err)
		var recorded []string
		for _, link := range page.Entries {
			if discarded := link.Entry.Discarded; discarded != nil {
				recorded = append(recorded, discarded.By+" "+discarded.To)
			}
		}
		require.Equal(t, []string{"kim " + mistyped, "kim " + westClerk}, recorded)
	})
}

func TestALogAnswers(t *testing.T) {
	t.Parallel()
	type fields = map[string]any
	appendTo := tessel.Command(tessel.Define[tessel.None]("log"), "append", func(*tessel.Decision, tessel.None, fields) error { return nil })
	scribes := tessel.Define[[]string]("scribe")
	noted := tessel.Event(scribes, "noted", func(codes *[]string, code string) { *codes = append(*codes, code) })
	heard := tessel.OnAnswer(scribes, "heard", func(d *tessel.Decision, _ []string, a tessel.Answer[fields, tessel.None]) {
		noted.Record(d, a.Refusal.GetCode())
	})
	write := tessel.Command(scribes, "write", func(d *tessel.Decision, _ []string, _ tessel.None) error {
		for range 2 {
			appendTo.Ask(d, "s/log/a", fields{"expected_position": 0, "events": []fields{{"type": "first"}}}, heard, time.Hour)
		}
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Kinds = append(cfg.Kinds, scribes.Hosted()) }
		c := s.Found().Client()
		_, _, err := write.Send(t.Context(), c, "s/scribe/a", tessel.None{})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		codes, _, err := scribes.Load(t.Context(), c, "s/scribe/a")
		require.NoError(t, err)
		require.Equal(t, []string{"", "wrong_position"}, codes)
	})
}
