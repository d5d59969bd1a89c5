// Package personal keeps personal data erasable. A caller encrypts it under a key for each person, which is kept
// in a [Store] outside Tessel. Destroying that key erases the data from every journal, spool, feed, archive
// and backup at once, and changes no hash. docs/erasing.md has the format, and what is not covered.
package personal

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
)

const prefix = "personal1."

var (
	// ErrWrongKey says that a value was altered, or was encrypted under a key that this store does not have.
	ErrWrongKey = errors.New("the value is damaged, or was encrypted under another key")

	// It does not quote the text, which may be personal data: a refusal's reason can be saved.
	errMalformed = errors.New("not an encrypted personal value")

	boxEncoding = base64.RawURLEncoding
)

// Value is encrypted text about one person, for a field of a command, event, state or action. Handlers copy it
// and never decrypt it, so a replay needs no key. In JSON it is a string, and plain text does not decode as one.
// The zero Value stands for no text.
type Value struct {
	person string
	// box is the nonce, the ciphertext and the tag.
	box string
}

// Person is the id of the person whose key encrypts the value. It is not secret, and outlasts an erasure.
func (v Value) Person() string { return v.person }

// Decrypt returns the text. It asks the store for the key each time, so no cached key outlives an erasure.
// Only [ErrErased] means that the text is gone. After any other error it may yet be read.
func (v Value) Decrypt(ctx context.Context, store Store) (string, error) {
	if v == (Value{}) {
		return "", nil
	}
	key, err := getKey(ctx, store, v.person)
	if err != nil {
		return "", err
	}
	box := []byte(v.box)
	text, err := key.cipher().Open(nil, box[:nonceBytes], box[nonceBytes:], []byte(header(v.person)))
	if err != nil {
		return "", fmt.Errorf("person %s: %w", v.person, ErrWrongKey)
	}
	return string(text), nil
}

func header(person string) string { return prefix + person + "." }

// String gives the encrypted form.
func (v Value) String() string {
	if v == (Value{}) {
		return ""
	}
	return header(v.person) + boxEncoding.EncodeToString([]byte(v.box))
}

// MarshalText gives the encrypted form.
func (v Value) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText is like [Parse].
func (v *Value) UnmarshalText(text []byte) (err error) {
	*v, err = Parse(string(text))
	return err
}

// Parse reads the encrypted form. It needs no key.
func Parse(encrypted string) (Value, error) {
	if encrypted == "" {
		return Value{}, nil
	}
	person, encoded, _ := strings.Cut(strings.TrimPrefix(encrypted, prefix), ".")
	box, err := boxEncoding.DecodeString(encoded)
	v := Value{person, string(box)}
	if err != nil || !validID.MatchString(person) || len(box) < nonceBytes+tagBytes || v.String() != encrypted {
		return Value{}, errMalformed
	}
	return v, nil
}
