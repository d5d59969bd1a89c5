package tesseltest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/tesseltest"
)

// A diary notes all that happens to it.
var (
	diaries = tessel.Define[[]string]("diary")
	noted   = tessel.Event(diaries, "noted", func(notes *[]string, note string) { *notes = append(*notes, note) })
	call    = tessel.Action(diaries, "call", func(d *tessel.Decision, _ []string, o tessel.Outcome[string]) {
		noted.Record(d, fmt.Sprintf("%s: %t %v %q", o.Payload, o.Fulfilled, o.Basis, o.Answer))
	})
	owe = tessel.CommandWithReply(diaries, "owe", func(d *tessel.Decision, _ []string, whom string) (string, error) {
		return call.Owe(d, whom), nil
	})
	cancel = tessel.Command(diaries, "cancel", func(d *tessel.Decision, _ []string, id string) error {
		d.Cancel(id)
		return nil
	})
	explode = tessel.Command(diaries, "explode", func(*tessel.Decision, []string, int) error { panic("boom") })
	nudge   = tessel.Command(diaries, "nudge", func(d *tessel.Decision, _ []string, whom string) error {
		ring.Tell(d, whom, 1)
		return nil
	})
	ring *tessel.CommandType[int, tessel.None]
)

func init() {
	ring = tessel.Command(diaries, "ring", func(d *tessel.Decision, _ []string, more int) error {
		noted.Record(d, fmt.Sprintf("%s %q %t", d.Now().UTC().Format("15:04"), d.Timer(), d.Late()))
		if more > 0 {
			ring.Schedule(d, "hourly", d.Now().Add(time.Hour), more-1)
		}
		return nil
	})
}

const diary = "test/diary/d"

var kinds = []tesseltest.Kind{diaries}

func TestEveryWayForAnActionToEnd(t *testing.T) {
	for want, end := range map[string]func(*tesseltest.Site, *tesseltest.Commitment){
		`x: true REPORT "ok"`: func(_ *tesseltest.Site, c *tesseltest.Commitment) { c.Complete([]byte("ok")) },
		`x: false REPORT ""`:  func(_ *tesseltest.Site, c *tesseltest.Commitment) { c.Fail("no") },
		`x: true LOOKUP ""`:   func(_ *tesseltest.Site, c *tesseltest.Commitment) { c.LoseReply(); c.CheckFinds(tessel.Fulfilled) },
		`x: false LOOKUP ""`: func(s *tesseltest.Site, c *tesseltest.Commitment) {
			s.Crash()
			tesseltest.Send(s, cancel, diary, c.Saved().Id)
			c.CheckFinds(tessel.Cancelled)
		},
		`x: true RULING ""`:  func(s *tesseltest.Site, c *tesseltest.Commitment) { s.Crash(); c.Rule(tessel.Fulfilled, "seen") },
		`x: false RULING ""`: func(_ *tesseltest.Site, c *tesseltest.Commitment) { c.LoseReply(); c.Rule(tessel.Cancelled, "asked") },
	} {
		tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
			tesseltest.Send(site, owe, diary, "x")
			c := site.LastCommitment(diary)
			site.Advance(48 * time.Hour)
			require.Equal(t, tessel.Open, c.State())
			end(site, c)
			require.Equal(t, []string{want}, tesseltest.State(site, diaries, diary))
			require.Equal(t, 1, c.Starts())
		})
	}
}

func TestUnsentActionsWaitOrAreCancelled(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		site.Disconnect()
		tesseltest.Send(site, cancel, diary, tesseltest.Send(site, owe, diary, "x"))
		tesseltest.Send(site, owe, diary, "y")
		site.Reconnect()
		site.LastCommitment(diary).Complete(nil)
		require.Equal(t, []string{`x: false UNSTARTED ""`, `y: true REPORT ""`}, tesseltest.Events(site, noted, diary))
		require.Zero(t, site.Commitments(diary)[0].Starts())
	})
}

func TestTimersFireOnTimeOrLateAfterAnOutage(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		tesseltest.Send(site, ring, diary, 3)
		site.Advance(150 * time.Minute)
		site.Outage(5 * time.Hour)
		want := []string{`10:00 "" false`, `11:00 "hourly" false`, `12:00 "hourly" false`, `17:30 "hourly" true`}
		require.Equal(t, want, tesseltest.State(site, diaries, diary))
	})
}

func TestAnEntryNamesTheMessageOrTimerThatCausedIt(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		const sender = "test/diary/sender"
		tesseltest.Send(site, nudge, sender, diary)
		site.Advance(2 * time.Hour)
		var causes []string
		for _, entry := range site.Journal(diary) {
			if c := entry.Cause; c != nil {
				causes = append(causes, fmt.Sprintf("%s %q %d %q", c.Command, c.From, c.FromPosition, c.Timer))
			}
		}
		sent := site.Journal(sender)
		require.Len(t, sent, 1)
		require.Nil(t, sent[0].Cause)
		require.Equal(t, []string{`ring "test/diary/sender" 1 ""`, `ring "" 0 "hourly"`}, causes)
	})
}

func TestARetryGetsTheFirstReplyAfterACrash(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		first := tesseltest.Send(site, owe, diary, "x", tessel.RequestID("r"))
		site.Crash()
		require.Equal(t, first, tesseltest.Send(site, owe, diary, "x", tessel.RequestID("r")))
		require.Len(t, site.Commitments(diary), 1)

		_, _, err := owe.Send(t.Context(), site, diary, "y", tessel.RequestID("r"))
		require.Equal(t, "id_conflict", tessel.RefusalCode(err))
	})
}

func TestAPanicRefusesOnlyItsRequest(t *testing.T) {
	tesseltest.Run(t, kinds, func(t *testing.T, site *tesseltest.Site) {
		require.Empty(t, tesseltest.State(site, diaries, diary))
		_, _, err := explode.Send(t.Context(), site, diary, 0)
		require.Equal(t, "handler_failed", tessel.RefusalCode(err))
		tesseltest.Send(site, ring, diary, 0)
		require.Len(t, tesseltest.State(site, diaries, diary), 1)
	})
}
