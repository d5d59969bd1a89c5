package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func getState(t *testing.T, api tesselv1.SubjectsClient, id string) (*tesselv1.SubjectState, refusal.Code) {
	state, err := api.GetState(within(t, 10*time.Second), &tesselv1.GetStateRequest{Subject: id})
	if err != nil {
		refused, _ := apiwire.FromStatus(err)
		return nil, refusal.Code(refused.Code)
	}
	return state, ""
}

func TestReadingAStateWritesNothing(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		c := s.Client()
		_, code := getState(t, s.Direct("s1"), precious)
		require.Equal(t, refusal.NotFound, code)
		_, err := c.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: precious})
		require.True(t, refusal.Is(err, refusal.NotFound), err)
		_, code = getState(t, s.Direct("s1"), "no subject")
		require.Equal(t, refusal.Invalid, code)

		for range 300 { // Past a snapshot.
			save(t, c, "e", precious)
		}
		before := describe(t, c, precious)
		for _, server := range s.Servers() {
			state, code := getState(t, s.Direct(server), precious)
			require.Empty(t, code)
			require.Contains(t, string(state.Data), `{"events":300,`)
			require.Equal(t, before.Position, state.Position)
			require.Equal(t, before.Hash, state.Hash)
		}
		require.Equal(t, before.Position, describe(t, c, precious).Position)
	})
}

func TestStatesAreSavedOnesAndNeverGoBackwards(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		c, end := s.Client(), time.Now().Add(6*time.Second)
		save(t, c, "e", precious)
		var latest atomic.Uint64
		raise := func(to uint64) {
			for was := latest.Load(); was < to && !latest.CompareAndSwap(was, to); {
				was = latest.Load()
			}
		}
		var seen sync.Map
		var all sync.WaitGroup
		for _, server := range s.Servers() {
			api := s.Direct(server)
			all.Go(func() {
				for ; time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
					receipt, _ := api.Send(within(t, time.Second), nodetest.Append(precious, "e"))
					raise(receipt.GetPosition())
				}
			})
			all.Go(func() {
				for ; time.Now().Before(end); time.Sleep(30 * time.Millisecond) {
					floor := latest.Load()
					if state, code := getState(t, api, precious); code == "" {
						assert.GreaterOrEqual(t, state.Position, floor)
						raise(state.Position)
						seen.Store(state, nil)
					}
				}
			})
		}
		time.Sleep(time.Second)
		isolate(s, describe(t, c, precious).Holder.Name) // It goes on deciding steps that are never saved.
		atCut := latest.Load()
		all.Wait()

		saved, newest := nodetest.Events(t, c, precious), uint64(0)
		for key := range seen.Range {
			state, events := key.(*tesselv1.SubjectState), 0
			for position := range saved {
				if position <= state.Position {
					events++
				}
			}
			require.Contains(t, string(state.Data), fmt.Sprintf(`{"events":%d,`, events))
			newest = max(newest, state.Position)
		}
		require.Greater(t, newest, atCut+10)
	})
}

// notebook's snapshots are of no use to another version of it.
func notebook(version uint32, apply func(note string)) (kind.Hosted, *tessel.CommandType[string, tessel.None]) {
	type state struct{ Letters int }
	k := tessel.Define[state]("notebook", tessel.Version(version))
	noted := tessel.Event(k, "noted", func(s *state, note string) {
		apply(note)
		s.Letters += len(note)
	})
	note := tessel.Command(k, "note", func(d *tessel.Decision, _ state, note string) error {
		noted.Record(d, note)
		return nil
	})
	return k.Hosted(), note
}

func startWorkerWith(t *testing.T, s *nodetest.Site, name string, hosted kind.Hosted) *node.Process {
	s.Adjust = func(cfg *node.Config) { cfg.DataDir, cfg.Kinds = "", []kind.Hosted{hosted} }
	worker, err := s.TryStart(name)
	require.NoError(t, err)
	t.Cleanup(func() { _ = worker.Close() })
	time.Sleep(2 * time.Second)
	return worker
}

func TestAWorkerGivesStatesToItsSiteAndOthers(t *testing.T) {
	withUnknownWest(t, func(t *testing.T, east, west *nodetest.Site) {
		const id = "west/notebook/n"
		hosted, note := notebook(1, func(string) {})
		first, c := startWorkerWith(t, west, "w1", hosted), west.Client()
		for range 5 { // Over a page.
			_, _, err := note.Send(t.Context(), c, id, strings.Repeat("x", 300_000))
			require.NoError(t, err)
		}
		require.NoError(t, first.Close())
		time.Sleep(2 * time.Second)
		_, code := getState(t, west.Direct("west1"), id)
		require.Equal(t, refusal.NoHost, code)

		hosted, _ = notebook(2, func(string) {})
		startWorkerWith(t, west, "w2", hosted)
		for _, api := range []tesselv1.SubjectsClient{west.Direct("west2"), east.Direct("east1")} {
			state, code := getState(t, api, id)
			require.Empty(t, code)
			require.JSONEq(t, `{"Letters":1500000}`, string(state.Data))
			require.EqualValues(t, 2, state.Version)
		}
		require.Nil(t, describe(t, c, id).Holder)
	})
}

func TestCodeThatFailsOrHangsKeepsNoOtherStateFromItsReaders(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		var broken atomic.Bool
		var hanging atomic.Int32
		hosted, note := notebook(1, func(note string) {
			if broken.Load() && note == "panic" {
				panic(note)
			} else if broken.Load() && note == "hang" {
				hanging.Add(1)
				<-t.Context().Done()
			}
		})
		startWorkerWith(t, s, "w1", hosted)
		c, api := s.Client(), s.Direct("s1")
		for _, name := range []string{"panic", "hang", "sound"} {
			_, _, err := note.Send(t.Context(), c, "s/notebook/"+name, name)
			require.NoError(t, err)
		}
		broken.Store(true)
		_, code := getState(t, api, "s/notebook/panic")
		require.Equal(t, refusal.Stopped, code)
		for range 10 {
			_, code = getState(t, api, "s/notebook/hang")
			require.Equal(t, refusal.Unavailable, code)
		}
		require.EqualValues(t, 1, hanging.Load())
		_, code = getState(t, api, "s/notebook/sound")
		require.Empty(t, code)
	})
}
