package archiver_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	ids "github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func TestOneShardsLostHistoryStopsNoOtherShardsKeys(t *testing.T) {
	longtest.Only(t)
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Shards = 2 }
		s.Found()
		s.useKeys()
		s.write(40)
		time.Sleep(10 * time.Second)
		s.Kill(s.Servers()...)
		levels := map[uint32]bool{}
		for _, info := range s.files("s3", func(info segment.Info) bool { return info.Shard == 0 }) {
			require.NoError(t, s.Disks["s3"].Remove("/data/segments/"+info.Name()))
			levels[info.Level] = true
		}
		require.GreaterOrEqual(t, len(levels), 3, "entries, keys and digests")
		s.Start("s3")
		time.Sleep(3 * time.Second)
		_, err := s.Client().Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true})
		require.NoError(t, err)
		s.CloseLoss()
		sound := "s/log/x"
		for ids.Shard(sound, 2) == 0 {
			sound += "x"
		}
		time.Sleep(10 * time.Second)
		s.client = s.Client()
		for first, want := range map[int]tesselv1.CommitmentState{0: cancelled, 1000: fulfilled} {
			for key, tried := first, 0; tried < 3; key++ {
				if ids.Shard(fmt.Sprint("key-", key), 2) == 1 {
					which, err := s.claimFor(sound, key)
					require.NoError(t, err)
					require.Equal(t, want, s.await(which), "key %d", key)
					tried++
				}
			}
		}
	})
}

// The first segment is lost. The files that show a key to be used are only out of reach, in the archive.
func TestASweepPassesOverNothingThatTheArchiveHas(t *testing.T) {
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		s.client = s.Found().Client()
		s.useKeyAndSeal("s/log/a", 0)
		s.useKeyAndSeal("s/log/b", 1)
		s.forgetKeys()
		for _, info := range s.files("s3", func(info segment.Info) bool { return info.Level == 0 }) {
			path := "/data/segments/" + info.Name()
			file, err := s.Disks["s3"].Open(path)
			require.NoError(t, err)
			if !isFirst(info) {
				require.NoError(t, s.archive.Put(t.Context(), folder+"/"+info.Name(), io.NewSectionReader(file, 0, info.Bytes)))
			}
			require.NoError(t, errors.Join(file.Close(), s.Disks["s3"].Remove(path)))
		}
		s.archived = true
		s.archive.Set(fault.ArchiveFaults{Fail: 1})
		s.Start("s3")
		time.Sleep(3 * time.Second)
		_, err := s.Client().Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true})
		require.NoError(t, err)
		s.CloseLoss()
		time.Sleep(30 * time.Second)
		s.archive.Set(fault.ArchiveFaults{})
		time.Sleep(30 * time.Second)
		s.client = s.Client()
		which, err := s.claimFor("s/log/c", 1)
		require.NoError(t, err)
		require.Equal(t, cancelled, s.await(which))
	})
}
