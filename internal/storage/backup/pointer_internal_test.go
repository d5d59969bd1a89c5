package backup

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/archive"
)

func TestTheLastPointerIsFoundFromAnyHint(t *testing.T) {
	s := newShelf(t)
	for number := range int64(40) {
		last := pointer{number: number, writes: 1, newest: point{s.now.Add(time.Duration(number) * time.Second), series{true, 1, 7}}}
		require.NoError(t, s.Put(t.Context(), s.catalog().pointerName(number), archive.Bytes(last.encode())))
		for start := range number + 3 {
			s.hint.Store(start)
			found, err := s.catalog().lastPointer(t.Context(), &s.hint)
			require.NoError(t, err)
			require.Equal(t, last, found)
		}
	}
}

func TestAWornPointerGivesWayToTheNext(t *testing.T) {
	s := newShelf(t)
	p := s.begin(true)
	for range pointerWrites {
		s.pruneAfter(time.Millisecond, p)
	}
	name := s.cutAfter(time.Second, p)
	found, err := s.catalog().lastPointer(t.Context(), new(atomic.Int64))
	require.NoError(t, err)
	require.Equal(t, []any{int64(1), name}, []any{found.number, found.newest.String()})
}

func TestADamagedPointerNamesNoPoint(t *testing.T) {
	sound := pointer{number: 3, writes: 1, newest: point{time.Unix(1e9, 0).UTC(), series{true, 1, 7}}}.encode()
	for i := range sound {
		sound[i] ^= 1
		require.Equal(t, pointer{number: 3, bad: true}, decodePointer(3, sound))
		sound[i] ^= 1
	}
}
