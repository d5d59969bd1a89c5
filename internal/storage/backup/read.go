package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

var errOutOfOrder = fmt.Errorf("%w: a record is out of order", ErrDamaged)

// Reader reads a backup once, by one of its methods.
type Reader struct {
	// Summary has the manifest's part at once, and the rest when the backup has been read.
	Summary *pb.BackupSummary
	// Founding, Removed and Addresses are the manifest's.
	Founding           uint32
	Removed, Addresses []string
	// LastLoss is the time of the latest restore or abandonment that the site is known to have had, in Unix milliseconds.
	LastLoss int64
	// KeyUses are the cut's, once the backup has been read.
	KeyUses []*pb.KeyUse
	frames  *frameReader
	// forkedUnixMS and drillOf are the manifest's.
	forkedUnixMS int64
	drillOf      string
	// copies is empty from format 3 on.
	copies []*pb.CopyMark
	// These are nil for a file.
	archive archive.Store
	point   *pb.BackupProgress
	stop    func()

	verifying bool
	// unread has the segments that a restore left in the archive, and knows only by its listing.
	unread []segment.Info
}

// Open reads the start of a backup. Reading ends early if ctx does.
func Open(ctx context.Context, from io.Reader) (*Reader, error) {
	frames := newFrameReader(endingReader{ctx, from})
	m, err := frames.begin()
	if err != nil {
		return nil, err
	}
	return &Reader{Summary: &pb.BackupSummary{Cluster: m.Cluster, Site: m.Site, Taken: m.Taken, Shards: m.Shards}, Founding: m.Founding, Removed: m.Removed,
		Addresses: m.Addresses, frames: frames, forkedUnixMS: m.ForkedUnixMs, drillOf: m.DrillOf, copies: m.Copies}, nil
}

// LiveCluster is that of the backup's site, or of the site of which that was a drill.
func (r *Reader) LiveCluster() string { return cmp.Or(r.drillOf, r.Summary.Cluster) }

// Archive is the one that the backup is read from, or nil for a file.
func (r *Reader) Archive() archive.Store { return r.archive }

// Close ends the reads from an archive.
func (r *Reader) Close() {
	if r.stop != nil {
		r.stop()
	}
}

type endingReader struct {
	ctx context.Context
	io.Reader
}

func (r endingReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(buffer)
}

func inShard(id uint32, err error) error {
	if err != nil {
		return fmt.Errorf("shard %d of the backup: %w", id, err)
	}
	return nil
}

func (r *Reader) next() (*pb.BackupRecord, error) {
	record := new(pb.BackupRecord)
	if err := r.frames.receive(record); err != nil {
		return nil, err
	}
	if record.Shard >= r.Summary.Shards {
		return nil, errOutOfOrder
	}
	return record, nil
}

