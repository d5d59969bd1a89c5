package personal_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tessel-freight/tessel/internal/platform/proptest"
	"github.com/tessel-freight/tessel/personal"
)

func encrypter(t *testing.T, store personal.Store, person string) *personal.Encrypter {
	t.Helper()
	e, err := personal.For(t.Context(), store, person)
	require.NoError(t, err)
	return e
}

// The vectors were made with Python's cryptography package. Journals keep values for ever, so they must never change.
func TestValuesAreThoseOfTheVectors(t *testing.T) {
	file, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	var vectors []struct {
		Key                     []byte
		Person, RequestID, Text string
		Value                   personal.Value
	}
	require.NoError(t, json.Unmarshal(file, &vectors))
	require.NotEmpty(t, vectors)
	for _, v := range vectors {
		store := new(personal.MemoryStore)
		require.NoError(t, store.Create(t.Context(), v.Person, personal.Key(v.Key)))
		require.Equal(t, v.Value, encrypter(t, store, v.Person).Encrypt(v.RequestID, v.Text))
		text, err := v.Value.Decrypt(t.Context(), store)
		require.NoError(t, err)
		require.Equal(t, v.Text, text)
		require.Equal(t, v.Person, v.Value.Person())
	}
}

func TestAnyTextComesBackAndNoAlteredValueDoes(t *testing.T) {
	store := new(personal.MemoryStore)
	for _, person := range []string{"a", "b"} { // With one key for both, only the header tells them apart.
		require.NoError(t, store.Create(t.Context(), person, personal.Key{1}))
	}
	a := encrypter(t, store, "a")
	proptest.Check(t, func(t *rapid.T) {
		decrypt := func(encrypted []byte) (string, error) {
			v, err := personal.Parse(string(encrypted))
			if err != nil {
				return "", err
			}
			return v.Decrypt(t.Context(), store)
		}
		text := string(rapid.SliceOf(rapid.Byte()).Draw(t, "text"))
		encrypted := []byte(a.Encrypt(rapid.String().Draw(t, "id"), text).String())
		got, err := decrypt(encrypted)
		require.NoError(t, err)
		require.Equal(t, text, got)

		_, err = decrypt([]byte(strings.Replace(string(encrypted), ".a.", ".b.", 1)))
		require.ErrorIs(t, err, personal.ErrWrongKey)
		encrypted[rapid.IntRange(0, len(encrypted)-1).Draw(t, "at")] ^= rapid.ByteMin(1).Draw(t, "bits")
		_, err = decrypt(encrypted)
		require.Error(t, err)
		require.NotErrorIs(t, err, personal.ErrErased)
	})
}

func TestBadInputIsRefusedAndNotQuoted(t *testing.T) {
	store := new(personal.MemoryStore)
	for _, id := range []string{"", "secret name", "secret/..", "secret.", "secret\n", "secreté", strings.Repeat("s", 129)} {
		_, err := personal.For(t.Context(), store, id)
		require.ErrorContains(t, err, "a person's id")
		require.NotContains(t, err.Error(), "secret")
		require.ErrorContains(t, personal.Erase(t.Context(), store, id), "a person's id")
	}
	sound := encrypter(t, store, strings.Repeat("s", 128)).Encrypt("r", "text").String()
	for _, text := range []string{"secret", "personal1.secret.AAAA", sound + "\n", sound + "=", strings.TrimPrefix(sound, "personal1.")} {
		_, err := personal.Parse(text)
		require.EqualError(t, err, "not an encrypted personal value")
	}
}

func TestAnErasureIsForOnePersonAndForGood(t *testing.T) {
	ctx, store := t.Context(), new(personal.MemoryStore)
	held := encrypter(t, store, "gone")
	before, other := held.Encrypt("r1", "text"), encrypter(t, store, "stays").Encrypt("r1", "text")
	require.ErrorIs(t, personal.Erase(ctx, store, "mistyped"), personal.ErrNoKey)
	for range 2 {
		require.NoError(t, personal.Erase(ctx, store, "gone"))
	}
	for _, v := range []personal.Value{before, held.Encrypt("r2", "later")} {
		_, err := v.Decrypt(ctx, store)
		require.ErrorIs(t, err, personal.ErrErased)
	}
	_, err := personal.For(ctx, store, "gone")
	require.ErrorIs(t, err, personal.ErrErased)
	text, err := other.Decrypt(ctx, store)
	require.NoError(t, err)
	require.Equal(t, "text", text)
}

// unreliable loses its answer to Create, and only says that it destroys.
type unreliable struct{ personal.MemoryStore }

func (u *unreliable) Create(ctx context.Context, person string, key personal.Key) error {
	return errors.Join(u.MemoryStore.Create(ctx, person, key), context.DeadlineExceeded)
}

func (*unreliable) Destroy(context.Context, string) error { return nil }

func TestWhatTheStoreHasCountsAndNotWhatItAnswered(t *testing.T) {
	store := new(unreliable)
	require.Equal(t, encrypter(t, store, "p").Encrypt("r", "text"), encrypter(t, store, "p").Encrypt("r", "text"))
	require.ErrorContains(t, personal.Erase(t.Context(), store, "p"), "still gives out the key")
}
