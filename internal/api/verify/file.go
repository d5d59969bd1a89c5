package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// fileFormat names what an entry's readable form has, so it rises whenever an entry gains a field.
const fileFormat = 3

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
	title, err := readTitle(in)
	if err != nil {
		return Head{}, err
	}
	head := title.Head
	for c := head.Chain(); ; {
		var broken *Break
		switch line, err := in.next(); {
		case errors.Is(err, io.EOF):
			return head, c.End(head)
		case errors.Is(err, errLongLine):
			broken = c.breaks("%v", err)
		case err != nil:
			return head, err
		default:
			broken = c.addLine(line, title)
		}
		if broken != nil {
			broken.Line = in.number
			return head, broken
		}
	}
}

func readTitle(in *lines) (title Title, _ error) {
	line, err := in.next()
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return title, err
	case json.Unmarshal(line, &title) != nil || title.Format == 0:
		return title, errors.New("it does not start with the line that tessel journal export writes first")
	case title.Format < 1 || title.Format > fileFormat:
		return title, fmt.Errorf("it has format %d, and this version reads only formats 1 to %d", title.Format, fileFormat)
	}
	if _, err = subject.Parse(title.Subject); err != nil {
		return title, err
	}
	if after := title.After; after != nil && (after.Position == 0 || after.Position > title.Position || len(after.Hash) != len(title.Hash)) {
		return title, errors.New("its first line does not say where its expired entries end")
	}
	// A struct takes duplicates, other keys and any case, which other readers would read otherwise.
	if again, err := json.Marshal(title); err != nil || !reflect.DeepEqual(parse(again), parse(line)) {
		return title, errors.New("its first line must have tessel_journal, subject, position and hash, once each, and nothing else")
	}
	return title, nil
}

func (c *Chain) addLine(line []byte, title Title) *Break {
	fields, isObject := parse(line).(object)
	raw, rawOK := fields.bytes("raw")
	hash, hashOK := fields.bytes("hash")
	switch {
	case c.position == title.Position:
		return c.breaks("the file goes on, though its first line says that the journal ends at %d", title.Position)
	case !isObject:
		return c.breaks("its line is cut short, or is not a JSON object")
	case len(fields) != 3 || !rawOK || !hashOK:
		return c.breaks("its line must have entry, hash and raw, the last two in base64, and nothing else")
	}
	return c.add(raw, hash, func(hashed *tesselv1.Entry) bool {
		text, err := apijson.Marshal(hashed)
		shown, _ := fields.get("entry")
		want := parse(text)
		if earlier, found := earlierExporters[title.Format]; found {
			want = earlier.shows(hashed.ProtoReflect().Descriptor(), want, shown)
		}
		return err == nil && reflect.DeepEqual(want, shown)
	})
}
