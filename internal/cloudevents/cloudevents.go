// Package cloudevents writes a feed's events in the JSON format of CloudEvents 1.0.
package cloudevents

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"
	"unicode"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/apijson"
	"github.com/tessel-freight/tessel/internal/subject"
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

// Of returns the events of some entries, in order. An entry may have none.
func Of(entries ...*tesselv1.FeedEntry) []Event {
	events := make([]Event, 0, len(entries))
	for _, fed := range entries {
		shared := sharedBy(fed)
		for i, event := range fed.Entry.GetEvents() {
			e := shared
			// A restored site uses positions again, so the id has some of the hash too.
			e.ID = fmt.Sprintf("%d-%d-%.8x", e.Position, i, fed.Hash)
			e.Type, e.Version = text(cmp.Or(event.Type, untyped)), event.Version
			if apijson.HoldsJSON(event.Data) {
				e.ContentType, e.Data = "application/json", event.Data
			} else if len(event.Data) > 0 {
				e.ContentType, e.Binary = "application/octet-stream", event.Data
			}
			events = append(events, e)
		}
	}
	return events
}

func sharedBy(fed *tesselv1.FeedEntry) Event {
	id, _ := subject.Parse(fed.Subject) // It was checked before it was saved.
	e := Event{
		SpecVersion: "1.0", Source: "/" + id.Site + "/" + id.Kind + "/" + url.PathEscape(id.Name), Subject: text(id.Name),
		Position: fed.Entry.GetPosition(), Epoch: fed.Entry.GetEpoch(),
	}
	if at := fed.Entry.GetTime(); at.IsValid() {
		e.Time = at.AsTime().Format(time.RFC3339Nano)
	}
	return e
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

// Marshal encodes an event, or a batch of them, on one line.
func Marshal[V Event | []Event](v V) ([]byte, error) {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(v)
	return bytes.TrimSuffix(line.Bytes(), []byte("\n")), err
}
