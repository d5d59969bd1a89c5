package node_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// justFull leaves most of the reserve.
const justFull = 900 << 20

// saveBulk saves 2 MB in the shard of precious, which is more than one append holds.
func saveBulk(s *sickSite) {
	c := s.Client()
	bulk := pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: "bulk", Data: []byte(strings.Repeat("abcd", 12_500))}}})
	for range 40 {
		_, err := c.Send(s.T.Context(), &tesselv1.SendRequest{Subject: precious, Command: "append.proto", Data: bulk})
		require.NoError(s.T, err)
	}
}

func shardOfPrecious(status *tesselv1.SiteStatus) *tesselv1.ShardStatus {
	return status.Shards[subject.Shard(precious, nodetest.Shards)]
}

func TestAFullDiskCatchesUpWhenItsShardNeedsItForARepair(t *testing.T) {
	inSickSite(t, 5, func(t *testing.T, s *sickSite) {
		full := shardOfPrecious(s.AwaitHealth()).Replicas[0]
		s.setFree(justFull, full)
		time.Sleep(3 * time.Second)
		saveBulk(s)
		s.Kill(shardOfPrecious(awaitProblem(s.Site, "its disk is full")).Leader)
		time.Sleep(5 * time.Second)
		require.Len(t, nodetest.Events(t, s.Client(), precious), 40)
		_, err := trySend(t, s.Client(), precious, "after", time.Minute)
		require.NoError(t, err)
	})
}

func TestAFullWitnessKeepsItsReserve(t *testing.T) {
	inSickSite(t, 5, func(t *testing.T, s *sickSite) {
		time.Sleep(20 * time.Second)
		replicas := shardOfPrecious(s.AwaitHealth()).Replicas
		witness := slices.DeleteFunc(s.Servers(), func(name string) bool { return slices.Contains(replicas, name) })[0]
		s.setFree(justFull, witness)
		time.Sleep(3 * time.Second)
		before := bytesIn(t, s.Disks[witness], "/data/log")
		saveBulk(s)
		require.Less(t, bytesIn(t, s.Disks[witness], "/data/log")-before, 50_000)
	})
}

// bytesIn leaves out zeroes, with which a log's files are made ready.
func bytesIn(t *testing.T, disk vfs.FS, path string) (count int) {
	info, err := disk.Stat(path)
	require.NoError(t, err)
	if info.IsDir() {
		names, err := disk.List(path)
		require.NoError(t, err)
		for _, name := range names {
			count += bytesIn(t, disk, disk.PathJoin(path, name))
		}
		return count
	}
	file, err := disk.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return len(data) - bytes.Count(data, []byte{0})
}
