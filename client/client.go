// Package client reaches a Tessel cluster through any of its servers.
package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Client is safe for concurrent use.
type Client struct{}

// New starts a client.
func New([]string, ...Option) (*Client, error) { return nil, errors.ErrUnsupported }

// Send runs one request.
func (*Client) Send(context.Context, *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
	return nil, errors.ErrUnsupported
}

// SendAsync runs one request without waiting.
func (*Client) SendAsync(*tesselv1.SendRequest, time.Time, func(*tesselv1.Receipt)) {}

// API returns the whole public API.
func (*Client) API() tesselv1.SubjectsClient { return nil }

// Follow yields a journal's entries.
func (*Client) Follow(context.Context, *tesselv1.ReadJournalRequest) iter.Seq2[*tesselv1.JournalEntry, error] {
	return nil
}

// Close stops the client.
func (*Client) Close() error { return nil }
