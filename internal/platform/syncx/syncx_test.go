package syncx

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClosersCloseEveryPartOnceInReverse(t *testing.T) {
	var closers Closers
	var closed []string
	stuck := errors.New("stuck")
	closers.AddStop(func() { closed = append(closed, "first") })
	closers.Add(func() error {
		closed = append(closed, "second")
		return stuck
	})
	for range 2 {
		require.ErrorIs(t, closers.Close(), stuck)
		require.Equal(t, []string{"second", "first"}, closed)
	}
}

func TestFailureKeepsTheFirstError(t *testing.T) {
	failure := NewFailure()
	failure.Report(errors.New("first"))
	failure.Report(errors.New("second"))
	require.EqualError(t, <-failure, "first")
	require.Empty(t, failure)
}

func TestBackoffDoublesUpToItsLastPause(t *testing.T) {
	b := Backoff{First: 3 * time.Second, Last: 13 * time.Second}
	for failures, seconds := range map[int]time.Duration{0: 3, 1: 3, 2: 6, 3: 12, 4: 13, 64: 13, 1 << 30: 13} {
		require.Equal(t, seconds*time.Second, b.After(failures), "after %d", failures)
	}
}
