package apijson

import (
	"bytes"
	"encoding/json"
	"unicode/utf8"
)

// scanner checks JSON and steps through it, several times as fast as encoding/json's.
type scanner struct {
	text []byte
	at   int
	// spaced is set by white space between tokens, and deepest is the deepest nesting so far.
	spaced  bool
	deepest int
}

// plain has the bytes that stand for themselves in a string.
var plain = func() (plain [256]bool) {
	for c := range plain {
		plain[c] = c >= ' ' && c != '"' && c != '\\'
	}
	return plain
}()

func isSpace(c byte) bool { return c == ' ' || c == '\n' || c == '\t' || c == '\r' }

// peek passes over white space, and returns the next byte, or 0 at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.text); s.at++ {
		if c := s.text[s.at]; c > ' ' || !isSpace(c) {
			return c
		}
		s.spaced = true
	}
	return 0
}

// whole reports whether the text is one value, nested no deeper than MaxDepth. It may hold bad UTF-8.
func (s *scanner) whole() bool {
	if !s.value(0) {
		return false
	}
	s.peek()
	return s.at == len(s.text)
}

func (s *scanner) holdsJSON() bool {
	if !s.whole() || s.deepest > maxInlineDepth || !utf8.Valid(s.text) {
		return false
	}
	// A scalar with space around it, such as " 1", is more likely binary, and every byte of that counts.
	return !s.spaced || s.deepest > 0
}

// value passes over a value that is inside so many others, and reports whether it is well formed.
func (s *scanner) value(level int) bool {
	switch c := s.peek(); c {
	case '"':
		return s.quoted()
	case '{', '[':
		s.deepest = max(s.deepest, level+1)
		return level < MaxDepth && s.members(level+1, c)
	case 't':
		return s.word("true")
	case 'f':
		return s.word("false")
	case 'n':
		return s.word("null")
	}
	return s.number()
}

func (s *scanner) members(level int, opening byte) bool {
	closing := opening + 2 // So it is for both sorts of bracket.
	if s.at++; s.take(closing) {
		return true
	}
	for {
		if opening == '{' && (s.peek() != '"' || !s.quoted() || !s.take(':')) || !s.value(level) {
			return false
		}
		if !s.take(',') {
			return s.take(closing)
		}
	}
}

// take passes over a token of one byte, if that is next.
func (s *scanner) take(c byte) bool { return s.peek() == c && s.skip(c) }

func (s *scanner) skip(c byte) bool {
	found := s.at < len(s.text) && s.text[s.at] == c
	if found {
		s.at++
	}
	return found
}

func (s *scanner) word(word string) bool {
	found := len(s.text)-s.at >= len(word) && string(s.text[s.at:s.at+len(word)]) == word
	if found {
		s.at += len(word)
	}
	return found
}

func (s *scanner) quoted() bool {
	text := s.text
	for i := s.at + 1; i < len(text); i++ {
		switch c := text[i]; {
		case plain[c]:
		case c == '"':
			s.at = i + 1
			return true
		case c != '\\' || i+1 == len(text):
			return false
		case bytes.IndexByte([]byte(`"\/bfnrt`), text[i+1]) >= 0:
			i++
		case text[i+1] == 'u' && i+6 <= len(text) && len(bytes.TrimLeft(text[i+2:i+6], "0123456789abcdefABCDEF")) == 0:
			i += 5
		default:
			return false
		}
	}
	return false
}

func (s *scanner) number() bool {
	if s.skip('-'); !s.skip('0') && !s.digits() || s.skip('.') && !s.digits() {
		return false
	}
	if !s.skip('e') && !s.skip('E') {
		return true
	}
	_ = s.skip('+') || s.skip('-')
	return s.digits()
}

func (s *scanner) digits() bool {
	text, start, end := s.text, s.at, s.at
	for end < len(text) && text[end]-'0' <= 9 {
		end++
	}
	s.at = end
	return end > start
}

// The rest is for text that is known to be well formed.

// next returns the next value, or key.
func (s *scanner) next() []byte {
	s.peek()
	start := s.at
	s.value(0)
	return s.text[start:s.at]
}

// more passes over a comma or a closing bracket, and reports whether the object or array has another member.
func (s *scanner) more() bool { return s.take(',') || !s.take('}') && !s.take(']') }

func unquote(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	var text string
	_ = json.Unmarshal(quoted, &text) // It is well formed.
	return []byte(text)
}

// appendCompact drops the white space between tokens.
func appendCompact(to, text []byte) []byte {
	for s := (scanner{text: text}); s.peek() != 0; {
		start := s.at
		if text[start] != '"' || !s.quoted() {
			s.at++
		}
		to = append(to, text[start:s.at]...)
	}
	return to
}
