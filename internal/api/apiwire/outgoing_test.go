package apiwire_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
)

func TestAnOutgoingBatchIsASendBatchToAnyDecoder(t *testing.T) {
	outgoing, want := &apiwire.OutgoingBatch{HeardMs: 7}, &tesselv1.SendBatch{HeardMs: 7}
	for i := range 300 { // The sizes cross those at which a length needs another byte.
		req := &tesselv1.SendRequest{Subject: "s/k/a", Command: "run", Data: bytes.Repeat([]byte{1}, i*i/4+1)}
		if i%3 == 0 {
			req.RequestId = "chosen"
		}
		body, err := req.MarshalVT()
		require.NoError(t, err)
		attempt := apiwire.OutgoingRequest{Tag: uint64(i) << 20, Body: body, Retry: i%2 == 0, AwaitSettlementMs: uint32(i % 5)}
		if req.RequestId == "" {
			attempt.RequestID, attempt.Sequence = "lane", uint64(i)
			req.RequestId, req.Sequence = "lane", uint64(i)
		}
		req.Retry, req.AwaitSettlementMs = attempt.Retry, attempt.AwaitSettlementMs
		outgoing.Requests, want.Requests, want.Tags = append(outgoing.Requests, attempt), append(want.Requests, req), append(want.Tags, attempt.Tag)
	}
	encoded, err := apiwire.Codec{}.Marshal(outgoing)
	require.NoError(t, err)
	stock, own := new(tesselv1.SendBatch), new(tesselv1.SendBatch)
	require.NoError(t, proto.Unmarshal(encoded.Materialize(), stock))
	require.NoError(t, apiwire.Codec{}.Unmarshal(encoded, own))
	require.True(t, proto.Equal(want, stock))
	require.True(t, proto.Equal(want, own))
}
