//go:build long

package release

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/test/release/depot"
)

// plantStray writes a request that nobody sent into a stopped server's store.
func (s *realSite) plantStray(server, name string) {
	dir := filepath.Join(s.Dir, server, "store")
	stored, err := store.Open(store.Config{FS: vfs.Default, Dir: dir, Site: "yard"})
	require.NoError(s.t, err)
	replica, err := stored.Shard(subject.Shard(id(name), depot.Shards))
	require.NoError(s.t, err)
	stray := shardtest.Queue(id(name), &tesselv1.RequestID{Name: "stray on " + server}, nil)
	_, err = replica.Apply([]*pb.Batch{{Format: version.Oldest, Commands: [][]byte{pb.Encode(stray)}}}, replica.Mark())
	require.NoError(s.t, err)
	require.NoError(s.t, stored.Close())
	require.NoError(s.t, os.RemoveAll(filepath.Join(dir, "manifest-seal")))
}

func TestAShardThatVersion4LeadsStopsForADispute(t *testing.T) {
	old := buildRelease(t, fourthRelease)
	s := startSite(t, old.depot)
	s.order("box", depot.Order{Note: "first"})
	s.await("the site is whole", s.serversAreWhole)
	s.hosts["s3"].Stop()
	s.hosts["s2"].Stop()
	s.plantStray("s2", "box")
	s.plantStray("s3", "box")
	s.start(old.depot, "s2")
	disputed := fmt.Sprintf("s3: shard %d: its replica is in dispute", subject.Shard(id("box"), depot.Shards))
	for round := range 2 { // The second time, s3 starts with its dispute.
		s.start(current, "s3")
		s.await("all three differ", func() bool { return strings.Contains(s.problems(), disputed) })
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		_, err := s.client.Send(ctx, request("box", depot.Order{Note: fmt.Sprint(round)}))
		cancel()
		require.Error(t, err, "the shard saves during a dispute")
		s.hosts["s3"].Kill()
		time.Sleep(2 * time.Second)
	}
}
