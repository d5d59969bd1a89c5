package feed

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A cursor is, in URL-safe base64: its format, the site's identity, each shard's
// place as a varint and a check, and a checksum of all that.
const (
	cursorFormat  = 1
	identityBytes = 8
	checkBytes    = 8
	checksumBytes = 4
)

func (s Site) identity() uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%s/%s/%d", s.Cluster, s.Name, s.Shards))
}

func (s Site) cursor(places []*pb.FeedPlace) string {
	raw := binary.BigEndian.AppendUint64([]byte{cursorFormat}, s.identity())
	for _, place := range places {
		raw = binary.BigEndian.AppendUint64(binary.AppendUvarint(raw, place.Number), place.Check)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(raw, chain.Checksum(raw)))
}

func (s Site) parseCursor(text string) ([]*pb.FeedPlace, error) {
	garbled := refusal.New(refusal.Invalid, "the cursor is cut short, or is not one that a feed gave")
	raw, err := base64.RawURLEncoding.DecodeString(text)
	end := len(raw) - checksumBytes
	switch {
	case err != nil || end < 1+identityBytes || binary.BigEndian.Uint32(raw[end:]) != chain.Checksum(raw[:end]):
		return nil, garbled
	case raw[0] != cursorFormat:
		return nil, refusal.New(refusal.Invalid, "the cursor has format %d, and this version reads only format %d", raw[0], cursorFormat)
	case binary.BigEndian.Uint64(raw[1:]) != s.identity():
		return nil, refusal.New(refusal.WrongCursor, "the cursor is not from site %q of cluster %q", s.Name, s.Cluster)
	}
	places, rest := make([]*pb.FeedPlace, s.Shards), raw[1+identityBytes:end]
	for i := range places {
		number, n := binary.Uvarint(rest)
		if n <= 0 || len(rest) < n+checkBytes {
			return nil, garbled
		}
		places[i], rest = &pb.FeedPlace{Number: number, Check: binary.BigEndian.Uint64(rest[n:])}, rest[n+checkBytes:]
	}
	if len(rest) > 0 {
		return nil, garbled
	}
	return places, nil
}
