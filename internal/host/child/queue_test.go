package child

import (
	"cmp"
	"encoding/json"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// lines is a pipe that never fills.
type lines chan request

func (l lines) Write(line []byte) (int, error) {
	var r request
	err := json.Unmarshal(line, &r)
	l <- r
	return len(line), err
}

func (l lines) Close() error { return io.ErrClosedPipe }

// withSlowChild has a child on fake time, which takes 300 ms for a decision, and a whole turn for each event.
func withSlowChild(t *testing.T, test func(*testing.T, kind.Hosted)) {
	synctest.Test(t, func(t *testing.T) {
		in := make(lines, 1000)
		defer close(in)
		p := &process{in: in, dead: make(chan struct{}), open: map[uint64]chan *answer{}}
		go func() {
			for r := range in {
				a, took := answer{ID: r.ID, State: "1", decision: decision{Events: []event{{Type: "e"}}}}, int64(300)
				if r.Op == opApply {
					a.Left, took = len(r.Events)-1, cmp.Or(r.TurnMS, 100)
				}
				time.Sleep(time.Duration(took) * time.Millisecond)
				line, _ := json.Marshal(a)
				assert.NoError(t, p.deliver(line))
			}
		}()
		app := newApp(Config{})
		defer app.Close()
		app.description, app.handlers = new(description), new(keeper)
		app.handlers.current.Store(p)
		hosted, err := app.defineKind(kindDefinition{Name: "k", Initial: "0", Version: 1, Events: []form{{Name: "e", Version: 1}}})
		require.NoError(t, err)
		test(t, hosted)
	})
}

func TestAnInputThatNobodyWillSendAgainWaitsForTheNextChild(t *testing.T) {
	withSlowChild(t, func(t *testing.T, hosted kind.Hosted) {
		keeper := hosted.Kind.(*childKind).app.handlers
		next := keeper.current.Swap(nil)
		time.AfterFunc(5*childWait, func() {
			keeper.current.Store(next)
			keeper.replaced.Fire()
		})
		decide := func(in kind.Input) *tesselv1.Refusal {
			in.NewID = func() string { return "id" }
			return hosted.Kind.New().Decide(&in, new(kind.Output))
		}
		require.True(t, decide(kind.Input{}).Retryable())
		require.Nil(t, decide(kind.Input{Accepted: true, Timer: "watchdog"}))
	})
}

func TestRequestsThatFindNoPlaceAreRefusedForNow(t *testing.T) {
	withSlowChild(t, func(t *testing.T, hosted kind.Hosted) {
		var all sync.WaitGroup
		var decided atomic.Int32
		began := time.Now()
		for i := range 1000 {
			all.Go(func() {
				in, out, asked := kind.Input{NewID: func() string { return "id" }}, kind.Output{}, time.Now()
				if i%100 == 0 {
					in.From = "a/k/sender"
				}
				in.Accepted = i%50 == 0
				refused := hosted.Kind.New().Decide(&in, &out)
				if refused == nil {
					decided.Add(1)
				}
				if in.Accepted {
					assert.Nil(t, refused, "a message or a queued request waits on")
				} else {
					assert.Less(t, time.Since(asked), 2*childWait)
					assert.True(t, refused == nil || refused.Retryable() && out.Undecided, refused)
				}
			})
			time.Sleep(70 * time.Millisecond)
		}
		all.Wait()
		require.Equal(t, time.Since(began), time.Duration(decided.Load())*300*time.Millisecond, "the child wasted no time")
	})
}

func TestAStepWaitsForOneShortTurnOfAllItsHostsReaders(t *testing.T) {
	withSlowChild(t, func(t *testing.T, hosted kind.Hosted) {
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 50 {
			readers.Go(func() {
				s := hosted.ForReaders.New()
				for range 10 {
					assert.NoError(t, s.Apply(0, &tesselv1.Event{Type: "e", Version: 1}))
				}
				textOf(t, s)
			})
		}
		time.Sleep(time.Second + time.Millisecond)
		began := time.Now()
		require.NoError(t, step(hosted.Kind.New(), "sound"))
		require.LessOrEqual(t, time.Since(began), 300*time.Millisecond+readerTurn)
	})
}
