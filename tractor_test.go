package tessel_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/tesseltest"
)

func TestASubjectHearsOfATractorsSilenceAndReturn(t *testing.T) {
	const tractor, id = "test/tractor/t1", "test/watcher/w"
	k := tessel.Define[[]time.Time]("watcher")
	noted := tessel.Event(k, "noted", func(s *[]time.Time, at time.Time) { *s = append(*s, at) })
	back := tessel.Command(k, "back", func(d *tessel.Decision, _ []time.Time, _ struct{}) error { noted.Record(d, d.Now()); return nil })
	gone := tessel.Command(k, "gone", func(d *tessel.Decision, _ []time.Time, _ struct{}) error {
		noted.Record(d, d.Now())
		back.ScheduleWhenHeard(d, "presence", tractor, time.Time{}, struct{}{})
		return nil
	})
	watch := tessel.Command(k, "watch", func(d *tessel.Decision, _ []time.Time, who string) error {
		gone.ScheduleWhenSilent(d, "presence", who, d.Now().Add(time.Minute), struct{}{})
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{k}, func(t *testing.T, site *tesseltest.Site) {
		for _, bad := range []string{"t1", "west/tractor/t1"} {
			_, _, err := watch.Send(t.Context(), site, id, bad)
			require.Equal(t, "handler_failed", tessel.RefusalCode(err))
		}
		start := site.Now()
		tesseltest.Send(site, watch, id, tractor)
		site.Silence(tractor)
		site.Advance(time.Hour)
		site.Hear(tractor)
		site.Silence(tractor)
		require.Equal(t, []time.Time{start.Add(time.Minute), start.Add(time.Hour)}, tesseltest.State(site, k, id))
	})
}

func TestAnOnBoardActionWaitsWhileAServerRunsItsSubject(t *testing.T) {
	k := tessel.Define[int]("tractor")
	drive := tessel.Action[int, string](k, "drive", nil).OnBoard()
	order := tessel.CommandWithReply(k, "order", func(d *tessel.Decision, _ int, to string) (bool, error) {
		drive.Owe(d, to)
		return d.OnBoard(), nil
	})
	_, err := k.Bind(drive.With(tessel.Performer[string]{Check: func(context.Context, tessel.Call[string]) ([]byte, error) { return nil, nil }}))
	require.NoError(t, err)
	tesseltest.Run(t, []tesseltest.Kind{k}, func(t *testing.T, site *tesseltest.Site) {
		const id = "test/tractor/t1"
		require.True(t, tesseltest.Send(site, order, id, "crane"))
		require.Equal(t, 1, site.LastCommitment(id).Starts())
		site.TakeOver(id)
		require.False(t, tesseltest.Send(site, order, id, "crane"))
		site.Advance(time.Hour)
		require.Nil(t, site.LastCommitment(id).Saved().Release)
	})
}

func TestALookupAsksAboutTheOthersKeyUntilItHasADecision(t *testing.T) {
	busy := errors.New("still lifting")
	for name, c := range map[string]struct {
		answers []error
		want    kind.Result
	}{
		"used":        {[]error{busy, tessel.NotSent(busy), nil}, kind.KeyUsed([]byte("answer"))},
		"under way":   {[]error{tessel.Accepted, tessel.Accepted, nil}, kind.KeyUsed([]byte("answer"))},
		"closed":      {[]error{tessel.Failed(errors.New("closed"))}, kind.KeyClosed("closed")},
		"unreachable": {[]error{tessel.NotSent(busy)}, kind.Result{Ending: kind.NotSent, Reason: "still lifting", Data: []byte("answer")}},
		"undecided":   {[]error{busy}, kind.Result{Reason: "still lifting", Data: []byte("answer")}},
	} {
		synctest.Test(t, func(t *testing.T) {
			k, asked := tessel.Define[int]("job"), 0
			lookup := tessel.Lookup(k, "check", func(*tessel.Decision, int, tessel.Finding[string]) {})
			hostable, err := k.Bind(lookup.With(func(_ context.Context, call tessel.Call[string]) ([]byte, error) {
				require.Equal(t, "yard/k/J-1", call.IdempotencyKey)
				asked++
				return []byte("answer"), c.answers[min(asked, len(c.answers))-1]
			}))
			require.NoError(t, err)
			promise := &tesselv1.Promise{Action: "check", Version: 1, Data: []byte(`"move"`), LooksUp: "J-1"}
			got := hostable.Hosted().Performers["check"].Do(t.Context(), &tessel.Commitment{Subject: "yard/job/J-1", Id: "c", Promise: promise})
			require.Equal(t, c.want, got, name)
		})
	}
}
