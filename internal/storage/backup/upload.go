package backup

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

const (
	// partBytes is the size at which a stream's records become an object, if no cut comes first.
	partBytes = 4 << 20
	// uploadsAtOnce keeps the logs from waiting for the archive, and bounds the memory that takes.
	uploadsAtOnce = 12
)

type upload struct {
	put func() error
	// progress is the stream's at the end of this part, encoded.
	progress []byte
	done     chan error
}

func (u *upload) start() { go func() { u.done <- u.put() }() }

// storeParts sends what is unsent to the archive, if it is large or ends with a cut. At a cut it waits for every part.
// It returns the progress up to which the archive has the stream, if that has moved.
func (st *stream) storeParts(ctx context.Context) (stored []byte, _ error) {
	for {
		due := st.unsent.Len() >= partBytes || st.unsent.Len() > 0 && st.atCut
		switch {
		case due && len(st.uploads) < uploadsAtOnce:
			st.startUpload(ctx)
		case len(st.uploads) > 0 && (due || st.atCut || len(st.uploads[0].done) > 0):
			oldest := st.uploads[0]
			if err := <-oldest.done; err != nil {
				oldest.start()
				return stored, err
			}
			stored, st.uploads[0], st.uploads = oldest.progress, nil, st.uploads[1:]
		default:
			return stored, nil
		}
	}
}

func (st *stream) startUpload(ctx context.Context) {
	data := bytes.Clone(st.unsent.Bytes())
	st.unsent.Reset()
	hash := sha256.Sum256(data)
	part := &pb.BackupPart{Hash: hash[:], Bytes: int64(len(data))}
	st.progress.Parts = append(st.progress.Parts, part)
	name := st.catalog().folder("parts/" + partName(seriesOf(st.progress), part))
	u := &upload{progress: pb.Encode(st.saved()), done: make(chan error, 1), put: func() error {
		return archive.PutChecked(ctx, st.Archive, name, archive.Bytes(data), hash)
	}}
	st.uploads = append(st.uploads, u)
	u.start()
}

// reachStoredCut first stores what an earlier try could not, which bounds what is unsent.
func (st *stream) reachStoredCut(ctx context.Context) error {
	hadCut := st.atCut && st.unsent.Len()+len(st.uploads) > 0
	if err := st.deliver(ctx); err != nil || hadCut {
		return err
	}
	return st.reachCut(ctx)
}
