package outside

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// patience is how long a dial may take, or a reply beyond the action's own time.
const patience = 2 * time.Second

var (
	errClosedKey = errors.New("the outside system never saw the key, and has closed it")
	errBusy      = errors.New("the outside system is busy")
)

// Client reaches the system over one connection. Its errors are those of a tessel.Performer.
type Client struct {
	network env.Network
	address string
	// line holds the connection, or nil, while no one is dialling or sending.
	line chan *line
	// unanswered has the keys of the calls whose replies were lost.
	unanswered sync.Map
}

// line is one connection.
type line struct {
	*rpc.Client
	broken atomic.Bool
}

func (l *line) drop() {
	l.broken.Store(true)
	l.Close()
}

// NewClient connects when it is first used.
func NewClient(network env.Network, address string) *Client {
	c := &Client{network: network, address: address, line: make(chan *line, 1)}
	c.line <- nil
	return c
}

// Freezable is the network of a simulated machine, whose code runs on with stopped clocks while it is frozen.
type Freezable interface{ AwaitThaw() }

// AwaitThaw holds its caller up as a real freeze would.
func (c *Client) AwaitThaw() {
	if machine, ok := c.network.(Freezable); ok {
		machine.AwaitThaw()
	}
}

// Do sends an action once, and waits for its end.
func (c *Client) Do(ctx context.Context, request Request) error {
	order, _ := record.ParseOrder(request.Order)
	return c.call(ctx, "Do", request, order.Takes+patience)
}

// Check asks whether an action ran, and closes its key if it did not.
func (c *Client) Check(ctx context.Context, request Request) error {
	return c.call(ctx, "Check", request, patience)
}

// Stop tells the system to give up a long action.
func (c *Client) Stop(ctx context.Context, request Request) error {
	return c.call(ctx, "Stop", request, patience)
}

// LostReply reports whether a call under a key was sent, and got no answer.
func (c *Client) LostReply(key string) bool {
	_, lost := c.unanswered.Load(key)
	return lost
}

// Close ends the connection. No call may follow.
func (c *Client) Close() {
	if line := <-c.line; line != nil {
		line.drop()
	}
	c.line <- nil
}

func (c *Client) call(ctx context.Context, method string, request Request, limit time.Duration) error {
	line, err := c.take(ctx)
	if err != nil {
		return tessel.NotSent(err)
	}
	// Silence means a cut, so the connection goes, with the replies still due on it.
	defer afterSilence(limit, line.drop)()
	var found Finding
	call := line.Go(service+"."+method, request, &found, make(chan *rpc.Call, 1))
	c.line <- line
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-call.Done:
	}
	switch {
	case call.Error != nil:
		line.drop()
		c.unanswered.Store(request.Key, true)
		return fmt.Errorf("no answer from the outside system: %w", call.Error)
	case found == Busy:
		return errBusy
	case found == AtWork:
		return tessel.Accepted
	case found == Closed:
		return tessel.Failed(errClosedKey)
	}
	return nil
}

// afterSilence calls do after a time, unless it is stopped. The time runs in two parts,
// so that a process which was frozen throughout first reads the replies that came meanwhile.
func afterSilence(limit time.Duration, do func()) (stop func()) {
	const lastPart = patience / 4
	var stopped atomic.Bool
	first := time.AfterFunc(limit-lastPart, func() {
		time.AfterFunc(lastPart, func() {
			if !stopped.Load() {
				do()
			}
		})
	})
	return func() {
		stopped.Store(true)
		first.Stop()
	}
}

// take returns the connection, which the caller must put back.
func (c *Client) take(ctx context.Context) (*line, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case open := <-c.line:
		if open != nil && !open.broken.Load() {
			return open, nil
		}
	}
	conn, err := c.network.Dial(ctx, c.address)
	if err != nil {
		c.line <- nil
		return nil, err
	}
	return &line{Client: rpc.NewClient(conn)}, nil
}
