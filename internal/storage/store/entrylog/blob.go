package entrylog

import "slices"

// AddBlob writes some bytes as a run of chunks without names, which an empty one ends.
func (w *Writer) AddBlob(blob []byte) {
	for part := range slices.Chunk(blob, chunkBytes) {
		w.addPart(part)
	}
	w.addPart(nil)
}

func (w *Writer) addPart(part []byte) {
	start := len(w.pending)
	w.pending = append(append(w.pending, make([]byte, headerBytes)...), part...)
	Chunk(w.pending[start:]).seal()
	w.writeIfFull()
}

// Blobs reads an entry log that holds only blobs, up to its end.
func (t *EntryLog) Blobs(end int64) (blobs [][]byte, _ error) {
	var blob []byte
	err := t.Walk(0, end, func(c Chunk) bool {
		if blob = append(blob, c[headerBytes:]...); len(c) == headerBytes {
			blobs, blob = append(blobs, slices.Clone(blob)), blob[:0]
		}
		return true
	})
	if err == nil && len(blob) > 0 {
		err = t.damaged(end)
	}
	return blobs, err
}
