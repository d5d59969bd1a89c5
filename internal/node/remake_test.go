package node_test

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// sealOtherwise restarts a site as if s1 had sealed shard 0's first entry as another file than its own code makes.
func sealOtherwise(t *testing.T, s *nodetest.Site, change func(segment.File) segment.File) segment.Info {
	servers := s.Servers()
	s.Kill(servers...)
	var file segment.File
	for _, server := range servers {
		stored, err := store.Open(store.Config{FS: s.Disks[server], Dir: "/data/store", SegmentDir: "/data/segments", Site: s.Name})
		require.NoError(t, err)
		replica, err := stored.Shard(0)
		require.NoError(t, err)
		if server == "s1" {
			file, _, err = replica.Build(0, 1, nil, func(int) error { return nil })
			require.NoError(t, err)
			file = change(file)
			require.NoError(t, stored.Segments().Install(file.Info, file.Data))
		}
		_, err = replica.Apply([]*pb.Batch{{Format: shard.BatchFormat, Seal: store.Seal(file.Info)}}, replica.Mark())
		require.NoError(t, err)
		require.NoError(t, stored.Close())
		require.NoError(t, s.Disks[server].Remove("/data/store/manifest-seal"))
	}
	s.Start(servers...)
	return file.Info
}

func TestAReplicaTakesAnotherCompressorsFileOfItsOwnEntries(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		logged := sealOtherwise(t, s, func(file segment.File) segment.File {
			// No reader looks just before the footer.
			footer := len(file.Data) - 4 - int(binary.BigEndian.Uint32(file.Data[len(file.Data)-4:]))
			file.Data = slices.Insert(file.Data, footer, 0)
			file.Bytes, file.Hash = int64(len(file.Data)), sha256.Sum256(file.Data)
			return file
		})
		time.Sleep(15 * time.Second)
		s.AwaitHealth()
		requireThreeCopies(t, s, []segment.Info{logged})
		load.Verify()
	})
}

func TestAReplicaKeepsItsOwnEntriesIfTheLoggedSegmentHasOthers(t *testing.T) {
	inTrimmedSite(t, func(t *testing.T, s *nodetest.Site, load *nodetest.Load) {
		sealOtherwise(t, s, func(file segment.File) segment.File {
			w := segment.NewWriter(0, 0, 1, nil)
			require.NoError(t, file.Entries(nil, func(subject []byte, entry segment.Entry) bool {
				entry.Entry = append(slices.Clone(entry.Entry), 0)
				w.Add(subject, entry)
				return true
			}))
			file, _ = w.Finish()
			return file
		})
		awaitProblem(s, "s2: the segment of entries 1 to 1 of shard 0 differs")
		require.Empty(t, segmentsOn(t, s, "s2"))
		load.Verify()
	})
}
