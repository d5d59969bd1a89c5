package backup

import (
	"bytes"
	"context"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// ChangeBatches returns a file with sound checksums, whose logs' batches have gone through change.
func ChangeBatches(file []byte, change func(*pb.Batch)) ([]byte, error) {
	r, err := Open(context.Background(), bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	var out bytes.Buffer
	w, decompressor := newFrameWriter(&out), newDecompressor()
	defer decompressor.Close()
	err = w.begin(&pb.Manifest{Cluster: r.Summary.Cluster, Site: r.Summary.Site, Taken: r.Summary.Taken, Shards: r.Summary.Shards})
	for record := new(pb.BackupRecord); err == nil && !record.GetEnd(); err = w.send(pb.Encode(record)) {
		if record, err = r.next(); err != nil {
			break
		}
		if log := record.GetLog(); log != nil {
			data, _ := decompress(decompressor, log.Data)
			var entries pb.LogEntries
			_ = entries.UnmarshalVT(data)
			for i, encoded := range entries.Batches {
				batch := new(pb.Batch)
				_ = batch.UnmarshalVT(encoded)
				change(batch)
				entries.Batches[i] = pb.Encode(batch)
			}
			log.Data = newCompressor().EncodeAll(pb.Encode(&entries), nil)
		}
	}
	return out.Bytes(), err
}

// CountLost counts a file's records that mark a segment as lost.
func CountLost(file []byte) (lost int, _ error) {
	r, err := Open(context.Background(), bytes.NewReader(file))
	for record := new(pb.BackupRecord); err == nil && !record.GetEnd(); {
		if record, err = r.next(); record.GetSegment().GetLost() {
			lost++
		}
	}
	return lost, err
}