// untilCut passes on the records before a file's cut, or before the last of those that a point has.
func (r *Reader) untilCut(use func(*pb.BackupRecord) error) (*pb.Cut, error) {
	var end uint64
	for _, part := range r.point.GetParts() {
		end += uint64(part.Bytes)
	}
	for {
		record, err := r.next()
		switch cut := record.GetCut(); {
		case err != nil:
		case cut == nil:
			err = use(record)
		case len(cut.Shards) != int(r.Summary.Shards) || cut.Taken.CheckValid() != nil:
			err = errOutOfOrder
		case r.frames.offset >= end:
			r.Summary.Taken, r.KeyUses = cut.Taken, cut.KeyUses
			return cut, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// nextSegment reads one from a file, unchecked. One that the file lacks has no data, and goes in the summary.
func (r *Reader) nextSegment() (info segment.Info, data []byte, _ error) {
	for data == nil || int64(len(data)) < info.Bytes {
		record, err := r.next()
		if err != nil {
			return info, nil, err
		}
		part := record.GetSegment()
		named, ok := segment.ParseName(cmp.Or(part.GetStandsFor(), part.GetName()))
		switch {
		case !ok || data != nil && named != info:
			return info, nil, errOutOfOrder
		case part.StandsFor != "", part.Lost && named.IsDigests():
			return named, nil, nil
		case part.Lost:
			r.lacks(named)
			return named, nil, nil
		case part.Offset != int64(len(data)) || len(part.Data) == 0:
			return info, nil, errOutOfOrder
		}
		info, data = named, append(data, part.Data...)
	}
	return info, data, nil
}

// fetchSegment is nextSegment for an archive. One that is bad there has no data either.
func (r *Reader) fetchSegment(ctx context.Context, info segment.Info) ([]byte, error) {
	data := bytes.NewBuffer(make([]byte, 0, info.Bytes+1))
	err := patiently(ctx, func() error {
		data.Reset()
		return archive.Copy(ctx, r.archive, archiver.Segments{Site: r.Summary.Site}.Name(info), info.Bytes, info.Hash, data)
	})
	if !archive.IsBad(err) {
		return data.Bytes(), err
	}
	if !info.IsDigests() { // A site that needs those makes them again.
		r.lacks(info)
	}
	return nil, nil
}

// eachSegment gives the files of the segments that a shard lists. A file may hold a few more, from just after its cut.
func (r *Reader) eachSegment(ctx context.Context, list segment.List, inFile uint64, use func(segment.Info, []byte) error) error {
	listed := list.All()
	if r.point != nil {
		inFile = 0
	}
	for i := range max(uint64(len(listed)), inFile) {
		var info segment.Info
		var data []byte
		var err error
		if r.point == nil {
			info, data, err = r.nextSegment()
		} else if info = listed[i]; !list.Needless(info) {
			data, err = r.fetchSegment(ctx, info)
		}
		switch {
		case err != nil, i >= uint64(len(listed)):
		case info != listed[i]:
			err = errOutOfOrder
		case data != nil && !list.Expired(info):
			if err = info.Check(data); err == nil {
				err = use(info, data)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) end() error {
	if r.point == nil && len(r.copies) == 0 {
		if record, err := r.next(); err != nil {
			return err
		} else if !record.GetEnd() {
			return errOutOfOrder
		}
	}
	r.Summary.Bytes = r.frames.offset
	return r.frames.end()
}

// eachCopy reads a backup of format 1 or 2.
func (r *Reader) eachCopy(use func(id uint32) error) error {
	for id := range r.Summary.Shards {
		err := use(id)
		// What is wrong with the file comes before what that made of the copy.
		if broken := r.frames.err; broken != nil && !errors.Is(broken, io.EOF) {
			return broken
		}
		if err != nil {
			return inShard(id, err)
		}
		if err := r.frames.nextSection(); err != nil {
			return err
		}
	}
	return r.end()
}

// Skim checks only that a file is whole, by its checksums.
func (r *Reader) Skim() error {
	if len(r.copies) > 0 {
		return r.eachCopy(func(uint32) error { return nil })
	}
	cut, err := r.untilCut(func(*pb.BackupRecord) error { return nil })
	for _, reached := range cut.GetShards() {
		for i := uint64(0); i < reached.GetSegments() && err == nil; i++ {
			_, _, err = r.nextSegment()
		}
	}
	if err != nil {
		return err
	}
	return r.end()
}

// Verify also checks every hash chain. It unpacks the live state into an empty store, and then one shard's segments at a time.
// Segments that are lost are no error, and are in the summary.
func (r *Reader) Verify(ctx context.Context, scratch *store.Store) error {
	r.verifying = true
	return r.unpack(ctx, scratch, nil, func(id uint32) error {
		for _, info := range scratch.Segments().Of(id) {
			if err := scratch.Segments().Remove(info); err != nil {
				return err
			}
		}
		return scratch.Drop(id)
	})
}

// unpack fills an empty store, and calls done for each shard in turn. With an archive, the segments go there unless they come
// from it. Their hashes then vouch for them, and the chains are not read, so that the time does not grow with the history.
func (r *Reader) unpack(ctx context.Context, into *store.Store, to archive.Store, done func(id uint32) error) error {
	verifies := to == nil || len(r.copies) > 0
	defer func() { r.Summary.Verified = verifies && r.Summary.MissingSegments == 0 }()
	finish := func(id uint32, fill func(*store.Shard) error) error {
		missing := r.Summary.MissingSegments
		state, err := into.Shard(id)
		if err == nil {
			err = fill(state)
		}
		if err == nil {
			// A shard with a gap has only its segments' hashes to vouch for it.
			r.Summary.Verified = verifies && r.Summary.MissingSegments == missing
			err = state.Inspect(func(tables shard.Reader) error { return shard.Census(tables, r.Summary, ctx.Err) })
		}
		if err != nil {
			return err
		}
		return done(id)
	}
	if len(r.copies) > 0 {
		return r.eachCopy(func(id uint32) error {
			return finish(id, func(state *store.Shard) error {
				return state.Import(store.Mark{Index: r.copies[id].GetIndex(), Term: r.copies[id].GetTerm()}, r.frames)
			})
		})
	}
	cut, err := r.replay(ctx, into)
	if err != nil {
		return err
	}
	inPlace := to != nil && to == r.archive
	if inPlace {
		if err := r.noteMissing(ctx, into); err != nil {
			return err
		}
	}
	keep := into.Segments().Install
	if to != nil {
		keep = func(info segment.Info, data []byte) error {
			return patiently(ctx, func() error { return archiver.Segments{Store: to, Site: r.Summary.Site}.Put(ctx, info, data) })
		}
	}
	for id := range r.Summary.Shards {
		if err := finish(id, func(state *store.Shard) error {
			if inPlace {
				return nil
			}
			return r.eachSegment(ctx, state.History(), cut.Shards[id].GetSegments(), keep)
		}); err != nil {
			return inShard(id, err)
		}
	}
	return r.end()
}
