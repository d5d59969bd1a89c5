package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// aged is how many bytes a site of these tests has sealed, of which none compress.
	aged = 1 << 20
	// repairRate makes time a measure of the bytes that were moved.
	repairRate  = 32 << 10
	historyWait = 2 * time.Minute
)

// inAgedSite runs a test on a site whose history is far larger than its live state and its logs.
func inAgedSite(t *testing.T, servers int, test func(*testing.T, *nodetest.Site, *nodetest.Load)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", servers)
		s.Adjust = func(cfg *node.Config) {
			cfg.LogBudget, cfg.SegmentBytes, cfg.CopyRate, cfg.HistoryWait = 16<<10, 4<<10, repairRate, historyWait
		}
		load := s.Found().StartLoad(9, 2*time.Second)
		c, noise := s.Client(), rand.NewChaCha8([32]byte{})
		for i := range aged / (8 << 10) {
			data := make([]byte, 8<<10)
			_, _ = noise.Read(data)
			events := pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "noise", Data: data}}})
			_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: noisy(i % 8), Command: "append.proto", Data: events})
			require.NoError(t, err)
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		test(t, s, load)
	})
}

func noisy(i int) string { return fmt.Sprint("s/log/noise", i) }

func requireNoise(t *testing.T, s *nodetest.Site) {
	c := s.Client()
	for i := range 8 {
		require.Len(t, nodetest.Events(t, c, noisy(i)), aged/(8<<10)/8)
	}
}

func segmentsOn(t *testing.T, s *nodetest.Site, server string) (found []segment.Info) {
	names, err := s.Disks[server].List("/data/segments")
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if info, ok := segment.ParseName(name); ok {
			found = append(found, info)
		}
	}
	return found
}

func bytesOf(segments []segment.Info) (sum int64) {
	for _, info := range segments {
		sum += info.Bytes
	}
	return sum
}

// requireThreeCopies checks the disks of the running servers.
func requireThreeCopies(t *testing.T, s *nodetest.Site, of []segment.Info) {
	t.Helper()
	copies := map[segment.Info]int{}
	for _, server := range s.Servers() {
		for _, info := range segmentsOn(t, s, server) {
			require.NoError(t, info.Check(readFile(t, s.Disks[server], path.Join("/data/segments", info.Name()))))
			copies[info]++
		}
	}
	require.NotEmpty(t, of)
	for _, info := range of {
		require.GreaterOrEqual(t, copies[info], placement.Copies, "%v", info)
	}
}

func hasThreeVoters(status *tesselv1.SiteStatus) bool {
	return !nodetest.Moving(status) && !slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return shard.Copies < placement.Copies })
}

func TestReplicasSealTheSameFiles(t *testing.T) {
	inAgedSite(t, 3, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		load.Verify()
		time.Sleep(5 * time.Second)
		sealed := segmentsOn(t, s, "s1")
		require.Greater(t, bytesOf(sealed), int64(aged*9/10))
		require.True(t, slices.ContainsFunc(sealed, func(info segment.Info) bool { return info.Level > 0 }), "some are indexes")
		require.Equal(t, sealed, segmentsOn(t, s, "s2"))
		require.Equal(t, sealed, segmentsOn(t, s, "s3"))
		requireNoise(t, s)

		s.Kill("s1", "s2", "s3")
		s.Start("s1", "s2", "s3")
		s.AwaitHealth()
		load.Verify()
		requireNoise(t, s)
	})
}

func TestAnEmptyDiskCountsLongBeforeItHasTheHistory(t *testing.T) {
	longtest.Only(t)
	inAgedSite(t, 3, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		const whole = aged / repairRate * time.Second
		sealed, began := segmentsOn(t, s, "s1"), time.Now()
		s.Kill("s1")
		s.Disks["s1"] = vfs.NewCrashableMem()
		s.Start("s1")
		time.Sleep(time.Second)
		status := s.Await("three voters", hasThreeVoters)
		require.Less(t, time.Since(began), whole/4)
		require.Contains(t, strings.Join(status.Problems, "\n"), "s1 lacks")

		time.Sleep(5 * time.Second)
		repair := nodetest.Host(s.Await("a status", hasThreeVoters), "s1").Repair
		require.InDelta(t, float64(repair.Bytes)/repairRate, float64(repair.SecondsLeft), whole.Seconds()/3)

		// Neither its own restart nor the loss of a holder and a leader makes it start again.
		for _, server := range []string{"s1", "s2", "s3"} {
			s.Kill(server)
			time.Sleep(2 * time.Second)
			s.Start(server)
			s.Await("three voters", hasThreeVoters)
			time.Sleep(3 * time.Second)
		}
		s.AwaitHealth()
		require.Less(t, time.Since(began), whole*3/2)
		requireThreeCopies(t, s, sealed)
		load.Verify()
	})
}

