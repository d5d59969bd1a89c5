// Package cloudevents writes a feed's events in the JSON format of CloudEvents 1.0.
package cloudevents

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/url"
	"strings"
	"time"
	"unicode"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// untyped stands for an empty type, which CloudEvents does not allow.
const untyped = "tessel.untyped"

// Event is one CloudEvent. Its numbers are strings, since the format's integers have only 31 bits.
type Event struct {
	SpecVersion string          `json:"specversion"`
	ID          string          `json:"id"`
	Source      string          `json:"source"`
	Type        string          `json:"type"`
	Subject     string          `json:"subject"`
	Time        string          `json:"time,omitempty"`
	Position    uint64          `json:"tesselposition,string"`
	Epoch       uint64          `json:"tesselepoch,string"`
	Version     uint32          `json:"tesselversion,string"`
	ContentType string          `json:"datacontenttype,omitempty"`
	Data        json.RawMessage `json:"data,omitempty"`
	Binary      []byte          `json:"data_base64,omitempty"`
}

// Of gives the events of some entries, in order. An entry may have none.
func Of(entries ...*tesselv1.FeedEntry) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for _, fed := range entries {
			shared := sharedBy(fed)
			for i, event := range fed.Entry.GetEvents() {
				e := shared
				// A restored site uses positions again, so the id has some of the hash too.
				e.ID = fmt.Sprintf("%d-%d-%.8x", e.Position, i, fed.Hash)
				e.Type, e.Version = text(cmp.Or(event.Type, untyped)), event.Version
				switch isJSON := apijson.HoldsJSON(event.Data); {
				case isJSON && fitsOnALine(event.Data):
					e.ContentType, e.Data = "application/json", event.Data
				case isJSON:
					e.ContentType, e.Binary = "application/json", event.Data
				case len(event.Data) > 0:
					e.ContentType, e.Binary = "application/octet-stream", event.Data
				}
				if !yield(e) {
					return
				}
			}
		}
	}
}

// fitsOnALine reports whether JSON can be given inline with every byte. An event may not have both forms.
func fitsOnALine(data []byte) bool {
	return !bytes.ContainsAny(data, "\t\r\n") && len(bytes.Trim(data, " ")) == len(data)
}

func sharedBy(fed *tesselv1.FeedEntry) Event {
	id, _ := subject.Parse(fed.Subject) // It was checked before it was saved.
	e := Event{
		SpecVersion: "1.0", Source: "/" + id.Site + "/" + id.Kind + "/" + segment(id.Name), Subject: text(id.Name),
		Position: fed.Entry.GetPosition(), Epoch: fed.Entry.GetEpoch(),
	}
	if at := fed.Entry.GetTime(); at.IsValid() {
		e.Time = at.AsTime().Format(time.RFC3339Nano)
	}
	return e
}

// segment gives a comma to a name that normalising a path would remove, however it is escaped. No other has a bare one.
func segment(name string) string {
	if name == "." || name == ".." {
		return name + ","
	}
	return url.PathEscape(name)
}

// text percent-encodes the characters that an attribute may not hold.
func text(s string) string {
	if !strings.ContainsFunc(s, forbidden) {
		return s
	}
	var allowed strings.Builder
	for _, r := range s {
		if forbidden(r) {
			allowed.WriteString(url.PathEscape(string(r)))
		} else {
			allowed.WriteRune(r)
		}
	}
	return allowed.String()
}

func forbidden(r rune) bool {
	return unicode.IsControl(r) || r > unicode.MaxLatin1 && unicode.Is(unicode.Noncharacter_Code_Point, r)
}

// Marshal encodes an event on one line.
func Marshal(event Event) ([]byte, error) {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	data := event.Data
	event.Data = nil // The encoder would drop its spaces.
	if err := encoder.Encode(event); err != nil {
		return nil, err
	}
	open := bytes.TrimSuffix(line.Bytes(), []byte("}\n"))
	if len(data) > 0 {
		open = append(append(open, `,"data":`...), data...)
	}
	return append(open, '}'), nil
}

// Batch is the events of some entries, as an array on one line.
type Batch []*tesselv1.FeedEntry

// WriteTo holds one event at a time. Each repeats its subject's name, so a batch can be over 100 times the size of its entries.
func (b Batch) WriteTo(w io.Writer) (written int64, err error) {
	write := func(before string, line []byte) error {
		n, err := fmt.Fprintf(w, "%s%s", before, line)
		written += int64(n)
		return err
	}
	if err := write("[", nil); err != nil {
		return written, err
	}
	comma := ""
	for event := range Of(b...) {
		line, err := Marshal(event)
		if err == nil {
			err = write(comma, line)
		}
		if err != nil {
			return written, err
		}
		comma = ","
	}
	err = write("]", nil)
	return written, err
}
