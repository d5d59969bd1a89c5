package wal

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Reads go through the page cache, and meet direct writes to the same blocks.
func TestOnTheRealDiskRecordsAreReadBackWhileOthersAreFlushed(t *testing.T) {
	flushed, random := syncx.NewBell(), rand.New(rand.NewPCG(1, 2))
	config := Config{FS: env.Disk(), Dir: t.TempDir(), SegmentSize: 128 << 10, OnFlush: flushed.Ring, Fatal: func(err error) { t.Error(err) }}
	l, err := Open(config, nil)
	require.NoError(t, err)
	var refs []Ref
	var records [][]byte
	for i := range 300 {
		record := bytes.Repeat([]byte{byte(i)}, 1+random.IntN(3000))
		refs, records = append(refs, l.Append(record)), append(records, record)
		l.KeepCached(i%50 >= 40)
		l.Flush()
		for earlier := max(i-4, 0); earlier <= i; earlier++ {
			got, err := l.Read(refs[earlier])
			require.NoError(t, err)
			require.Equal(t, records[earlier], got)
		}
		<-flushed
	}
	require.NoError(t, l.Close())

	var replayed [][]byte
	l, err = Open(config, func(_ Ref, record []byte) error {
		replayed = append(replayed, bytes.Clone(record))
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, records, replayed)
	require.NoError(t, l.Close())
}
