package verify

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"unicode/utf8"
)

// object keeps every member, since readers disagree about which of two with one key counts. They are sorted by key.
type object []member

type member struct {
	key   string
	value any
}

// parse gives a value that is equal to another's if their JSON differs only in white space, escapes and the order of keys.
// It gives nil for what is not JSON.
func parse(text []byte) any {
	if !json.Valid(text) {
		return nil
	}
	p := parser{json.NewDecoder(bytes.NewReader(text)), text}
	p.UseNumber()
	return p.value()
}

// parser reads valid JSON, so it meets no error.
type parser struct {
	*json.Decoder
	text []byte
}

func (p parser) value() any {
	switch token := p.token(); token {
	case json.Delim('['):
		list := []any{}
		for p.More() {
			list = append(list, p.value())
		}
		p.token()
		return list
	case json.Delim('{'):
		members := object{}
		for p.More() {
			key := p.token().(string)
			members = append(members, member{key, p.value()})
		}
		p.token()
		slices.SortStableFunc(members, func(a, b member) int { return strings.Compare(a.key, b.key) })
		return members
	default:
		return token
	}
}

// token adds its spelling to a string in which the decoder has replaced a lone surrogate or bad UTF-8, since they would all look alike.
func (p parser) token() json.Token {
	start := p.InputOffset()
	token, _ := p.Token()
	text, _ := token.(string)
	if replaced := strings.Count(text, string(utf8.RuneError)); replaced > 0 {
		spelt := bytes.TrimLeft(p.text[start:p.InputOffset()], " \t\r\n,:")
		if replaced > bytes.Count(spelt, []byte(string(utf8.RuneError)))+bytes.Count(bytes.ToLower(spelt), []byte(`\ufffd`)) {
			return text + "\xff" + string(spelt)
		}
	}
	return token
}

func (o object) get(key string) (value any, found bool) {
	i := slices.IndexFunc(o, func(m member) bool { return m.key == key })
	if i < 0 {
		return nil, false
	}
	return o[i].value, true
}

// bytes takes null for none, as encoding/json does.
func (o object) bytes(key string) ([]byte, bool) {
	value, found := o.get(key)
	text, isText := value.(string)
	decoded, err := base64.StdEncoding.DecodeString(text)
	return decoded, found && (isText || value == nil) && err == nil
}
