package render

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const hostile = "a\x1b[2J\r\t\u009b\u202e\U000e0001\nforged"

// fill sets every text in a message to hostile, taking the choice-th field of each oneof.
func fill(m protoreflect.Message, choice int) {
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		if oneof := field.ContainingOneof(); oneof != nil && oneof.Fields().Get(choice%oneof.Fields().Len()) != field {
			continue
		}
		switch kind := field.Kind(); {
		case field.IsMap():
			m.Mutable(field).Map().Set(protoreflect.ValueOf(hostile).MapKey(), protoreflect.ValueOf(hostile))
		case kind == protoreflect.MessageKind && field.IsList():
			fill(m.Mutable(field).List().AppendMutable().Message(), choice)
		case kind == protoreflect.MessageKind:
			fill(m.Mutable(field).Message(), choice)
		case kind == protoreflect.StringKind && field.IsList():
			m.Mutable(field).List().Append(protoreflect.ValueOf(hostile))
		case kind == protoreflect.StringKind:
			m.Set(field, protoreflect.ValueOf(hostile))
		case kind == protoreflect.BytesKind:
			m.Set(field, protoreflect.ValueOf([]byte(hostile)))
		}
	}
}

func requireSafe[M proto.Message](t *testing.T, m M, choice int, words func(M) string) {
	fill(m.ProtoReflect(), choice)
	document, err := JSON(m)
	require.NoError(t, err)
	require.True(t, json.Valid([]byte(document)))
	for _, text := range []string{words(m), document} {
		require.Contains(t, text, `\nforged`)
		require.NotContains(t, text, "\nforged")
		require.False(t, strings.ContainsAny(text, "\x1b\r\t\u009b\u202e\U000e0001"), "%q", text)
	}
}

func TestNoFieldCanActOnTheTerminal(t *testing.T) {
	for choice := range 16 {
		requireSafe(t, &tesselv1.Description{}, choice, Description)
		requireSafe(t, &tesselv1.SubjectState{}, choice, SubjectState)
		requireSafe(t, &tesselv1.Receipt{}, choice, Receipt)
		requireSafe(t, &tesselv1.Decided{}, choice, Decided)
		requireSafe(t, &tesselv1.Commitment{}, choice, CommitmentLine)
		requireSafe(t, &tesselv1.SubjectSummary{}, choice, SubjectLine)
		requireSafe(t, &tesselv1.Parked{}, choice, ParkedItem)
		requireSafe(t, &tesselv1.DiscardMessagesResponse{}, choice, DiscardedMessages)
	}
}

func TestJSONKeepsTheText(t *testing.T) {
	document, err := JSON(&tesselv1.Refusal{Reason: hostile})
	require.NoError(t, err)
	var got struct{ Reason string }
	require.NoError(t, json.Unmarshal([]byte(document), &got))
	require.Equal(t, hostile, got.Reason)
}

func TestData(t *testing.T) {
	require.Equal(t, `{"kran":"Größe 起重机"}`, Data([]byte(`{"kran":"Größe 起重机"}`)))
	require.Equal(t, "(2 bytes)", Data([]byte{0xff, 0}))
	require.Equal(t, strings.Repeat("起", 53)+"... (300 bytes)", Data([]byte(strings.Repeat("起", 100))))
}

func TestFactsSayWhyAStepWasTaken(t *testing.T) {
	timer := &tesselv1.Cause{Command: "remind", Timer: "due"}
	refused := &tesselv1.Handled{Command: "remind", Refusal: &tesselv1.Refusal{Code: "closed", Reason: "no"}}
	for want, entry := range map[string]*tesselv1.Entry{
		"request lend":                                        {Takes: 2, Request: &tesselv1.Handled{Command: "lend"}},
		"message from town/book/b #7: returned":               {Takes: 2, Cause: &tesselv1.Cause{Command: "returned", From: "town/book/b", FromPosition: 7}},
		"timer due fired: remind":                             {Takes: 2, Cause: timer},
		"timer due fired: remind; refused remind: closed: no": {Takes: 2, Cause: timer, Request: refused},
		"took item 2 from the inbox":                          {Takes: 2},
	} {
		require.Equal(t, want, strings.Join(Facts(entry), "; "))
	}
}

func TestALongLabelIsKeptApartFromItsValue(t *testing.T) {
	var s sheet
	s.add("state", "open")
	s.add("abandonments", "1")
	require.Equal(t, "state       open\nabandonments 1", s.text())
}

func TestAReportsDueTimeIsShownAsARulingMustNameIt(t *testing.T) {
	due := timestamppb.New(time.Date(2027, 1, 9, 10, 42, 0, 125e6, time.UTC))
	require.Contains(t, acceptance(&tesselv1.Acceptance{By: "s1", ReportBy: due}), "2027-01-09T10:42:00.125Z")
}