func TestARepairStopsAsSoonAsItsDiskIsFull(t *testing.T) {
	longtest.Only(t)
	inAgedSite(t, 3, func(t *testing.T, s *nodetest.Site, _ *nodetest.Load) {
		const noticed, fetchers = 200 * time.Millisecond, 4
		sealed, adjust := segmentsOn(t, s, "s1"), s.Adjust
		var small *fault.SmallDisk
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			if cfg.CopyRate = aged / 2; cfg.Name == "s1" {
				small = fault.NewSmallDisk(cfg.Env.FS)
				cfg.Env.FS = small
			}
		}
		s.Kill(s.Servers()...)
		s.Disks["s1"] = vfs.NewCrashableMem()
		s.Start("s1", "s2", "s3")
		for began := time.Now(); len(segmentsOn(t, s, "s1")) < len(sealed)/4; time.Sleep(10 * time.Millisecond) {
			require.Less(t, time.Since(began), time.Minute)
		}
		// From the second time on, the disk fills just after a survey has queued the rest.
		for range 3 {
			small.SetFree(justFull)
			time.Sleep(noticed)
			had := len(segmentsOn(t, s, "s1"))
			time.Sleep(2 * time.Second)
			now := len(segmentsOn(t, s, "s1"))
			require.LessOrEqual(t, now-had, fetchers)
			small.SetFree(fault.SmallDiskBytes)
			for began := time.Now(); len(segmentsOn(t, s, "s1")) == now; time.Sleep(10 * time.Millisecond) {
				require.Less(t, time.Since(began), time.Minute)
			}
		}
		s.AwaitHealth()
		requireThreeCopies(t, s, sealed)
	})
}

func TestALeaderWithoutHistoryServesFromTheOthers(t *testing.T) {
	inAgedSite(t, 3, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		c, first := s.Client(), nodetest.Append("s/log/1st", "once")
		first.RequestId = "again"
		saved, err := c.Send(t.Context(), first)
		require.NoError(t, err)
		pad(t, s, first.Subject, 2)
		time.Sleep(3 * time.Second)

		s.Kill("s1")
		s.Disks["s1"] = vfs.NewCrashableMem()
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Env.FS = noSegments{cfg.Env.FS} }
		s.Start("s1")
		time.Sleep(time.Second)
		s.Await("three voters", hasThreeVoters)
		for _, other := range []string{"s2", "s3"} {
			_, err := c.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: other})
			require.NoError(t, err)
		}
		s.Await("s1 to lead", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").Leads == nodetest.Shards })

		again, err := c.Send(t.Context(), first)
		require.NoError(t, err)
		require.Equal(t, saved.Position, again.Position)
		require.Empty(t, segmentsOn(t, s, "s1"))
		load.Verify()
		requireNoise(t, s)
	})
}

// noSegments is a disk on which no segment can be written.
type noSegments struct{ vfs.FS }

func (d noSegments) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(name, "/data/segments/") {
		return nil, context.Canceled
	}
	return d.FS.Create(name, category)
}

func TestARebootMovesNoHistory(t *testing.T) {
	longtest.Only(t)
	for _, drained := range []bool{false, true} {
		t.Run(fmt.Sprint("drained ", drained), func(t *testing.T) {
			inAgedSite(t, 4, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
				if drained {
					_, err := s.Client().Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
					require.NoError(t, err)
				}
				placed, before := s.AwaitHealth().Shards, map[string][]segment.Info{}
				for _, server := range s.Servers() {
					before[server] = segmentsOn(t, s, server)
				}
				s.Kill("s1")
				time.Sleep(placement.RepairAfter + 15*time.Second)
				status := s.Await("a status", func(*tesselv1.SiteStatus) bool { return true })
				require.True(t, hasThreeVoters(status), "new steps have three copies")
				require.Contains(t, strings.Join(status.Problems, "\n"), "waits in case s1 returns")
				for _, server := range s.Servers() {
					for _, info := range segmentsOn(t, s, server) {
						if slices.Contains(before["s1"], info) {
							require.Contains(t, before[server], info, "%s fetched it", server)
						}
					}
				}

				s.Start("s1")
				time.Sleep(15 * time.Second)
				require.Subset(t, segmentsOn(t, s, "s1"), before["s1"])
				for i, shard := range s.AwaitHealth().Shards {
					require.ElementsMatch(t, placed[i].Replicas, shard.Replicas)
				}
				load.Verify()
			})
		})
	}
}

