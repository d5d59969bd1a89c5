package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// sickSite is a site whose disks can be slowed and filled.
type sickSite struct {
	*nodetest.Site
	slow  map[string]*fault.SlowDisk
	small map[string]*fault.SmallDisk
	free  map[string]uint64
}

func inSickSite(t *testing.T, founders int, test func(*testing.T, *sickSite)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &sickSite{nodetest.NewSite(t, nodetest.NewNetwork(1), "s", founders), map[string]*fault.SlowDisk{}, map[string]*fault.SmallDisk{}, map[string]uint64{}}
		s.Adjust = func(cfg *node.Config) {
			small := fault.NewSmallDisk(cfg.Env.FS)
			if free, set := s.free[cfg.Name]; set {
				small.SetFree(free)
			}
			s.small[cfg.Name], s.slow[cfg.Name] = small, fault.NewSlowDisk(small)
			cfg.Env.FS = s.slow[cfg.Name]
		}
		s.Found()
		test(t, s)
	})
}

func (s *sickSite) setFree(bytes uint64, names ...string) {
	for _, name := range names {
		s.free[name] = bytes
		s.small[name].SetFree(bytes)
	}
}

func (s *sickSite) stall(by time.Duration, names ...string) {
	for _, name := range names {
		s.slow[name].SetStall(by)
	}
}

func awaitProblem(s *nodetest.Site, text string) *tesselv1.SiteStatus {
	s.T.Helper()
	return s.Await(text, func(status *tesselv1.SiteStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	})
}

func describeAll(t *testing.T, c *client.Client, subjects []string) (all []*tesselv1.Description) {
	for _, subject := range subjects {
		all = append(all, describe(t, c, subject))
	}
	return all
}

func trySend(t *testing.T, c *client.Client, subject, event string, patience time.Duration) (*tesselv1.Receipt, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return c.Send(ctx, nodetest.Append(subject, event))
}

func TestAStalledDiskCostsOnlyItsOwnServerItsWork(t *testing.T) {
	for name, stall := range map[string]time.Duration{"stalled": 20 * time.Second, "very slow": 250 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			inSickSite(t, 3, func(t *testing.T, s *sickSite) {
				load, c := s.StartLoad(24, 200*time.Millisecond), s.Client()
				time.Sleep(time.Second)
				before := describeAll(t, c, load.Subjects)
				s.stall(stall, "s1")
				awaitProblem(s.Site, "s1: its disk has stalled")
				s.Await("its work to leave", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").SafeToStop })
				time.Sleep(5 * time.Second)
				for i, now := range describeAll(t, c, load.Subjects) {
					if before[i].Holder.Name == "s1" {
						require.NotEqual(t, "s1", now.Holder.Name)
						require.Equal(t, before[i].Epoch+1, now.Epoch, "%s should move once", now.Subject)
					} else {
						require.Equal(t, before[i].Epoch, now.Epoch, "%s was on a healthy host", now.Subject)
					}
				}
				longest := load.Verify()
				t.Log("longest wait:", longest)
				require.Less(t, longest, 750*time.Millisecond)

				s.stall(0, "s1")
				status := s.Await("its return to work", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, "s1").Leads > 0 })
				require.Zero(t, nodetest.Host(status, "s1").FencedWrites, "its subjects should leave by planned moves")
			})
		})
	}
}

func TestADiskThatKeepsStallingGetsNothingBack(t *testing.T) {
	longtest.Only(t)
	inSickSite(t, 3, func(t *testing.T, s *sickSite) {
		load, c := s.StartLoad(12, time.Second), s.Client()
		time.Sleep(time.Second)
		before := describeAll(t, c, load.Subjects)
		for range 6 {
			s.stall(time.Second, "s1")
			time.Sleep(2 * time.Second)
			s.stall(0, "s1")
			time.Sleep(12 * time.Second)
		}
		for i, now := range describeAll(t, c, load.Subjects) {
			require.LessOrEqual(t, now.Epoch, before[i].Epoch+1)
		}
		load.Verify()
	})
}

func TestEquallySlowDisksMoveNothing(t *testing.T) {
	inSickSite(t, 5, func(t *testing.T, s *sickSite) {
		load, c := s.StartLoad(1, time.Second), s.Client() // so that two servers are idle
		time.Sleep(time.Second)
		before := describe(t, c, load.Subjects[0])
		s.stall(1500*time.Millisecond, s.Servers()...)
		for i := range 30 {
			if time.Sleep(500 * time.Millisecond); i == 20 {
				s.stall(0, s.Servers()...)
			}
			for _, host := range s.Await("a status", func(*tesselv1.SiteStatus) bool { return true }).Hosts {
				require.Empty(t, host.Trouble, host.Name)
			}
		}
		load.Verify()
		require.Equal(t, before.Epoch, describe(t, c, load.Subjects[0]).Epoch)
	})
}

