package apijson_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/platform/proptest"
)

func nested(levels int) string { return strings.Repeat("[", levels) + strings.Repeat("]", levels) }

func TestDocumentsRoundTripExactly(t *testing.T) {
	for _, document := range []string{
		`{}`,
		`{"events":[{"type":"a","data":{"z":123456789012345678901234567890,"a":1.10,"m":1E+400,"a":"<\u00e9é>"}}]}`,
		`{"events":[{"data":null},{"data":"text"},{"data":{"data_base64":"x"}},{"data_base64":"/wA="}],"expected_position":"0"}`,
		`{"commitments":[{"target":"crane","data":[],"deadline":"2027-01-02T03:04:05Z"}]}`,
		`{"events":[{"data":"` + strings.Repeat(`\"[`, 500) + `"}]}`,
	} {
		var m tesselv1.Append
		require.NoError(t, apijson.Unmarshal([]byte(document), &m))
		back, err := apijson.Marshal(&m)
		require.NoError(t, err)
		require.Equal(t, document, string(back))
	}
}

func TestLooseInput(t *testing.T) {
	var m tesselv1.SendRequest
	require.NoError(t, apijson.Unmarshal([]byte("\uFEFF {\"requestId\": \"r\", \"sequence\": 5,\r\n\"data\": { \"a b\" : [1, 2] } }\n"), &m))
	require.True(t, proto.Equal(&tesselv1.SendRequest{RequestId: "r", Sequence: 5, Data: []byte(`{"a b":[1,2]}`)}, &m), "%v", &m)
}

func TestWhatCountsAsJSON(t *testing.T) {
	for data, want := range map[string]string{
		"{\n \"a\": 1\n}\n":      `{"data_base64":"ewogImEiOiAxCn0K","data":{"a":1}}`,
		" 1":                     `{"data_base64":"IDE="}`,
		"\"\xff\"":               `{"data_base64":"Iv8i"}`,
		"1 2":                    `{"data_base64":"MSAy"}`,
		nested(apijson.MaxDepth): `{"data_base64":"W1tb`,
	} {
		got, err := apijson.Marshal(&tesselv1.Event{Data: []byte(data)})
		require.NoError(t, err)
		require.True(t, strings.HasPrefix(string(got), want), "%q gave %s", data, got)
	}
}

func TestErrors(t *testing.T) {
	for document, want := range map[string]string{
		``:                                       "malformed JSON",
		`{} {}`:                                  "malformed JSON",
		`null`:                                   "the document must be a JSON object",
		"{\"events\":\"\xff\"}":                  "UTF-8",
		`{"events":[{"tipe":"a"}]}`:              `unknown field "events.tipe"; the fields there are type, version, data`,
		`{"data_base64":""}`:                     `unknown field "data_base64"`,
		`{"commitments":[{"deadline":"10:42"}]}`: `commitments.deadline must be a time in the form of RFC 3339, such as "2027-01-05T10:42:00Z", not "10:42"`,
		`{"events":[3]}`:                         "events must be a JSON object",
		`{"events":{}}`:                          "unexpected token {",
		`{"expected_position":"x"}`:              "invalid value for uint64",
		`{"events":[{"data":1,"data_base64":"AA=="}]}`:  "duplicate field",
		`{"events":[{"data":` + nested(100_000) + `}]}`: "nested more than 200 levels",
	} {
		err := apijson.Unmarshal([]byte(document), new(tesselv1.Append))
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), "line 1")
	}
}

func TestAnyDataSurvives(t *testing.T) {
	jsonLike := rapid.Map(rapid.StringMatching(`[\[\]{}":,1a\\]{0,6}`), func(s string) []byte { return []byte(s) })
	proptest.Check(t, func(t *rapid.T) {
		data := rapid.OneOf(rapid.SliceOf(rapid.Byte()), jsonLike).Draw(t, "data")
		sent := &tesselv1.JournalPage{Entries: []*tesselv1.JournalEntry{{Hash: data, Entry: &tesselv1.Entry{Events: []*tesselv1.Event{{Data: data}}}}}}
		document, err := apijson.Marshal(sent)
		require.NoError(t, err)
		require.True(t, json.Valid(document))
		var got tesselv1.JournalPage
		require.NoError(t, apijson.Unmarshal(document, &got))
		require.True(t, proto.Equal(sent, &got), "%s", document)
	})
}

func TestJSONWithWhiteSpaceIsGivenInBothForms(t *testing.T) {
	event := &tesselv1.Event{Data: []byte("{\"gate\": 4}\n")}
	const exact, inline = `"data_base64":"eyJnYXRlIjogNH0K"`, `"data":{"gate":4}`
	text, err := apijson.Marshal(event)
	require.NoError(t, err)
	require.Equal(t, "{"+exact+","+inline+"}", string(text))
	for _, both := range []string{string(text), "{" + inline + "," + exact + "}"} {
		again := new(tesselv1.Event)
		require.NoError(t, apijson.Unmarshal([]byte(both), again))
		require.Equal(t, event.Data, again.Data)
	}
}
