package gateway

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// However the bytes are cut up, the count is the same, and a message counts until it is whole or its stream ends.
func FuzzFrameMeter(f *testing.F) {
	var wire bytes.Buffer
	framer, meter := http2.NewFramer(&wire, nil), newFrameMeter()
	meter.scan([]byte(http2.ClientPreface))
	requireHeld := func(err error, holds bool) {
		require.NoError(f, err)
		f.Add(slices.Clone(wire.Bytes()), uint8(3))
		meter.scan(wire.Next(wire.Len()))
		require.Equal(f, holds, meter.total > 0)
		require.Equal(f, holds, len(meter.partial) > 0)
	}
	requireHeld(framer.WriteDataPadded(1, false, []byte{0, 0, 0}, make([]byte, 9)), true)
	requireHeld(framer.WritePing(false, [8]byte{}), true)
	requireHeld(framer.WriteData(1, false, []byte{0, 1, 'a', 0, 0, 0, 0, 0}), false)
	requireHeld(framer.WriteData(3, false, []byte{0, 0, 0, 1, 0, 'a'}), true)
	requireHeld(framer.WriteRSTStream(3, http2.ErrCodeCancel), false)
	requireHeld(framer.WriteData(5, true, []byte{0, 0, 0, 1, 0, 'a'}), false)

	f.Fuzz(func(t *testing.T, frames []byte, cut uint8) {
		all := append([]byte(http2.ClientPreface), frames...)
		pieces, total := newFrameMeter(), 0
		for piece := range slices.Chunk(all, int(cut)+1) {
			total += pieces.scan(piece)
			require.GreaterOrEqual(t, total, 0)
		}
		require.Equal(t, newFrameMeter().scan(all), total)
	})
}
