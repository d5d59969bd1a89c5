package apijson

import (
	"bytes"
	"encoding/json"
	"iter"
)

// These functions step through JSON that is known to be well formed. A document
// is checked once, where encoding/json would check it again at each level.

func isSpace(c byte) bool { return c == ' ' || c == '\n' || c == '\t' || c == '\r' }

// stringEnd returns the length of the string that text starts with, or of all of it if that has no end.
func stringEnd(text []byte) int {
	for end := 1; ; {
		quote := bytes.IndexByte(text[end:], '"')
		if quote < 0 {
			return len(text)
		}
		inside := text[end : end+quote]
		end += quote + 1
		if backslashes := len(inside) - len(bytes.TrimRight(inside, `\`)); backslashes%2 == 0 {
			return end
		}
	}
}

// valueEnd returns the length of the value that text starts with.
func valueEnd(text []byte) int {
	level := 0
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case level == 0 && (c == ',' || c == ':' || c == '}' || c == ']' || isSpace(c)):
			return i
		case c == '"':
			i += stringEnd(text[i:]) - 1
		case c == '{' || c == '[':
			level++
		case c == '}' || c == ']':
			level--
		}
	}
	return len(text)
}

// membersOf yields the keys and values of an object, or the items of an array.
func membersOf(text []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		rest := text[1 : len(text)-1]
		next := func() (value []byte) {
			for len(rest) > 0 && (rest[0] == ',' || rest[0] == ':' || isSpace(rest[0])) {
				rest = rest[1:]
			}
			end := valueEnd(rest)
			value, rest = rest[:end], rest[end:]
			return value
		}
		for value := next(); len(value) > 0; value = next() {
			var key string
			if text[0] == '{' {
				key, value = unquote(value), next()
			}
			if !yield(key, value) {
				return
			}
		}
	}
}

func unquote(quoted []byte) string {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return string(quoted[1 : len(quoted)-1])
	}
	var text string
	_ = json.Unmarshal(quoted, &text) // It is well formed.
	return text
}

// appendCompact drops the white space between tokens.
func appendCompact(to, text []byte) []byte {
	for i := 0; i < len(text); i++ {
		if c := text[i]; c == '"' {
			end := i + stringEnd(text[i:])
			to, i = append(to, text[i:end]...), end-1
		} else if !isSpace(c) {
			to = append(to, c)
		}
	}
	return to
}

// depth is the deepest nesting in a text, which need not be well formed.
func depth(text []byte) (deepest int) {
	level := 0
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			i += stringEnd(text[i:]) - 1
		case '{', '[':
			level++
			deepest = max(deepest, level)
		case '}', ']':
			level--
		}
	}
	return deepest
}
