package personal

import (
	"context"
	"errors"
	"fmt"
	"regexp"
)

var (
	// ErrErased is the store's word that a person's key was destroyed.
	ErrErased = errors.New("erased")
	// ErrNoKey says that the store knows nothing of a person. That is no erasure: it may be the wrong store, or an old copy.
	ErrNoKey = errors.New("the key store has no key and no record of an erasure")

	errID   = errors.New("a person's id must be 1 to 128 ASCII letters, digits, hyphens or underscores")
	validID = regexp.MustCompile(`^[\w-]{1,128}$`)
)

// Store keeps people's keys. Use it through this package's functions, which check each id first.
type Store interface {
	// Get returns a person's key, [ErrErased], [ErrNoKey], or another error if it cannot tell.
	Get(ctx context.Context, person string) (Key, error)
	// Create saves a key durably, unless the person has or ever had one. It then changes nothing, and may fail.
	Create(ctx context.Context, person string, key Key) error
	// Destroy replaces a person's key with a lasting record of the erasure.
	Destroy(ctx context.Context, person string) error
}

func getKey(ctx context.Context, store Store, person string) (Key, error) {
	if !validID.MatchString(person) {
		return Key{}, errID
	}
	key, err := store.Get(ctx, person)
	if err != nil {
		return Key{}, fmt.Errorf("person %s: %w", person, err)
	}
	return key, nil
}

// Erased reports whether a person was erased. It fails with [ErrNoKey] for one whom the store does not know.
func Erased(ctx context.Context, store Store, person string) (bool, error) {
	_, err := getKey(ctx, store, person)
	if errors.Is(err, ErrErased) {
		return true, nil
	}
	return false, err
}

// Erase destroys a person's key, and returns nil once the store says that it is gone. That cannot be undone,
// and is safe to repeat. A mistyped id fails with [ErrNoKey].
func Erase(ctx context.Context, store Store, person string) error {
	if _, err := Erased(ctx, store, person); err != nil {
		return err
	}
	// A store may have recorded an erasure and crashed before it deleted the key, so a repeat destroys it again.
	if err := store.Destroy(ctx, person); err != nil {
		return fmt.Errorf("person %s: destroying the key: %w", person, err)
	}
	erased, err := Erased(ctx, store, person)
	if err == nil && !erased {
		return fmt.Errorf("person %s: the key store still gives out the key", person)
	}
	return err
}
