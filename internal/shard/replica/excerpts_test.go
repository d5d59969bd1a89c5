package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestAnExcerptThatWasUsedMakesRoomForAnother(t *testing.T) {
	r := newFollower(t).Replica
	t.Cleanup(r.tasks.Stop)
	lack := func(first uint64) *pb.Excerpt { return &pb.Excerpt{Subject: "s/job/1", First: first, Count: 1} }
	key := func(first uint64) excerptKey { return excerptKey{"s/job/1", "", first, true} }
	r.excerpts.fetches = map[excerptKey]*excerptFetch{}
	for i := range uint64(mostExcerpts) {
		f := &excerptFetch{done: make(chan struct{}), excerpt: lack(i + 1), dropped: make(chan struct{})}
		close(f.done)
		r.excerpts.fetches[key(i+1)] = f
	}
	require.Nil(t, r.fetchExcerpt(lack(100)), "each is kept for the repeat of its command")

	excerpt, err := r.awaitExcerpt(t.Context(), lack(9))
	require.NoError(t, err)
	require.EqualValues(t, 9, excerpt.First)
	require.NotNil(t, r.fetchExcerpt(lack(100)))
	r.excerpts.mu.Lock()
	defer r.excerpts.mu.Unlock()
	require.Contains(t, r.excerpts.fetches, key(7))
	require.NotContains(t, r.excerpts.fetches, key(9))
}
