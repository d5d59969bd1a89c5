// Package gather is a shard's end of a feed: it collects the entries after a place.
package gather

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A part is small, since it shares a link with the answers that writers wait for.
const (
	// PartBytes ends a part, once it holds one entry.
	PartBytes = 256 << 10
	// passedBytes ends a part that has found little of the kinds that are wanted.
	passedBytes = 4 * PartBytes
)

// Shard is one replica's entries, as a store keeps them.
type Shard interface {
	Count() uint64
	Expiry() *pb.ExpiryRow
	Feed(after uint64, visit func(subject []byte, link shard.Link) bool) (count uint64, err error)
}

// Read returns the next part. It refuses a place that is not in the shard's history.
func Read(from Shard, read *pb.ReadFeed) (*pb.FeedPart, error) {
	after := read.After
	if after == nil {
		after = &pb.FeedPlace{Number: from.Count()}
	}
	expiry := from.Expiry()
	floor := expiry.GetFloor().GetThrough()
	if floor > 0 && (read.After == nil && after.Number == floor || read.FromOldest) {
		after = &pb.FeedPlace{Number: floor, Check: binary.BigEndian.Uint64(expiry.LastHash)}
	}
	g := gatherer{read: read, part: &pb.FeedPart{Through: after.CloneVT()}}
	// The read starts one entry early, to see that it is the one that the reader had.
	start, unchecked := max(after.Number, 1)-1, after.Number > 0
	if floor > 0 && after.Number == floor {
		if start, unchecked = floor, false; after.Check != binary.BigEndian.Uint64(expiry.LastHash) {
			return nil, errWrongCursor
		}
	}
	count, err := from.Feed(start, func(subject []byte, link shard.Link) bool {
		if !unchecked {
			return read.Limit > 0 && g.add(subject, link)
		}
		g.part.Through.Check = checkOf(link)
		unchecked = read.After != nil && after.Check != checkOf(link)
		return !unchecked && read.Limit > 0
	})
	if refusal.Is(err, refusal.Expired) && from.Expiry().GetFloor().GetThrough() != floor {
		return Read(from, read)
	}
	if refusal.Is(err, refusal.Unavailable) && g.part.Through.Number > after.Number {
		// The next read meets whatever stopped this one.
		count, err = from.Count(), nil
	}
	if err != nil {
		return nil, err
	}
	if unchecked {
		return nil, errWrongCursor
	}
	g.part.Count = count
	return g.part, nil
}

var errWrongCursor = refusal.New(refusal.WrongCursor, "the cursor is past entries that this site does not have: "+
	"it is from another cluster, or the site has since been restored from a backup or has abandoned a server")

func checkOf(link shard.Link) uint64 { return binary.BigEndian.Uint64(link.Hash[:]) }

type gatherer struct {
	read         *pb.ReadFeed
	part         *pb.FeedPart
	kept, passed int
}

// add passes one entry, and reports whether there is room for more.
func (g *gatherer) add(subject []byte, link shard.Link) bool {
	size := len(subject) + len(link.Hash) + len(link.Entry)
	g.part.Through.Number, g.part.Through.Check, g.passed = g.part.Through.Number+1, checkOf(link), g.passed+size
	if g.wants(subject) {
		own := slices.Concat(link.Hash[:], link.Entry)
		g.part.Items = append(g.part.Items, &pb.FeedItem{Subject: string(subject), Hash: own[:len(link.Hash)], Raw: own[len(link.Hash):]})
		g.kept += size
	}
	return len(g.part.Items) < int(g.read.Limit) && g.kept < PartBytes && g.passed < passedBytes
}

func (g *gatherer) wants(subject []byte) bool {
	_, rest, _ := bytes.Cut(subject, []byte("/"))
	kind, _, _ := bytes.Cut(rest, []byte("/"))
	return len(g.read.Kinds) == 0 || slices.ContainsFunc(g.read.Kinds, func(wanted string) bool { return wanted == string(kind) })
}
