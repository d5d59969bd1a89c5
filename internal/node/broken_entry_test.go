package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

// alterEntryLogs changes a word and keeps its chunk's checksum right, as bad memory would.
func alterEntryLogs(t *testing.T, disk vfs.FS, from, to string) (chunks int) {
	for _, name := range filesUnder(t, disk, "/data/store/tapes") {
		file, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		entryLog, err := io.ReadAll(file)
		require.NoError(t, err)
		var size int
		for at := 0; at < len(entryLog); at += size {
			size = int(binary.BigEndian.Uint32(entryLog[at+4:]))
			if chunk := entryLog[at:][:size]; bytes.Contains(chunk, []byte(from)) {
				chunk, chunks = bytes.ReplaceAll(chunk, []byte(from), []byte(to)), chunks+1
				binary.BigEndian.PutUint32(chunk, chain.Checksum(chunk[4:]))
				_, err = file.WriteAt(chunk, int64(at))
				require.NoError(t, err)
			}
		}
		require.NoError(t, file.Close())
	}
	return chunks
}

func TestAFeedGivesASoundReplicasEntryInPlaceOfABrokenOne(t *testing.T) {
	inIdleTrimmedSite(t, func(t *testing.T, s *nodetest.Site) {
		_, err := trySend(t, s.Client(), inShardZero("s/log/z"), "crane-14", time.Minute)
		require.NoError(t, err)
		pad(t, s, inShardZero("s/log/a"), 48)
		require.Equal(t, 1, alterEntryLogs(t, s.Disks[s.AwaitHealth().Shards[0].Leader], "crane-14", "crane-15"))

		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		for api := s.Client().API(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			feed, err := api.FollowFeed(ctx, new(tesselv1.FollowFeedRequest))
			for err == nil {
				var page *tesselv1.FeedPage
				page, err = feed.Recv()
				for _, item := range page.GetEntries() {
					for _, event := range item.Entry.Events {
						if require.NotEqual(t, "crane-15", event.Type); event.Type == "crane-14" {
							return
						}
					}
				}
			}
		}
		t.Fatal("no other replica gave the entry")
	})
}
