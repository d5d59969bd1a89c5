package apijson

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// MarshalFeedPage gives the same bytes as Marshal. Reflection cannot keep up with
// a busy site, so it writes an entry that only records events by itself.
func MarshalFeedPage(page *tesselv1.FeedPage) ([]byte, error) {
	rest, err := Marshal(&tesselv1.FeedPage{Cursor: page.Cursor, CaughtUp: page.CaughtUp, Behind: page.Behind})
	if err != nil || len(page.Entries) == 0 {
		return rest, err
	}
	w := plainWriter{out: append(make([]byte, 0, 2*page.SizeVT()), `{"entries":[`...)}
	for _, entry := range page.Entries {
		start := len(w.out)
		if w.unfit = !onlyRecords(entry.Entry); !w.unfit {
			w.feedEntry(entry)
		}
		if w.unfit {
			text, err := Marshal(entry)
			if err != nil {
				return nil, err
			}
			w.out = append(append(w.out[:start], text...), ',')
		}
	}
	w.end(']')
	w.out = append(w.out, rest[1:len(rest)-1]...)
	w.end('}')
	return w.out[:len(w.out)-1], nil
}

// onlyRecords compares sizes, so that a field which is added to an entry later is not left out.
func onlyRecords(e *tesselv1.Entry) bool {
	if e == nil {
		return false
	}
	known := tesselv1.Entry{Position: e.Position, Epoch: e.Epoch, Run: e.Run, Time: e.Time, Events: e.Events}
	if r := e.Request; r != nil {
		known.Request = &tesselv1.Handled{Id: r.Id, Digest: r.Digest, Command: r.Command, Data: r.Data}
	}
	return known.SizeVT() == e.SizeVT()
}

// plainWriter leaves out zero values, and puts a comma after each of the others.
type plainWriter struct {
	out []byte
	// unfit is set by a value that needs more care.
	unfit bool
}

func (w *plainWriter) feedEntry(fed *tesselv1.FeedEntry) {
	e := fed.Entry
	w.out = append(w.out, '{')
	w.text("subject", fed.Subject)
	w.key("entry", "{")
	w.number("position", e.Position)
	w.number("epoch", e.Epoch)
	w.number("run", e.Run)
	w.time("time", e.Time)
	w.request(e.Request)
	w.events(e.Events)
	w.end('}')
	w.bytes("hash", fed.Hash)
	w.end('}')
}

func (w *plainWriter) request(r *tesselv1.Handled) {
	if r == nil {
		return
	}
	w.key("request", "{")
	if r.Id != nil {
		w.key("id", "{")
		w.text("name", r.Id.Name)
		w.number("sequence", r.Id.Sequence)
		w.end('}')
	}
	w.number("digest", r.Digest)
	w.text("command", r.Command)
	w.data(r.Data)
	w.end('}')
}

func (w *plainWriter) events(events []*tesselv1.Event) {
	if len(events) == 0 {
		return
	}
	w.key("events", "[")
	for _, event := range events {
		w.out = append(w.out, '{')
		w.text("type", event.Type)
		if event.Version != 0 {
			w.key("version", "")
			w.out = append(strconv.AppendUint(w.out, uint64(event.Version), 10), ',')
		}
		w.data(event.Data)
		w.end('}')
	}
	w.end(']')
}

// key writes a key, and what its value opens with.
func (w *plainWriter) key(key, opening string) {
	w.out = append(append(append(append(w.out, '"'), key...), `":`...), opening...)
}

func (w *plainWriter) end(bracket byte) {
	w.out = append(bytes.TrimSuffix(w.out, []byte(",")), bracket, ',')
}

func (w *plainWriter) text(key, text string) {
	if text != "" {
		w.unfit = w.unfit || strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r == '"' || r == '\\' || r == utf8.RuneError })
		w.key(key, `"`)
		w.out = append(append(w.out, text...), `",`...)
	}
}

func (w *plainWriter) number(key string, n uint64) {
	if n != 0 {
		w.key(key, `"`)
		w.out = append(strconv.AppendUint(w.out, n, 10), `",`...)
	}
}

func (w *plainWriter) bytes(key string, value []byte) {
	if len(value) > 0 {
		w.key(key, `"`)
		w.out = append(base64.StdEncoding.AppendEncode(w.out, value), `",`...)
	}
}

func (w *plainWriter) data(data []byte) {
	if len(data) == 0 || !HoldsJSON(data) {
		w.bytes(base64Key, data)
		return
	}
	w.key(inlineKey, "")
	w.out = append(appendCompact(w.out, data), ',')
}

// time gives 0, 3, 6 or 9 digits after the second.
func (w *plainWriter) time(key string, at *timestamppb.Timestamp) {
	if at == nil {
		return
	}
	w.unfit = w.unfit || !at.IsValid()
	w.key(key, `"`)
	w.out = at.AsTime().AppendFormat(w.out, "2006-01-02T15:04:05.000000000")
	for _, zeros := range []string{"000", "000", ".000"} {
		w.out = bytes.TrimSuffix(w.out, []byte(zeros))
	}
	w.out = append(w.out, `Z",`...)
}
