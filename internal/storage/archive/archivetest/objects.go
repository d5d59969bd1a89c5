// Package archivetest has what tests of an archive share, and runs a real S3 server for them.
package archivetest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// Names lists a folder.
func Names(t testing.TB, s archive.Store, folder string) (names []string) {
	t.Helper()
	for o, err := range s.List(context.Background(), folder) {
		require.NoError(t, err)
		names = append(names, o.Name)
	}
	return names
}

// Damage changes one byte of an object.
func Damage(t testing.TB, s archive.Store, name string) {
	t.Helper()
	data, err := s.Get(context.Background(), name, 0, 1<<30)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, s.Put(context.Background(), name, archive.Bytes(data)))
}
