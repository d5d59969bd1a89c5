package node_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// witnessesLetGo is how long witnesses may keep a step after two replicas have flushed it.
const witnessesLetGo = 150 * time.Millisecond

// An event is saved on A and B while C is cut off. A stops and B forgets, so a
// majority has never heard of the event.
func TestAForgetfulMajorityLosesNothing(t *testing.T) {
	longtest.Only(t)
	disks := map[string]func(s *nodetest.Site, b string) *vfs.MemFS{
		"an empty disk":             func(*nodetest.Site, string) *vfs.MemFS { return vfs.NewCrashableMem() },
		"a copy taken while it ran": (*nodetest.Site).Copy,
		"a copy taken while stopped": func(s *nodetest.Site, b string) *vfs.MemFS {
			s.Kill(b)
			defer s.AwaitHealth()
			defer s.Start(b)
			return s.Copy(b)
		},
	}
	for name, oldDisk := range disks {
		for _, servers := range []int{3, 5, 7} {
			t.Run(fmt.Sprintf("%s among %d", name, servers), func(t *testing.T) {
				inSite(t, servers, func(t *testing.T, s *nodetest.Site) { forget(t, s, oldDisk, witnessesLetGo) })
			})
			t.Run(fmt.Sprintf("%s among %d, at once", name, servers), func(t *testing.T) {
				inSite(t, servers, func(t *testing.T, s *nodetest.Site) { forget(t, s, oldDisk, 0) })
			})
		}
	}
}

func forget(t *testing.T, s *nodetest.Site, oldDisk func(*nodetest.Site, string) *vfs.MemFS, pause time.Duration) {
	const subject = "s/log/precious"
	caller := s.Client()
	send := func(event string, patience time.Duration) (*tesselv1.Receipt, error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		return caller.Send(ctx, nodetest.Append(subject, event))
	}
	_, err := send("first", time.Minute)
	require.NoError(t, err)
	replicas := s.AwaitHealth().Shards[describe(t, caller, subject).Shard].Replicas
	a, b, c := replicas[0], replicas[1], replicas[2]
	old := oldDisk(s, b)

	s.Net.CutBoth(c, fault.Anyone)
	saved, err := send("precious", time.Minute)
	require.NoError(t, err)
	time.Sleep(pause)
	s.Kill(a, b)
	s.Disks[b] = old
	s.Start(b)
	s.Net.HealAll()

	if _, err = send("usurper", 10*time.Second); err == nil {
		require.True(t, pause < witnessesLetGo && len(s.Founders) >= 5, "the only copy of a saved event is away")
		require.Equal(t, "precious", nodetest.Events(t, caller, subject)[saved.Position], "the witnesses still had it")
	} else {
		s.Await("a word on whom it waits for", func(status *tesselv1.SiteStatus) bool {
			return slices.ContainsFunc(status.Shards, func(shard *tesselv1.ShardStatus) bool { return slices.Contains(shard.WaitingFor, a) })
		})
	}

	s.Start(a)
	s.AwaitHealth()
	s.Kill(a)
	later, err := send("later", time.Minute)
	require.NoError(t, err)
	require.Greater(t, later.Position, saved.Position)
	require.Equal(t, "precious", nodetest.Events(t, caller, subject)[saved.Position])
}

func TestADiskFromAnotherClusterIsRefused(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		_, err := s.Client().Send(t.Context(), nodetest.Append("s/log/0", "foreign"))
		require.NoError(t, err)
		s.Kill(s.Servers()...)
		foreign := s.Disks["s1"]
		clear(s.Disks)

		load := s.Found().StartLoad(12, 100*time.Millisecond)
		s.Kill("s1")
		s.Disks["s1"] = foreign
		s.Start("s1")
		require.ErrorContains(t, <-s.Running["s1"].Failed(), "another cluster")
		s.Kill("s1")
		load.Verify()
	})
}

func TestAFolderIsOnlyForItsOwnServer(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		_, err := s.TryStart("s1")
		require.ErrorContains(t, err, "in use by another process")
		s.Kill("s2")
		s.Disks["s2"] = s.Copy("s3")
		_, err = s.TryStart("s2")
		require.ErrorContains(t, err, "it belongs to s3")
	})
}

func TestASiteComesBackFromAPowerCut(t *testing.T) {
	inSite(t, 5, func(_ *testing.T, s *nodetest.Site) {
		load, all := s.StartLoad(24, 20*time.Millisecond), s.Servers()
		time.Sleep(time.Second)
		s.Kill(all...)
		s.Start(all...)
		s.AwaitHealth()
		load.Verify()
	})
}

func TestASiteOfSixOrMoreComesBackFromAPowerCutWithOneServerMissing(t *testing.T) {
	longtest.Only(t)
	for servers, missing := range map[int]int{6: 0, 7: 2} {
		t.Run(fmt.Sprintf("server %d of %d", missing+1, servers), func(t *testing.T) {
			inSite(t, servers, func(_ *testing.T, s *nodetest.Site) {
				load, all := s.StartLoad(24, 20*time.Millisecond), s.Servers()
				time.Sleep(time.Second)
				s.Kill(all...)
				s.Start(slices.Delete(all, missing, missing+1)...)
				s.Await("three copies of everything", func(status *tesselv1.SiteStatus) bool {
					return !slices.ContainsFunc(append(status.Shards, status.Control), func(shard *tesselv1.ShardStatus) bool { return shard.GetCopies() < 3 })
				})
				load.Verify()
			})
		})
	}
}
