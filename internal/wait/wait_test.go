package wait

import (
	"errors"
	"testing"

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
