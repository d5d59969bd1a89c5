package backup

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

// newCompressor takes the fastest level, which keeps a continuous backup's cost to the leaders low. Its options cannot fail.
func newCompressor() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	return e
}

func newDecompressor() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(mostMessageBytes), zstd.WithDecoderConcurrency(0))
	return d
}

func decompress(with *zstd.Decoder, data []byte) ([]byte, error) {
	data, err := with.DecodeAll(data, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, nil
}
