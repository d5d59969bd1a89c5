// Package pb holds the messages that a cluster's processes exchange and store,
// generated from proto/tessel/cluster.
package pb

// Encode marshals a message. The generated code for these has no way to fail.
func Encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// EncodeIn is Encode into the start of room, if the batch fits there.
func EncodeIn(room []byte, batch *Batch) []byte {
	size := batch.SizeVT()
	if size > len(room) {
		room = make([]byte, size)
	}
	_, _ = batch.MarshalToSizedBufferVT(room[:size]) // It cannot fail.
	return room[:size:size]
}
