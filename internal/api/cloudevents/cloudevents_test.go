package cloudevents

import (
	"io"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestEventsKeepTheRulesOfTheFormat(t *testing.T) {
	hash := []byte("0123456789abcdef0123456789abcdef")
	var line strings.Builder
	_, err := Batch{
		&tesselv1.FeedEntry{Subject: "yard/log/idle", Hash: hash, Entry: &tesselv1.Entry{Position: 1}},
		&tesselv1.FeedEntry{Subject: "yard/log/K 1/é?#%\uFFFF", Hash: hash, Entry: &tesselv1.Entry{
			Position: 1 << 40, Epoch: 2, Time: timestamppb.New(time.Date(2027, 1, 5, 6, 7, 8, 9e6, time.UTC)),
			Events: []*tesselv1.Event{{Type: "arrived", Version: 1 << 31, Data: []byte(`{"gate": 12345678901234567890}`)}},
		}},
		&tesselv1.FeedEntry{Subject: "yard/log/b", Hash: hash, Entry: &tesselv1.Entry{
			Position: 3, Epoch: 1, Events: []*tesselv1.Event{{Type: "a\nb\u0085", Data: []byte{0xff}}, {}, {Type: "c", Data: []byte("null")}},
		}},
	}.WriteTo(&line)
	require.NoError(t, err)
	const b = `"specversion":"1.0","source":"/yard/log/b","subject":"b","tesselposition":"3","tesselepoch":"1","tesselversion":"0"`
	require.JSONEq(t, `[
		{"specversion":"1.0","id":"1099511627776-0-3031323334353637","source":"/yard/log/K%201%2F%C3%A9%3F%23%25%EF%BF%BF",
		 "subject":"K 1/é?#%%EF%BF%BF","type":"arrived","time":"2027-01-05T06:07:08.009Z","tesselposition":"1099511627776",
		 "tesselepoch":"2","tesselversion":"2147483648","datacontenttype":"application/json","data":{"gate":12345678901234567890}},
		{`+b+`,"id":"3-0-3031323334353637","type":"a%0Ab%C2%85","datacontenttype":"application/octet-stream","data_base64":"/w=="},
		{`+b+`,"id":"3-1-3031323334353637","type":"tessel.untyped"},
		{`+b+`,"id":"3-2-3031323334353637","type":"c","datacontenttype":"application/json","data":null}]`, line.String())
	require.Contains(t, line.String(), `{"gate": 12345678901234567890}`, "data must keep its spaces and digits")

	line.Reset()
	_, err = Batch{{Subject: "yard/log/b", Entry: &tesselv1.Entry{Events: []*tesselv1.Event{{Data: []byte("{\r\n}")}}}}}.WriteTo(&line)
	require.NoError(t, err)
	require.Contains(t, line.String(), `"datacontenttype":"application/json","data_base64":"ew0KfQ=="}]`, "data must stay on the line, and keep its bytes")

	line.Reset()
	_, err = Batch{}.WriteTo(&line)
	require.NoError(t, err)
	require.Equal(t, "[]", line.String())
}

// smallPipe takes ten writes, and notes the largest.
type smallPipe struct{ writes, largest int }

func (p *smallPipe) Write(data []byte) (int, error) {
	p.largest = max(p.largest, len(data))
	if p.writes++; p.writes > 10 {
		return 0, io.ErrClosedPipe
	}
	return len(data), nil
}

func TestABatchIsNeverHeldWhole(t *testing.T) {
	entry := &tesselv1.Entry{Position: 1}
	for range 80_000 {
		entry.Events = append(entry.Events, &tesselv1.Event{Type: "e"})
	}
	var pipe smallPipe
	_, err := Batch{{Subject: "yard/log/" + strings.Repeat("é", 100), Entry: entry}}.WriteTo(&pipe)
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.Equal(t, 11, pipe.writes)
	require.Less(t, pipe.largest, 2<<10)
}

func TestNormalisingASourceChangesNothing(t *testing.T) {
	sources := map[string]bool{}
	for _, name := range []string{".", "..", ".,", "..,", "...", "a/../b"} {
		source := sharedBy(&tesselv1.FeedEntry{Subject: "yard/log/" + name}).Source
		require.Equal(t, path.Clean(source), source)
		sources[source] = true
	}
	require.Len(t, sources, 6)
}
