package sender

import (
	"bytes"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// Nearly every reply is a success of a stated length, whose head comes in one piece. net/http would make a dozen objects of it.

// plainHead is all that a call needs of such a head.
type plainHead struct {
	status, bytes, bodyBytes int
	system                   []byte
	closes                   bool
}

// parsePlain reports false for any other, and for whatever it is unsure of. net/http then reads that.
func parsePlain(buffered []byte) (head plainHead, plain bool) {
	const start, digits = "HTTP/1.1 ", len("200")
	line, rest, whole := cutLine(buffered)
	status, started := bytes.CutPrefix(line, []byte(start))
	if !whole || !started || len(status) < digits || len(status) > digits && status[digits] != ' ' {
		return head, false
	}
	if head.status, head.bodyBytes = decimal(status[:digits]), -1; head.status/100 != 2 {
		return head, false
	}
	for line, rest, whole = cutLine(rest); whole && len(line) > 0; line, rest, whole = cutLine(rest) {
		if !head.take(line) {
			return head, false
		}
	}
	if head.bytes = len(buffered) - len(rest); head.status == http.StatusNoContent {
		head.bodyBytes = 0
	}
	return head, whole && head.bodyBytes >= 0 && head.bodyBytes <= ReplyBytes
}

// cutLine takes only a line that ends in CRLF, and has no control character.
func cutLine(text []byte) (line, rest []byte, whole bool) {
	for i, b := range text {
		if b < ' ' || b == 0x7f {
			rest, whole = bytes.CutPrefix(text[i:], []byte("\r\n"))
			return text[:i], rest, whole
		}
	}
	return nil, nil, false
}

func (head *plainHead) take(line []byte) (plain bool) {
	name, value, found := bytes.Cut(line, []byte(":"))
	if !found || !httpguts.ValidHeaderFieldName(string(name)) {
		return false
	}
	switch value = bytes.Trim(value, " "); {
	case is(name, "Content-Length"):
		first := head.bodyBytes < 0
		head.bodyBytes = decimal(value)
		return first && head.bodyBytes >= 0
	case is(name, "Connection"):
		head.closes = head.closes || is(value, "close")
		return is(value, "close") || is(value, "keep-alive")
	case is(name, systemHeader):
		first := head.system == nil
		head.system = value
		return first && len(value) > 0
	default:
		return !is(name, "Transfer-Encoding") && !is(name, "Trailer")
	}
}

// is compares lengths first, which also keeps out the letters beyond ASCII that fold into it.
func is(text []byte, word string) bool {
	return len(text) == len(word) && strings.EqualFold(string(text), word)
}

// decimal returns -1 unless text is a few digits.
func decimal(text []byte) (number int) {
	if len(text) == 0 || len(text) > 9 {
		return -1
	}
	for _, b := range text {
		if b < '0' || b > '9' {
			return -1
		}
		number = 10*number + int(b-'0')
	}
	return number
}
