package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/tessel-freight/tessel"
)

// answerTime leaves a reader time to kill the worker in the middle of a charge.
const answerTime = 30 * time.Second

// bank stands in for a card processor. It is a folder with a file for each idempotency key.
type bank string

const charged, closed = "charged", "closed"

// charge is the performer's Do.
func (b bank) charge(ctx context.Context, call tessel.Call[Fine]) ([]byte, error) {
	if err := b.decide(call.IdempotencyKey, charged); err != nil {
		return nil, err
	}
	select {
	case <-time.After(answerTime):
		return nil, nil
	case <-ctx.Done():
		return nil, ctx.Err() // In doubt, until check is asked.
	}
}

// check is the performer's Check. It is not enough to find no charge, since a
// frozen worker may yet send one. So it closes the key.
func (b bank) check(_ context.Context, call tessel.Call[Fine]) ([]byte, error) {
	return nil, b.decide(call.IdempotencyKey, closed)
}

// decide gives a key its fate, unless it has one, and returns nil if that is a charge.
func (b bank) decide(key, fate string) error {
	// A link is made with its content in one step, and only if there is none.
	path := filepath.Join(string(b), url.PathEscape(key))
	if err := os.Symlink(fate, path); err != nil && !os.IsExist(err) {
		return err
	}
	fate, err := os.Readlink(path)
	if err == nil && fate != charged {
		return tessel.Failed(fmt.Errorf("the bank has closed the key %s", key))
	}
	return err
}
