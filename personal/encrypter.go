package personal

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
)

// Encrypter holds one person's key in memory, so it works while the store is away, as on a tractor that is offline.
// It cannot decrypt, and what it encrypts after an erasure is erased already. It is safe for concurrent use.
type Encrypter struct {
	person string
	key    *Key
}

// For gets a person's key, and makes it if there is none yet. The id stays readable for ever, so it should be random.
// An erased id is never used again: that fails with [ErrErased].
func For(ctx context.Context, store Store, person string) (*Encrypter, error) {
	key, err := getKey(ctx, store, person)
	if errors.Is(err, ErrNoKey) {
		key, err = makeKey(ctx, store, person)
	}
	if err != nil {
		return nil, err
	}
	return &Encrypter{person, &key}, nil
}

// makeKey returns what the store has afterwards, since another caller may have won, or the answer been lost.
func makeKey(ctx context.Context, store Store, person string) (Key, error) {
	var offered Key
	_, _ = rand.Read(offered[:]) // It never fails.
	refused := store.Create(ctx, person, offered)
	key, err := getKey(ctx, store, person)
	if refused != nil && errors.Is(err, ErrNoKey) {
		return Key{}, fmt.Errorf("person %s: making a key: %w", person, refused)
	}
	return key, err
}

// Encrypt encrypts text for the request of that id. The same id and text give the same value in any process,
// so a retry is the same request. Under different ids, nobody can tell that two texts are equal.
func (e *Encrypter) Encrypt(requestID, text string) Value {
	nonce := e.key.nonce(requestID, text)
	return Value{e.person, string(nonce) + string(e.key.cipher().Seal(nil, nonce, []byte(text), []byte(header(e.person))))}
}
