package personal

import (
	"context"
	"sync"
)

// MemoryStore is a [Store] for tests, whose keys end with the process. The zero value is empty.
type MemoryStore struct {
	// people has a Key for each id, or nil after an erasure.
	people sync.Map
}

// Get implements [Store].
func (m *MemoryStore) Get(_ context.Context, person string) (Key, error) {
	switch key, known := m.people.Load(person); {
	case !known:
		return Key{}, ErrNoKey
	case key == nil:
		return Key{}, ErrErased
	default:
		return key.(Key), nil
	}
}

// Create implements [Store].
func (m *MemoryStore) Create(_ context.Context, person string, key Key) error {
	m.people.LoadOrStore(person, key)
	return nil
}

// Destroy implements [Store].
func (m *MemoryStore) Destroy(_ context.Context, person string) error {
	m.people.Store(person, nil)
	return nil
}