func TestAStandInDoesNotWaitWithWhatTheAbsentServerLacks(t *testing.T) {
	longtest.Only(t)
	inAgedSite(t, 4, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		old := segmentsOn(t, s, "s1")
		s.Kill("s1")
		for i := range 8 {
			pad(t, s, noisy(i), 2)
		}
		load.Verify()
		time.Sleep(placement.RepairAfter + 20*time.Second)
		var missed []segment.Info
		for _, server := range s.Servers() {
			missed = append(missed, slices.DeleteFunc(segmentsOn(t, s, server), func(info segment.Info) bool { return slices.Contains(old, info) })...)
		}
		requireThreeCopies(t, s, missed)
	})
}

func TestHistoryIsRebuiltWhenItsServerStaysAway(t *testing.T) {
	longtest.Only(t)
	inAgedSite(t, 4, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		lost := segmentsOn(t, s, "s1")
		load.Verify()
		s.Kill("s1")
		time.Sleep(historyWait)
		s.Await("the repair", func(status *tesselv1.SiteStatus) bool { return slices.Equal(status.Problems, []string{"s1 is silent"}) })
		requireThreeCopies(t, s, lost)
	})
}

func TestNoRemovalCompletesBeforeTheHistoryHasThreeCopies(t *testing.T) {
	longtest.Only(t)
	for _, dead := range []bool{false, true} {
		t.Run(fmt.Sprint("dead ", dead), func(t *testing.T) {
			inAgedSite(t, 4, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
				held, began := segmentsOn(t, s, "s1"), time.Now()
				if dead {
					s.Kill("s1")
					time.Sleep(5 * time.Second)
				}
				_, err := s.Client().Admin().RemoveServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
				require.NoError(t, err)
				s.Await("the removal", func(status *tesselv1.SiteStatus) bool {
					return nodetest.Host(status, "s1").State == tesselv1.ServerState_REMOVED
				})
				require.Less(t, time.Since(began), historyWait)
				if !dead {
					time.Sleep(time.Second)
					require.Empty(t, segmentsOn(t, s, "s1"))
					s.Kill("s1")
				}
				requireThreeCopies(t, s, held)
				load.Verify()
			})
		})
	}
}

func TestARemovalDoesNotWaitForAnotherServersReturn(t *testing.T) {
	longtest.Only(t)
	for _, abandoned := range []bool{false, true} {
		t.Run(fmt.Sprint("abandoned ", abandoned), func(t *testing.T) {
			inAgedSite(t, 5, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
				load.Verify()
				held, began := segmentsOn(t, s, "s1"), time.Now()
				if s.Kill("s2"); abandoned {
					s.Kill("s1")
					awaitProblem(s, "no leader")
					_, err := abandon(t, s, true, "s1", "s2")
					require.NoError(t, err)
				}
				time.Sleep(placement.RepairAfter + 10*time.Second)
				remove(t, s, "s1")
				awaitRemoved(s, "s1")
				require.Less(t, time.Since(began), historyWait)
				if !abandoned {
					s.Kill("s1")
				}
				requireThreeCopies(t, s, held)
			})
		})
	}
}

func TestTheScrubMendsBadSegmentsAndSetsNothingAside(t *testing.T) {
	longtest.Only(t)
	inAgedSite(t, 3, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		load.Verify()
		sealed := segmentsOn(t, s, "s1")
		for i, harm := range []func([]byte) []byte{flipBits, func(data []byte) []byte { return data[:len(data)/2] }, func([]byte) []byte { return nil }} {
			rewrite(t, s.Disks["s1"], path.Join("/data/segments", sealed[i].Name()), harm)
			// Only one sound copy is left of this one.
			rewrite(t, s.Disks["s2"], path.Join("/data/segments", sealed[i].Name()), flipBits)
		}
		time.Sleep(270 * time.Second)
		status := s.AwaitHealth()
		requireThreeCopies(t, s, sealed)
		for _, host := range status.Hosts {
			require.Empty(t, host.SetAside)
		}
		require.Len(t, filesUnder(t, s.Disks["s1"], "/data/segments"), len(segmentsOn(t, s, "s3")), "no damaged file is left")
	})
}

