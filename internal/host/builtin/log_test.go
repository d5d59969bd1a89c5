package builtin

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

func testLog() kind.Kind { return Log(map[string]Target{"crane": {}}).Hosted().Kind }

func decide(s kind.State, head uint64, command string, data []byte) (kind.Output, *tesselv1.Refusal) {
	var out kind.Output
	in := kind.Input{Subject: "a/log/x", Position: head, Command: command, Data: data, NewID: func() string { return "id-1" }}
	refused := s.Decide(&in, &out)
	return out, refused
}

func encodedEvent(t testing.TB, event *tesselv1.Event) []byte {
	data, err := (&tesselv1.Append{Events: []*tesselv1.Event{event}}).MarshalVT()
	require.NoError(t, err)
	return data
}

func TestAppendRepliesWithTheCountInBothForms(t *testing.T) {
	s := testLog().New()
	out, refused := decide(s, 0, "append", []byte(`{
		"events": [{"type": "a", "version": 3, "data": {"n": 1}}, {"type": "b"}],
		"commitments": [{"target": "crane", "data": {"box": "K"}, "key": "job 1", "deadline": "2030-01-01T10:42:00Z"}]}`))
	require.Nil(t, refused)
	require.JSONEq(t, `{"events": 2}`, string(out.Reply))
	require.JSONEq(t, `{"n": 1}`, string(out.Events[0].Data))
	require.EqualValues(t, 3, out.Events[0].Version)
	promise := out.Opens[0].Promise
	require.Equal(t, []string{"id-1", "crane", "job 1", `{"box":"K"}`}, []string{out.Opens[0].ID, promise.Action, promise.Key, string(promise.Data)})
	require.Equal(t, time.Date(2030, 1, 1, 10, 42, 0, 0, time.UTC), promise.Deadline.AsTime())

	for _, event := range out.Events {
		require.NoError(t, s.Apply(1, event))
	}
	out, refused = decide(s, 1, "append.proto", encodedEvent(t, &tesselv1.Event{Type: "c"}))
	require.Nil(t, refused)
	require.Equal(t, binary.AppendUvarint(nil, 3), out.Reply)
}

func TestBadAppendsAreRefused(t *testing.T) {
	for _, c := range []struct{ command, data, code, reason string }{
		{"add", `{}`, "unknown_command", `"append"`},
		{"append", `{}`, "invalid", "no events"},
		{"append", `{"events": [{"data": 1}]}`, "invalid", "events[0]: it has no type"},
		{"append", `{"events": [{"type": "a\u0000"}]}`, "invalid", "control characters"},
		{"append", `{"events": [{"type": "` + strings.Repeat("a", 256) + `"}]}`, "invalid", "must have 1 to 255 bytes, not 256"},
		{"append", `{"events": [{"type": "a"}], "expected": 1}`, "invalid", "unknown field"},
		{"append", `{"commitments": [{"target": "http://elsewhere"}]}`, "invalid", "no target"},
		{"append", `{"commitments": [{"target": "crane", "key": "a\nb"}]}`, "invalid", "control characters"},
		{"append.proto", "\x0a\x7f", "invalid", "EOF"},
		{"append.proto", string(encodedEvent(t, &tesselv1.Event{Type: "\xff"})), "invalid", "UTF-8"},
		{"append.proto", string(encodedEvent(t, &tesselv1.Event{Type: "a"})) + "\x78\x01", "invalid", "unknown field"},
	} {
		_, refused := decide(testLog().New(), 0, c.command, []byte(c.data))
		require.Equal(t, c.code, refused.GetCode(), c.data)
		require.Contains(t, refused.Reason, c.reason)
	}
}

func TestExpectedPositionIgnoresEntriesWithoutEvents(t *testing.T) {
	k := testLog()
	live := k.New()
	require.NoError(t, live.Apply(3, &tesselv1.Event{Type: "a"}))
	version, data, err := live.Snapshot()
	require.NoError(t, err)
	restored, err := k.Restore(version, data)
	require.NoError(t, err)
	require.Equal(t, live, restored)

	const head = 5
	for expected, code := range map[int]string{0: "wrong_position", 2: "wrong_position", 3: "", 4: "", 5: "", 6: "wrong_position"} {
		_, refused := decide(restored, head, "append", fmt.Appendf(nil, `{"events": [{"type": "b"}], "expected_position": %d}`, expected))
		require.Equal(t, code, refused.GetCode(), expected)
	}

	_, err = k.Restore(version+1, data)
	require.Error(t, err)
	_, err = k.Restore(version, data[1:])
	require.Error(t, err)
}

func BenchmarkAppendProto(b *testing.B) {
	s := testLog().New()
	in := kind.Input{Command: "append.proto", Data: encodedEvent(b, &tesselv1.Event{Type: "bench", Data: bytes.Repeat([]byte("x"), 200)})}
	var out kind.Output
	b.ReportAllocs()
	for b.Loop() {
		out = kind.Output{}
		if refused := s.Decide(&in, &out); refused != nil {
			b.Fatal(refused)
		}
		_ = s.Apply(1, out.Events[0])
	}
}
