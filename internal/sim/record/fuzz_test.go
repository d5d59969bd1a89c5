package record

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// rewrite returns a part with the items that can be read from another.
func rewrite(t testing.TB, part []byte, first ...Item) ([]byte, error) {
	r := Memory()
	w, err := r.Create("p", Live)
	require.NoError(t, err)
	for _, item := range first {
		w.Write(item)
	}
	err = scan(bytes.NewReader(part), func(item Item) error {
		w.Write(item)
		return nil
	})
	require.NoError(t, w.Close())
	return r.files.(*memory).content[Part{"p", Live}.file()], err
}

// Any bytes under a sound checksum are refused, or are items that can be written and read again.
func FuzzBlock(f *testing.F) {
	for _, item := range blanks() {
		part, err := rewrite(f, nil, item)
		require.ErrorIs(f, err, io.EOF)
		f.Add(part[len(magic)+1+blockHeader : len(part)-blockHeader])
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		r := Memory()
		w, err := r.Create("p", Live)
		require.NoError(t, err)
		w.block.data = append(w.block.data, block...)
		require.NoError(t, w.Close())
		once, _ := rewrite(t, r.files.(*memory).content[Part{"p", Live}.file()])
		twice, err := rewrite(t, once)
		require.NoError(t, err)
		require.Equal(t, once, twice)
	})
}
