package apijson_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
)

// What is accepted survives being written and read again.
func FuzzUnmarshal(f *testing.F) {
	f.Add([]byte(`{"command":"c","data":{"a":[1,2.5e3,"\u00e9"]},"sequence":"1"}`))
	f.Add([]byte("\uFEFF {\"data_base64\":\"AAE=\",\"retry\":true}"))
	f.Add([]byte(`{"entries":[{"entry":{"time":"2020-01-01T00:00:00Z","events":[{"data":null},{}],"begin":null}}]}`))
	f.Fuzz(func(t *testing.T, document []byte) {
		for _, m := range []proto.Message{new(tesselv1.SendRequest), new(tesselv1.JournalPage), new(tesselv1.Append)} {
			if apijson.Unmarshal(document, m) != nil {
				continue
			}
			written, err := apijson.Marshal(m)
			require.NoError(t, err)
			again := m.ProtoReflect().New().Interface()
			require.NoError(t, apijson.Unmarshal(written, again))
			rewritten, err := apijson.Marshal(again)
			require.NoError(t, err)
			require.Equal(t, string(written), string(rewritten))
		}
	})
}

// Any bytes can be shown, and come back the same.
func FuzzData(f *testing.F) {
	f.Add([]byte(` {"a": 1}`))
	f.Add([]byte("\xff 1"))
	f.Fuzz(func(t *testing.T, data []byte) {
		written, err := apijson.Marshal(&tesselv1.Event{Data: data})
		require.NoError(t, err)
		var again tesselv1.Event
		require.NoError(t, apijson.Unmarshal(written, &again))
		require.Equal(t, string(data), string(again.Data))
	})
}
