package segment

import "context"

// A segment has its subjects in order. So whoever reads them in that order from far away is spared most round trips by reading ahead.
const (
	aheadBytes    = 256 << 10
	aheadSegments = 32
)

type aheadKey struct{}

// ReadingAhead is for one goroutine that reads subject after subject. What is read ahead lasts as long as the context.
func ReadingAhead(ctx context.Context) context.Context {
	return context.WithValue(ctx, aheadKey{}, readAhead{})
}

// readAhead has the last stretch that was fetched of some segments. It is nil for other readers.
type readAhead map[Hash]fetched

type fetched struct {
	at   int64
	data []byte
}

func readAheadOf(ctx context.Context) readAhead {
	kept, _ := ctx.Value(aheadKey{}).(readAhead)
	return kept
}

// farSource is any but this server's copy.
type farSource struct{ Source }

func (kept readAhead) readAt(ctx context.Context, from Source, segment Info, p []byte, at int64) error {
	last, known := kept[segment.Hash]
	if _, far := from.(farSource); !far || kept == nil || len(p) >= aheadBytes || !known && len(kept) == aheadSegments {
		return from.ReadAt(ctx, segment, p, at)
	}
	if at < last.at || at+int64(len(p)) > last.at+int64(len(last.data)) {
		last = fetched{at, make([]byte, min(aheadBytes, segment.Bytes-at))}
		if err := from.ReadAt(ctx, segment, last.data, at); err != nil {
			return err
		}
		kept[segment.Hash] = last
	}
	copy(p, last.data[at-last.at:])
	return nil
}
