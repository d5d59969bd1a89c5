package verify

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

const fileFormat = 1

// Title is the first line of an exported journal. Each later line is a JournalEntry with its raw bytes.
type Title struct {
	Format int `json:"tessel_journal"`
	Head
}

// NewTitle describes an export that ends at a head.
func NewTitle(head Head) Title { return Title{fileFormat, head} }

// File checks an exported journal, and returns its head. If the chain is broken the error is a *Break.
// The file may have gained a byte order mark, CRLF or blank lines, or be in UTF-16.
func File(file io.Reader) (Head, error) {
	in := newLines(file)
	head, err := readTitle(in)
	if err != nil {
		return Head{}, err
	}
	for c := NewChain(head.Subject); ; {
		var broken *Break
		switch line, err := in.next(); {
		case errors.Is(err, io.EOF):
			return head, c.End(head)
		case errors.Is(err, errLongLine):
			broken = c.breaks("%v", err)
		case err != nil:
			return head, err
		default:
			broken = c.addLine(line, head)
		}
		if broken != nil {
			broken.Line = in.number
			return head, broken
		}
	}
}

func readTitle(in *lines) (Head, error) {
	var title Title
	line, err := in.next()
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return Head{}, err
	case json.Unmarshal(line, &title) != nil || title.Format == 0:
		return Head{}, errors.New("it does not start with the line that tessel journal export writes first")
	case title.Format != fileFormat:
		return Head{}, fmt.Errorf("it has format %d, and this version reads only format %d", title.Format, fileFormat)
	}
	_, err = subject.Parse(title.Subject)
	return title.Head, err
}

func (c *Chain) addLine(line []byte, head Head) *Break {
	// A struct would take "Entry" for "entry", and so check what other readers do not see.
	var fields map[string]json.RawMessage
	var raw, hash []byte
	switch {
	case c.position == head.Position:
		return c.breaks("the file goes on, though its first line says that the journal ends at %d", head.Position)
	case json.Unmarshal(line, &fields) != nil:
		return c.breaks("its line is cut short, or is not a JSON object")
	case len(fields) != 3 || json.Unmarshal(fields["raw"], &raw) != nil || json.Unmarshal(fields["hash"], &hash) != nil:
		return c.breaks("its line must have entry, hash and raw, the last two in base64, and nothing else")
	}
	return c.add(raw, hash, func(hashed *tesselv1.Entry) bool {
		shown, err := apijson.Marshal(hashed)
		return err == nil && sameJSON(shown, fields["entry"])
	})
}

// sameJSON allows for other white space, escapes and order of keys.
func sameJSON(a, b []byte) bool {
	decode := func(text []byte) (value any) {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		_ = decoder.Decode(&value) // A failure leaves nil, which no entry is.
		return value
	}
	return bytes.Equal(a, b) || reflect.DeepEqual(decode(a), decode(b))
}
