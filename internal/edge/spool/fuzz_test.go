package spool

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Whatever a segment holds, a spool that opens takes a frame, and reads back just what it visited and that.
func FuzzSegment(f *testing.F) {
	f.Add(slices.Concat(segmentHeader(), appendFrame(nil, 0, []byte("one")), appendFrame(nil, Size(3), nil), []byte("torn")), []byte("next"))
	f.Add(slices.Concat(segmentHeader(), []byte("x"), appendFrame(nil, 1, []byte("later"))), []byte{})
	f.Fuzz(func(t *testing.T, content, next []byte) {
		fs := vfs.NewMem()
		require.NoError(t, fs.MkdirAll("d", 0o700))
		file, err := fs.Create((&Spool{fs: fs, dir: "d"}).path(0), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(content))
		require.NoError(t, errors.Join(err, file.Close()))
		var want, got []string
		s, err := Open(fs, "d", Bounds{}, func(frame Frame) error {
			want = append(want, string(frame.Data))
			return nil
		})
		if err != nil {
			require.Regexp(t, "damaged|format", err.Error())
			return
		}
		defer s.Close()
		last, err := s.Append(next)
		require.NoError(t, err)
		for offset := uint64(0); offset < last.End; {
			frames, err := s.Read(offset, 1)
			require.NoError(t, err)
			for _, frame := range frames {
				got, offset = append(got, string(frame.Data)), frame.End
			}
		}
		require.Equal(t, append(want, string(next)), got)
	})
}
