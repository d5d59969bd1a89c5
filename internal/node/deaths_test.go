package node_test

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestOnlyAHostWhoseProcessEndedCountsAgainstItsSubject(t *testing.T) {
	for name, fail := range map[string]func(*nodetest.Site, string){
		"cut off":   isolate,
		"power cut": func(s *nodetest.Site, host string) { s.Kill(host) },
		"killed":    func(s *nodetest.Site, host string) { s.Net.Kill(host) },
	} {
		t.Run(name+" in a first trial", func(t *testing.T) {
			t.Parallel()
			require.False(t, failureCounts(t, 0, fail))
		})
		// The second host has begun before the first is back with its mark.
		t.Run(name+" once a mark has blamed the subject", func(t *testing.T) {
			t.Parallel()
			require.Equal(t, name == "killed", failureCounts(t, 2, fail))
		})
	}
}

// failureCounts kills and restarts some servers in a handler, fails the next one there, and reports whether that is held against the subject.
func failureCounts(t *testing.T, kills int32, fail func(*nodetest.Site, string)) bool {
	var runs, suspicions atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		s, hosts := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), make(chan string, kills+1)
		var tell *tessel.CommandType[int, tessel.None]
		s.Adjust = func(cfg *node.Config) {
			k, host := tessel.Define[int]("k"), cfg.Name
			slow := tessel.Command(k, "slow", func(*tessel.Decision, int, int) error {
				if runs.Add(1) <= kills+1 {
					hosts <- host
					time.Sleep(5 * time.Second)
				}
				return nil
			})
			tell = tessel.Command(k, "tell", func(d *tessel.Decision, _ int, _ int) error { slow.Tell(d, "s/k/b", 0); return nil })
			cfg.Shards, cfg.Kinds = 1, []kind.Hosted{k.Hosted()}
			cfg.Log = slog.New(logTrap{slog.DiscardHandler, "", func(message, _ string) {
				if strings.Contains(message, "may have died") {
					suspicions.Add(1)
				}
			}})
		}
		c := s.Found().Client()
		s.AwaitHealth()
		_, _, err := tell.Send(t.Context(), c, "s/k/a", 0)
		require.NoError(t, err)
		host := <-hosts
		for range kills {
			time.Sleep(3 * time.Second)
			victim := host
			s.Net.Kill(victim)
			left := fault.CrashClone(s.Disks[victim], vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			host = <-hosts
			s.Kill(victim)
			s.Disks[victim] = left
			s.Start(victim)
		}
		time.Sleep(time.Second)
		require.Equal(t, []int32{kills + 1, 0}, []int32{runs.Load(), suspicions.Load()})
		fail(s, host)
		time.Sleep(5 * time.Second)
		require.Equal(t, kills+2, runs.Load())
	})
	return suspicions.Load() > 0
}

func TestKillsThatFallOutsideTheHandlersSetNoSubjectAside(t *testing.T) {
	const kills = 3 * limits.Trials
	for name, inHandler := range map[string]time.Duration{"in the handler": 5 * time.Millisecond, "just after it": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				var runs atomic.Int32
				type victim struct {
					host string
					left *vfs.MemFS
				}
				victims := make(chan victim, kills)
				var tell *tessel.CommandType[int, tessel.None]
				s.Adjust = func(cfg *node.Config) {
					k, host, disk := tessel.Define[int]("k"), cfg.Name, s.Disks[cfg.Name]
					hit := tessel.Command(k, "hit", func(*tessel.Decision, int, int) error {
						if runs.Add(1) <= kills {
							s.Net.Kill(host) // Nobody hears the trial end.
							victims <- victim{host, fault.CrashClone(disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})}
							time.Sleep(inHandler)
						}
						return nil
					})
					tell = tessel.Command(k, "tell", func(d *tessel.Decision, _ int, _ int) error { hit.Tell(d, "s/k/b", 0); return nil })
					cfg.Shards, cfg.Kinds = 1, []kind.Hosted{k.Hosted()}
				}
				c := s.Found().Client()
				s.AwaitHealth()
				go tell.Send(t.Context(), c, "s/k/a", 0) //nolint:errcheck // The first kill may take its answer.
				for quiet := false; !quiet; {
					select {
					case v := <-victims:
						host, left := v.host, v.left
						// The log is left as it was before the step, and the folder's own files as they are a moment later.
						time.Sleep(time.Millisecond)
						names, err := left.List("/data")
						require.NoError(t, err)
						for _, name := range names {
							if _, gone := s.Disks[host].Stat("/data/" + name); gone != nil {
								require.NoError(t, left.Remove("/data/"+name))
							}
						}
						s.Kill(host)
						s.Disks[host] = left
						s.Start(host)
					case <-time.After(time.Minute):
						quiet = true
					}
				}
				if inHandler > 0 {
					// The first victim's return with its mark races with the takeover.
					require.Contains(t, []int32{1 + limits.Trials, 2 + limits.Trials}, runs.Load(), "it is set aside")
				} else {
					require.EqualValues(t, kills+1, runs.Load())
				}
			})
		})
	}
}

func TestAHandlerThatKillsServersWhichComeBackEmptyIsSetAside(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, victims := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), make(chan string, 16)
		var tell *tessel.CommandType[int, tessel.None]
		s.Adjust = func(cfg *node.Config) {
			k, host := tessel.Define[int]("k"), cfg.Name
			hit := tessel.Command(k, "hit", func(*tessel.Decision, int, int) error {
				time.Sleep(5 * time.Second) // The last victim catches up.
				s.Net.Kill(host)
				victims <- host
				return nil
			})
			tell = tessel.Command(k, "tell", func(d *tessel.Decision, _ int, _ int) error { hit.Tell(d, "s/k/b", 0); return nil })
			cfg.Shards, cfg.Kinds = 1, []kind.Hosted{k.Hosted()}
		}
		_, _, err := tell.Send(t.Context(), s.Found().Client(), "s/k/a", 0)
		require.NoError(t, err)
		for deaths, quiet := 1, false; !quiet; deaths++ {
			select {
			case host := <-victims:
				require.LessOrEqual(t, deaths, 3+limits.Trials, "each server loses one mark at most")
				s.Kill(host)
				delete(s.Disks, host)
				s.Start(host)
			case <-time.After(30 * time.Second):
				quiet = true
			}
		}
		s.Await("it to be set aside", warnsOf("set aside", "s/k/b"))
	})
}
