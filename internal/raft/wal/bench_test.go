package wal

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkFlush writes and flushes one batch at a time on the real disk, keeping 64 MiB.
func BenchmarkFlush(b *testing.B) {
	for _, size := range []int{4 << 10, 256 << 10} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			results := make(chan error, 1)
			l, err := Open(Config{
				FS: vfs.Default, Dir: b.TempDir(), SegmentSize: 16 << 20,
				OnFlush: func() { results <- nil }, Fatal: func(err error) { results <- err },
			}, nil)
			require.NoError(b, err)
			defer l.Close()
			data := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				l.Append(data)
				l.Trim(l.End() - min(l.End(), 64<<20))
				l.Flush()
				require.NoError(b, <-results)
			}
		})
	}
}
