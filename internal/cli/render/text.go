// Package render puts the public API's messages into words for a terminal. All
// that it returns is safe to print: users' text cannot move the cursor, start a
// line or reorder what is shown.
package render

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
)

// dataShown is how many bytes of a payload are shown. JSON output has them all.
const dataShown = 160

// Text escapes whatever is not a visible character or a space.
func Text(text string) string {
	return escape(text, func(r rune) string { return strings.Trim(strconv.QuoteRuneToASCII(r), "'") })
}

// JSON is a message's JSON form on one line, with the same characters escaped.
func JSON(m proto.Message) (string, error) {
	document, err := apijson.Marshal(m)
	return JSONText(document), err
}

// JSONText escapes those characters in JSON that has no white space between its tokens.
func JSONText(document []byte) string {
	return escape(string(document), func(r rune) (escaped string) {
		for _, unit := range utf16.AppendRune(nil, r) {
			escaped += fmt.Sprintf(`\u%04x`, unit)
		}
		return escaped
	})
}

func escape(text string, spell func(rune) string) string {
	var safe strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) {
			safe.WriteRune(r)
		} else {
			safe.WriteString(spell(r))
		}
	}
	return safe.String()
}

// Data shows the start of a payload, or only its size if it is not text.
func Data(data []byte) string {
	switch {
	case !utf8.Valid(data):
		return fmt.Sprintf("(%d bytes)", len(data))
	case len(data) > dataShown:
		return fmt.Sprintf("%s... (%d bytes)", Text(strings.ToValidUTF8(string(data[:dataShown]), "")), len(data))
	}
	return Text(string(data))
}

// State is a commitment's state as people write it, such as in-doubt.
func State(state tesselv1.CommitmentState) string { return word(state) }

func word(constant fmt.Stringer) string {
	return strings.ReplaceAll(strings.ToLower(constant.String()), "_", "-")
}

func moment(t *timestamppb.Timestamp) string { return t.AsTime().Format(time.RFC3339) }

// named shows a command, event or action with its payload.
func named(name string, data []byte) string { return strings.TrimSpace(Text(name) + " " + Data(data)) }

// sheet lays out labelled values. A label with several values is shown once.
type sheet struct{ strings.Builder }

func (s *sheet) add(label string, values ...string) {
	for _, value := range values {
		if value != "" {
			fmt.Fprintf(s, "%-11s %s\n", label, value)
			label = ""
		}
	}
}

func (s *sheet) text() string { return strings.TrimSuffix(s.String(), "\n") }
