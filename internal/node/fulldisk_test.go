package node_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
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

func TestALookupSaysThatARequestIsSupersededWhileDisksAreFull(t *testing.T) {
	inSickSite(t, 3, func(t *testing.T, s *sickSite) {
		api, req := s.Direct("s3"), nodetest.Append(precious, "step")
		for sequence := range uint64(2) {
			req.RequestId, req.Sequence = "lane", sequence+1
			_, err := api.Send(t.Context(), req)
			require.NoError(t, err)
		}
		s.setFree(justFull, "s1", "s2")
		awaitProblem(s.Site, "nothing can be saved")
		time.Sleep(2 * time.Second)
		for sequence, want := range map[uint64]refusal.Code{1: refusal.Superseded, 3: refusal.Unavailable} {
			_, err := api.GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: precious, RequestId: "lane", Sequence: sequence})
			why, _ := apiwire.FromStatus(err)
			require.EqualValues(t, want, why.GetCode(), "request %d", sequence)
		}
	})
}

func TestReadsGoOnWhenTwoDisksRefuseEveryWrite(t *testing.T) {
	longtest.Only(t)
	for _, gap := range []time.Duration{0, 3 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) { readWithTwoDisksThatRefuse(t, gap, false) })
	}
}

// With no election nothing shows whether the last entry was acknowledged, so no answer can be right.
func TestReadsAreRefusedAndNothingIsLostWhenTwoDisksRefuseAnElection(t *testing.T) {
	longtest.Only(t)
	readWithTwoDisksThatRefuse(t, 3*time.Second, true)
}

func readWithTwoDisksThatRefuse(t *testing.T, gap time.Duration, restart bool) {
	inSickSite(t, 3, func(t *testing.T, s *sickSite) {
		load := s.StartLoad(24, 50*time.Millisecond)
		time.Sleep(3 * time.Second)
		s.setFree(0, "s1")
		time.Sleep(gap)
		s.setFree(0, "s2")
		if restart {
			s.Kill("s3")
			s.Start("s3")
		}
		time.Sleep(8 * time.Second)
		var failed error
		for api, i := s.Direct("s3"), 0; i < len(load.Subjects) && failed == nil; i++ {
			_, failed = api.Describe(t.Context(), &tesselv1.DescribeRequest{Subject: load.Subjects[i]})
		}
		s.setFree(fault.SmallDiskBytes, "s1", "s2")
		s.AwaitHealth()
		load.Verify()
		if restart {
			require.Equal(t, codes.Unavailable, grpcstatus.Code(failed), failed)
		} else {
			require.NoError(t, failed, "it cannot be read")
		}
	})
}

// tinyDisk has a reserve of 1 MiB. Once it is filled to just below that, it loses as much room as written says.
type tinyDisk struct {
	vfs.FS
	filled  *atomic.Bool
	written *atomic.Int64
}

const tinyReserve = 1 << 20

func (d tinyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.filled.Load() {
		return vfs.DiskUsage{TotalBytes: 8 * tinyReserve, AvailBytes: uint64(max(tinyReserve-1-d.written.Load(), 0))}, nil
	}
	return vfs.DiskUsage{TotalBytes: 8 * tinyReserve, AvailBytes: 8 * tinyReserve}, nil
}

func TestATinyDiskThatCatchesUpKeepsSomeOfItsReserve(t *testing.T) {
	longtest.Only(t)
	synctest.Test(t, func(t *testing.T) {
		s, filled, written := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3), new(atomic.Bool), new(atomic.Int64)
		s.Adjust = func(cfg *node.Config) {
			if cfg.Name == "s1" {
				cfg.Env.FS = tinyDisk{cfg.Env.FS, filled, written}
			}
		}
		s.Found()
		filled.Store(true)
		time.Sleep(3 * time.Second)
		saveBulk(&sickSite{Site: s})
		before := bytesIn(t, s.Disks["s1"], "/data/log")
		s.Kill("s2")
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			written.Store(int64(bytesIn(t, s.Disks["s1"], "/data/log") - before))
		}
		require.Less(t, written.Load(), int64(tinyReserve), "the whole reserve is gone")
		require.Greater(t, written.Load(), int64(tinyReserve/8), "it has not tried to catch up")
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

func TestAWitnessThatRestartedWithAFullDiskLetsAReplicaRestartBesideADeadOne(t *testing.T) {
	inSickSite(t, 5, func(t *testing.T, s *sickSite) {
		time.Sleep(20 * time.Second)
		replicas := shardOfPrecious(s.AwaitHealth()).Replicas
		witness := slices.DeleteFunc(s.Servers(), func(name string) bool { return slices.Contains(replicas, name) })[0]
		s.setFree(justFull, witness)
		time.Sleep(time.Second)
		s.Kill(witness)
		s.Start(witness)
		time.Sleep(3 * time.Second)
		s.Kill(replicas[0], replicas[1])
		s.Start(replicas[1])
		_, err := trySend(t, s.Client(), precious, "e", 10*time.Second)
		require.NoError(t, err)
	})
}
