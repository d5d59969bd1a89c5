package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const diary = "s/notebook/diary"

func retireDiary(t *testing.T, c *client.Client, id string) {
	_, err := c.Admin().RetireSubject(t.Context(), &tesselv1.RetireSubjectRequest{Subject: id, By: "kim", Reason: "done"})
	require.NoError(t, err)
}

func TestAReadThatKeepsKillingServersIsSetAside(t *testing.T) {
	longtest.Only(t)
	for _, subject := range []string{"held", "retired"} {
		t.Run(subject, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s, entered := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), make(chan bool, 1)
				var victim atomic.Value
				var note *tessel.CommandType[string, tessel.None]
				s.Adjust = func(cfg *node.Config) {
					var hosted kind.Hosted
					hosted, note = notebook(1, func(string) {})
					hosted.Show = func(data []byte) []byte {
						if victim.Load() == cfg.Name {
							entered <- true
							time.Sleep(time.Second)
						}
						return data
					}
					cfg.Kinds = append(cfg.Kinds, hosted)
				}
				c := s.Found().Client()
				_, _, err := note.Send(t.Context(), c, diary, "x")
				require.NoError(t, err)
				server := map[bool]string{false: "s1", true: "s2"}[describe(t, c, diary).Holder.Name == "s1"]
				if subject != "held" {
					retireDiary(t, c, diary)
				}
				victim.Store(server)
				read := func() (code refusal.Code) {
					answered := make(chan refusal.Code, 1)
					go func(api tesselv1.SubjectsClient) {
						_, code := getState(t, api, diary)
						answered <- code
					}(s.Direct(server))
					select {
					case code = <-answered:
					case <-entered:
						disk := fault.CrashClone(s.Disks[server], vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
						s.Kill(server)
						s.Disks[server] = disk // Only its process has died.
						<-answered
						s.Start(server)
						time.Sleep(35 * time.Second) // It is no longer young, and its death is not recent.
						code = "died"
					}
					return code
				}
				deaths, code := 0, read()
				for ; code == "died"; code = read() {
					deaths++
					require.LessOrEqual(t, deaths, 1+limits.Trials)
				}
				victim.Store("")
				require.Equal(t, refusal.Stopped, code)
				s.Await("the status to say so", func(status *tesselv1.SiteStatus) bool { return status.Stalled.GetNotRunning() == 1 })
				time.Sleep(30 * time.Second)
				time.Sleep(time.Second)
				require.Empty(t, read(), "it was sound after all")
			})
		})
	}
}

func TestAReadThatKeepsKillingWorkersIsSetAside(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		var deaths atomic.Int32
		hosted, note := notebook(1, func(string) {})
		hosted.Show = func(data []byte) []byte {
			deaths.Add(1)
			s.Net.PowerOff("w1")
			return data
		}
		worker := startWorkerWith(t, s, "w1", hosted)
		_, _, err := note.Send(t.Context(), s.Client(), diary, "x")
		require.NoError(t, err)
		for range 1 + limits.Trials {
			getState(t, s.Direct("s1"), diary)
			require.NoError(t, worker.Close())
			worker = startWorkerWith(t, s, "w1", hosted)
			time.Sleep(35 * time.Second)
		}
		_, code := getState(t, s.Direct("s2"), diary)
		require.Equal(t, refusal.Stopped, code)
		require.EqualValues(t, 1+limits.Trials, deaths.Load())
	})
}

func TestASlowReplayGoesOnForItsReaders(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		var slow atomic.Bool
		var applied atomic.Int32
		hosted, note := notebook(1, func(note string) {
			if slow.Load() && note == "x" {
				applied.Add(1)
				time.Sleep(time.Second)
			}
		})
		startWorkerWith(t, s, "w1", hosted)
		c, api := s.Client(), s.Direct("s1")
		for range 10 {
			_, _, err := note.Send(t.Context(), c, diary, "x")
			require.NoError(t, err)
		}
		slow.Store(true)
		_, code := getState(t, api, diary)
		require.Equal(t, refusal.Unavailable, code)
		time.Sleep(10 * time.Second)
		for letters := 10; letters < 13; letters++ {
			state, code := getState(t, api, diary)
			require.Empty(t, code)
			require.JSONEq(t, fmt.Sprintf(`{"Letters":%d}`, letters), string(state.Data))
			_, _, err := note.Send(t.Context(), c, diary, "y")
			require.NoError(t, err)
		}
		require.EqualValues(t, 10, applied.Load())
	})
}

func TestACrowdOfReadersSharesAFewBuilds(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		var slow atomic.Bool
		var building, builds, overloaded atomic.Int32
		hosted, note := notebook(1, func(string) {
			if slow.Load() {
				builds.Add(1)
				assert.LessOrEqual(t, building.Add(1), int32(8))
				time.Sleep(400 * time.Millisecond)
				building.Add(-1)
			}
		})
		startWorkerWith(t, s, "w1", hosted)
		c, api := s.Client(), s.Direct("s1")
		crowd := func(each func(ctx context.Context, id string)) {
			var all sync.WaitGroup
			for i := range 100 {
				all.Go(func() { each(t.Context(), fmt.Sprint(diary, i)) })
			}
			all.Wait()
		}
		crowd(func(ctx context.Context, id string) {
			_, _, err := note.Send(ctx, c, id, "x")
			assert.NoError(t, err)
		})
		slow.Store(true)
		crowd(func(context.Context, string) {
			_, code := getState(t, api, diary+"0")
			assert.Empty(t, code)
		})
		require.LessOrEqual(t, builds.Load(), int32(2))
		crowd(func(_ context.Context, id string) {
			if _, code := getState(t, api, id); code == refusal.Overloaded {
				overloaded.Add(1)
			}
		})
		require.NotZero(t, overloaded.Load())
		time.Sleep(time.Second)
	})
}

func TestARetiredStateIsReadByTheCodeThatCan(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		hosted, note := notebook(1, func(string) {})
		startWorkerWith(t, s, "w1", hosted)
		c, api := s.Client(), s.Direct("s1")
		for i := range 8 {
			_, _, err := note.Send(t.Context(), c, fmt.Sprint(diary, i), "x")
			require.NoError(t, err)
			retireDiary(t, c, fmt.Sprint(diary, i))
		}
		for _, name := range []string{"w2", "w3"} {
			startWorkerWith(t, s, name, tessel.Define[int]("notebook").Hosted())
		}
		for i := range 8 {
			_, code := getState(t, api, fmt.Sprint(diary, i))
			require.Empty(t, code)
		}
	})
}

func TestAStateThatGetsNoSnapshotCanBeRead(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		k := tessel.Define[[][]int]("notebook")
		split := tessel.Event(k, "split", func(s *[][]int, all []int) { *s = [][]int{all[:2], all[1:]} })
		order := tessel.Command(k, "split", func(d *tessel.Decision, _ [][]int, all []int) error {
			split.Record(d, all)
			return nil
		})
		startWorkerWith(t, s, "w1", k.Hosted())
		_, _, err := order.Send(t.Context(), s.Client(), diary, []int{1, 2, 3})
		require.NoError(t, err)
		state, code := getState(t, s.Direct("s1"), diary)
		require.Empty(t, code)
		require.JSONEq(t, "[[1,2],[2,3]]", string(state.Data))
		require.EqualValues(t, 1, state.Version)
	})
}
