package wal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// BenchmarkFlush writes and flushes one batch at a time on the real disk, keeping 64 MiB.
func BenchmarkFlush(b *testing.B) {
	for _, size := range []int{500, 16 << 10, 64 << 10, 120 << 10, 256 << 10} {
		for _, format := range []int{6, 7} {
			b.Run(fmt.Sprintf("bytes=%d/format=%d", size, format), func(b *testing.B) {
				results := make(chan error, 1)
				l, err := Open(Config{
					FS: env.Disk(), Dir: b.TempDir(), SegmentSize: 16 << 20, KeepsFormat6: func() bool { return format == 6 },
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
}
