package archiver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// sealWithoutRows has a stopped server seal its live keys in a file that lacks them.
func (s *keyedSite) sealWithoutRows(server string) {
	stored, err := store.Open(store.Config{FS: s.Disks[server], Dir: "/data/store", SegmentDir: "/data/segments", Site: s.Name})
	require.NoError(s.T, err)
	replica, err := stored.Shard(0)
	require.NoError(s.T, err)
	rows, digests := segment.NewKeysWriter(0, replica.History().Through(shard.KeysLevel)+1, 0, nil).Finish()
	require.NoError(s.T, stored.Segments().Keep(rows))
	require.NoError(s.T, stored.Segments().Keep(digests))
	cut := &pb.KeyStep{Step: &pb.KeyStep_Cut{Cut: &pb.KeyCut{Generation: replica.KeyGenerations().Open, Id: 1}}}
	seal := store.CutKeys{CutID: 1, Rows: []segment.Info{rows.Info}, Digests: []segment.Info{digests.Info}}.Seal()
	batch := shardtest.Batch(0, 0, &pb.Command{Command: &pb.Command_KeyStep{KeyStep: cut}}, &pb.Command{Command: &pb.Command_KeyStep{KeyStep: seal}})
	batch.Format = 5
	_, err = replica.Apply([]*pb.Batch{batch}, replica.Mark())
	require.NoError(s.T, err)
	require.NoError(s.T, stored.Close())
	require.NoError(s.T, s.Disks[server].Remove("/data/store/manifest-seal"))
}

// forgetKeys stops the servers, and returns them.
func (s *keyedSite) forgetKeys() []string {
	servers := s.Servers()
	for _, server := range servers {
		s.Net.PowerOff(server)
	}
	for _, server := range servers {
		require.NoError(s.T, s.Running[server].Close())
		delete(s.Running, server)
		s.sealWithoutRows(server)
	}
	return servers
}

// useKeyAndSeal has a subject use a key, and then fills some segments.
func (s *keyedSite) useKeyAndSeal(id string, key int) {
	which, err := s.claimFor(id, key)
	require.NoError(s.T, err)
	require.Equal(s.T, fulfilled, s.await(which))
	s.write(30)
	time.Sleep(10 * time.Second)
}

func isFirst(info segment.Info) bool { return info.Level == 0 && info.After == 0 }

func TestKeysArePutBackPastALostSegment(t *testing.T) {
	upgrade := nodetest.WriteFormat(t, 5)
	onKeyedSiteAlone(t, false, func(t *testing.T, s *keyedSite) {
		s.client = s.Unfinished().Found().Client()
		s.useKeyAndSeal("s/log/a", 0)
		s.useKeyAndSeal("s/log/b", 1)
		lost := "/data/segments/" + s.files("s1", isFirst)[0].Name()
		servers := s.forgetKeys()
		for _, server := range servers {
			require.NoError(t, s.Disks[server].Rename(lost, "/data/aside"))
		}
		upgrade()
		s.Start(servers...)
		time.Sleep(10 * time.Second)
		s.client = s.Client()
		time.Sleep(time.Minute)
		s.requireClaims(1, 2, cancelled)

		require.NoError(t, s.Disks["s1"].Rename("/data/aside", lost))
		time.Sleep(2 * time.Minute)
		s.requireClaims(0, 1, cancelled)
	})
}

func TestAWriteOffEndsARecheckThatALostSegmentHoldsUp(t *testing.T) {
	upgrade := nodetest.WriteFormat(t, 5)
	onKeyedSiteAlone(t, false, func(t *testing.T, s *keyedSite) {
		s.client = s.Unfinished().Found().Client()
		s.useKeyAndSeal("s/log/a", 0)
		s.useKeyAndSeal("s/log/b", 1)
		lost := "/data/segments/" + s.files("s1", isFirst)[0].Name()
		servers := s.forgetKeys()
		for _, server := range servers {
			require.NoError(t, s.Disks[server].Remove(lost))
		}
		upgrade()
		s.Start(servers...)
		time.Sleep(time.Minute)
		waiting := s.Loss().Waiting
		require.Len(t, waiting, 1)
		require.True(t, waiting[0].GetRecheck())

		require.Len(t, s.WriteOff("key-0").WrittenOff, 1)
		time.Sleep(5 * time.Second)
		s.Kill(servers...)
		s.Start(servers...)
		time.Sleep(time.Minute)
		require.Empty(t, s.Loss().Waiting)
		s.client = s.Client()
		s.requireClaims(0, 2, cancelled)
	})
}

func TestTheFinishPutsBackKeysThatVersionFiveLeftOut(t *testing.T) {
	upgrade := nodetest.WriteFormat(t, 5)
	onKeyedSiteAlone(t, true, func(_ *testing.T, s *keyedSite) {
		s.client = s.Unfinished().Found().Client()
		s.requireClaims(0, 3, fulfilled)
		time.Sleep(5 * time.Second)
		s.Start(s.forgetKeys()...)
		s.AwaitHealth()
		s.client = s.Client()
		s.requireClaims(0, 1, fulfilled) // So the keys are forgotten.

		servers := s.Servers()
		s.Kill(servers...)
		upgrade()
		s.Start(servers...)
		s.AwaitHealth()
		s.Finish() // At once, which must not skip the recheck.
		time.Sleep(time.Minute)
		s.AwaitHealth()
		s.requireClaims(0, 3, cancelled)
	})
}