func TestASegmentThatIsLostEverywhereIsReportedAndStopsNoStep(t *testing.T) {
	longtest.Only(t)
	inAgedSite(t, 3, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		// The reads below need only the early ones.
		sealed := slices.DeleteFunc(segmentsOn(t, s, "s1"), func(info segment.Info) bool { return info.After > 10 })
		lost := path.Join("/data/segments", slices.MaxFunc(sealed, func(a, b segment.Info) int { return int(a.Bytes - b.Bytes) }).Name())
		saved := readFile(t, s.Disks["s1"], lost)
		for _, server := range s.Servers() {
			require.NoError(t, s.Disks[server].Remove(lost))
		}
		time.Sleep(2 * time.Second) // A file that was read just now stays open for a second.
		c, refused := s.Client(), 0
		for i := range 8 {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			if _, err := c.API().ReadJournal(ctx, &tesselv1.ReadJournalRequest{Subject: noisy(i)}); err != nil {
				require.ErrorContains(t, err, "old entries cannot be read now")
				refused++
			}
			cancel()
		}
		require.Positive(t, refused)
		s.Await("a report", func(status *tesselv1.SiteStatus) bool {
			return strings.Contains(strings.Join(status.Problems, "\n"), "cannot be fetched")
		})

		// An operator finds a copy.
		s.Kill("s3")
		file, err := s.Disks["s3"].Create(lost, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(saved)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		s.Start("s3")
		time.Sleep(time.Minute)
		s.AwaitHealth()
		requireNoise(t, s)
		load.Verify()
	})
}

func TestAnIndexThatNoServerHasIsMadeAgain(t *testing.T) {
	inAgedSite(t, 3, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		load.Verify()
		sealed := segmentsOn(t, s, "s1")
		s.Kill("s1", "s2", "s3")
		// No server has all the segments below any index.
		for i, info := range sealed {
			for n, server := range []string{"s1", "s2", "s3"} {
				if info.Level > 0 || i%3 == n {
					require.NoError(t, s.Disks[server].Remove(path.Join("/data/segments", info.Name())))
				}
			}
		}
		s.Start("s1", "s2", "s3")
		s.AwaitHealth()
		time.Sleep(2 * time.Second)
		requireThreeCopies(t, s, sealed)
	})
}

func TestAStoreThatIsSetAsideKeepsItsSegments(t *testing.T) {
	inAgedSite(t, 3, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		s.Kill("s1")
		damageStore(t, s.Disks["s1"])
		began := time.Now()
		s.Start("s1")
		require.Len(t, nodetest.Host(s.AwaitHealth(), "s1").SetAside, 1)
		require.Less(t, time.Since(began), aged/repairRate*time.Second/3)
		load.Verify()
	})
}

func TestALeaderReadsWhatAFollowerKeptOfALostSegment(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Shards, cfg.LogBudget, cfg.SegmentBytes = 1, 16<<10, 4<<10 }
		c := s.Found().Client()
		save(t, c, "kept", precious)
		time.Sleep(time.Minute)
		follower := "s3"
		require.NotEqual(t, follower, s.AwaitHealth().Shards[0].Leader)
		require.NoError(t, s.Running[follower].Close())
		s.Kill(follower)
		for i := range 300 {
			_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: noisy(i % 8), Command: "append.proto", Data: pb.Encode(
				&tesselv1.Append{Events: []*tesselv1.Event{{Type: "noise", Data: make([]byte, 8<<10)}}})})
			require.NoError(t, err)
			time.Sleep(200 * time.Millisecond)
		}
		for _, server := range s.Servers() {
			for _, info := range segmentsOn(t, s, server) {
				if info.Level == 0 && info.After == 0 {
					require.NoError(t, s.Disks[server].Remove(path.Join("/data/segments", info.Name())))
				}
			}
		}
		s.Start(follower)
		time.Sleep(time.Minute)
		require.Equal(t, 1, count(nodetest.Events(t, c, precious), "kept"))
	})
}

// The three that stay took over the replicas of the two that left, and their disks then give them a map from before that.
func TestAnEarlierMapErasesNoReplicaAndNoHistory(t *testing.T) {
	longtest.Only(t)
	for _, file := range []string{"/data/control-state", "/data/site-map"} {
		t.Run(path.Base(file), func(t *testing.T) {
			inAgedSite(t, 5, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
				load.Verify()
				s.Kill(s.Servers()...)
				s.Found() // The first map is not in the control group's state.
				earlier := map[string][]byte{}
				for _, name := range founders {
					if disk := s.Copy(name); slices.Contains(filesUnder(t, disk, "/data"), file) {
						earlier[name] = readFile(t, disk, file)
					}
				}
				require.NotEmpty(t, earlier)
				for _, name := range []string{"s4", "s5"} {
					remove(t, s, name)
					awaitRemoved(s, name)
					s.Kill(name)
				}
				s.Kill(founders...)
				for name, data := range earlier {
					rewrite(t, s.Disks[name], "/data/site-map", flipBits)
					rewrite(t, s.Disks[name], file, func([]byte) []byte { return data })
					held := segmentsOn(t, s, name)
					s.Start(name)
					time.Sleep(5 * time.Second)
					require.Subset(t, segmentsOn(t, s, name), held)
					s.Kill(name)
				}
				s.Found()
				requireNoise(t, s)
			})
		})
	}
}