// nearlyFull is within the reserve.
const nearlyFull = 100 << 20

func TestOneFullDiskStopsNothing(t *testing.T) {
	for name, fill := range map[string]func(*sickSite){
		"down to its reserve": func(s *sickSite) { s.setFree(nearlyFull, "s1") },
		"refusing writes":     func(s *sickSite) { s.setFree(0, "s1") },
		"failing flushes": func(s *sickSite) {
			s.small["s1"].FailFlushes()
			s.setFree(0, "s1")
		},
		"at a restart": func(s *sickSite) {
			s.Kill("s1")
			s.setFree(0, "s1")
			s.Start("s1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inSickSite(t, 3, func(t *testing.T, s *sickSite) {
				load := s.StartLoad(12, 200*time.Millisecond)
				time.Sleep(time.Second)
				fill(s)
				time.Sleep(5 * time.Second)
				awaitProblem(s.Site, "2 of 3 copies")
				s.setFree(fault.SmallDiskBytes, "s1")
				require.Empty(t, nodetest.Host(s.AwaitHealth(), "s1").SetAside)
				s.Kill("s2")
				time.Sleep(time.Second)
				require.Less(t, load.Verify(), time.Second)
			})
		})
	}
}

func TestFullDisksRefuseWritesServeReadsAndRecover(t *testing.T) {
	for name, c := range map[string]struct {
		free    uint64
		full    []string
		restart bool
	}{
		"two":                    {nearlyFull, []string{"s1", "s2"}, false},
		"all":                    {nearlyFull, []string{"s1", "s2", "s3"}, false},
		"all, with no reserve":   {0, []string{"s1", "s2", "s3"}, false},
		"all, after a power cut": {nearlyFull, []string{"s1", "s2", "s3"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			inSickSite(t, 3, func(t *testing.T, s *sickSite) {
				load, caller := s.StartLoad(12, 50*time.Millisecond), s.Client()
				time.Sleep(time.Second)
				s.setFree(c.free, c.full...)
				time.Sleep(2 * time.Second)
				if c.restart {
					s.Kill(c.full...)
					s.Start(c.full...)
				}
				awaitProblem(s.Site, "nothing can be saved, since the disk is full on "+strings.Join(c.full, ", "))
				time.Sleep(2 * time.Second)

				for _, server := range s.Servers() {
					requireRefusedAtOnce(t, s.Site, server)
				}
				for _, subject := range load.Subjects {
					require.NotEmpty(t, nodetest.Events(t, caller, subject))
				}

				s.setFree(fault.SmallDiskBytes, c.full...)
				s.AwaitHealth()
				load.Verify()
				_, err := caller.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: "s/log/late"})
				require.True(t, refusal.Is(err, refusal.NotFound), err)
			})
		})
	}
}

// bare connects to one server, and makes one attempt at each call.
func bare(t *testing.T, s *nodetest.Site, server string) tesselv1.SubjectsClient {
	conn, err := grpc.NewClient("passthrough:///"+server+":2",
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(s.Net.Boot("bare").Dial))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close()) })
	return tesselv1.NewSubjectsClient(conn)
}

// requireRefusedAtOnce makes one bare attempt, since the client would try again until its deadline.
func requireRefusedAtOnce(t *testing.T, s *nodetest.Site, server string) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := bare(t, s, server).Send(ctx, nodetest.Append("s/log/late", "refused"))
	refused, _ := apiwire.FromStatus(err)
	require.Equal(t, string(refusal.DiskFull), refused.GetCode(), err)
	require.Contains(t, refused.Reason, "cannot save, since the disk is full")
	require.True(t, refused.Retryable())
}

func TestAWitnessWhoseDiskHangsKeepsNoShardDownAfterAPowerCut(t *testing.T) {
	for name, busy := range map[string]bool{"busy": true, "idle": false} {
		t.Run(name, func(t *testing.T) {
			inSickSite(t, 6, func(t *testing.T, s *sickSite) {
				var ids []string
				for i := range 30 {
					ids = append(ids, fmt.Sprint("s/log/", i))
				}
				time.Sleep(5 * time.Second)
				save(t, s.Client(), "before", ids...)
				time.Sleep(2 * time.Second)
				s.stall(time.Minute, "s1")
				defer s.stall(0, "s1")
				if busy {
					save(t, s.Client(), "meanwhile", ids...)
				}
				others := s.Servers()[1:]
				s.Kill(others...)
				s.Start(others...)
				c := s.Client()
				for _, id := range ids {
					_, err := trySend(t, c, id, "after", 15*time.Second)
					require.NoError(t, err, id)
					require.Equal(t, 1, count(nodetest.Events(t, c, id), "before"), id)
				}
			})
		})
	}
}
