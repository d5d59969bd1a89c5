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
