// Package client reaches a Tessel cluster through any of its servers. It batches
// requests, sends each to its shard's leader where it can, and retries through
// failovers without ever running a request twice.
package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	defaultMaxInFlight = 64 << 10
	maxBytesInFlight   = 256 << 20
	// defaultTimeout applies to a call that has no deadline.
	defaultTimeout = 30 * time.Second
)

// Client is safe for concurrent use. One is enough for a process.
type Client struct {
	settings
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	lanes   lane.Pool
	revoked revocations
	unsure  unsureIDs
	// rescheduled tells the watcher that it has work sooner than it thought.
	rescheduled syncx.Bell

	// arrivals holds the calls that are not yet dispatched, the newest first.
	arrivals                atomic.Pointer[call]
	inFlight, bytesInFlight atomic.Int64

	// mu guards the rest, and the changing parts of servers, links and calls. Release it with unlock.
	mu      sync.Mutex
	closed  bool
	servers []*server
	// leaders has, for each site that a server has named, the link to each shard's leader, or nil.
	leaders map[string][]*link
	// eras has each site's era as a refusal told it, which serves where no link does.
	eras map[string]uint64
	// abandoned has the time of its last abandonment in the same way.
	abandoned map[string]int64
	// lastAbandonment has the latest that any routes have told, by the id of their site.
	lastAbandonment map[uint64]int64
	// home is the site of the first server that spoke.
	home string
	// changed is closed and replaced when a link becomes usable or stops being so.
	changed chan struct{}
	// linkErr is why a link last ended.
	linkErr error
	ticks   int
	// awakeAt is when the process was last seen running.
	awakeAt time.Time

	// Each unanswered call is on one link, in retries, or parked for want of a link.
	retries retryQueue
	parked  fifo.Queue[*call]
	// endedParked is at least the number of parked calls that have ended.
	endedParked int
	// agenda has them all, but for those that are due.
	agenda agenda
	// due holds the calls whose bookings have come, and misplaced those that may be on the wrong link.
	due, misplaced worklist
	// rerouted says that the links have changed since misplaced was filled.
	rerouted bool
	// reviews counts the times that a waiting call was looked at.
	reviews int
	// ended holds the calls whose callers hear once mu is released.
	ended []*call
}

// New starts a client from the API addresses of one or more servers, of one or
// more sites. It connects in the background, so no server need be up yet.
func New(addresses []string, options ...Option) (*Client, error) {
	c := &Client{
		settings:        settings{maxInFlight: defaultMaxInFlight},
		rescheduled:     syncx.NewBell(),
		leaders:         map[string][]*link{},
		eras:            map[string]uint64{},
		abandoned:       map[string]int64{},
		lastAbandonment: map[uint64]int64{},
		changed:         make(chan struct{}),
		awakeAt:         time.Now(),
		agenda:          newAgenda(time.Now()),
	}
	for _, option := range options {
		option(&c.settings)
	}
	if err := c.check(addresses); err != nil {
		return nil, err
	}
	if c.dial == nil {
		c.dial = env.Real().Net.Dial
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.mu.Lock()
	defer c.unlock()
	for _, address := range addresses {
		if !slices.ContainsFunc(c.servers, func(s *server) bool { return s.address == address }) {
			c.addServer(address, nil)
		}
	}
	c.running.Go(c.watch)
	return c, nil
}

func (s *settings) check(addresses []string) error {
	if len(addresses) == 0 || slices.Contains(addresses, "") {
		return errors.New("a client needs the addresses of one or more servers")
	}
	if s.maxInFlight < 1 {
		return fmt.Errorf("a client cannot work with %d requests in flight", s.maxInFlight)
	}
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil && s.dial == nil {
			return fmt.Errorf("server address %q is not host:port", address)
		}
	}
	_, err := s.loadKeys()
	return errors.Join(err, s.checkOnBoard())
}

// Close ends every call, as UNKNOWN if it may have run. A callback must not call it.
func (c *Client) Close() error {
	c.mu.Lock()
	c.closed = true
	for _, s := range c.servers {
		if s.link != nil {
			c.evacuate(s.link)
		}
	}
	for c.catchUp(time.Now()) {
	}
	for _, waiting := range c.retries {
		c.dispatch(waiting.call)
	}
	c.retries = nil
	c.unlock()
	c.stop()
	c.running.Wait()
	return nil
}

// unlock releases mu, and then answers the callers whose calls have ended. It
// also dispatches the calls that arrived meanwhile, so no caller waits for mu.
func (c *Client) unlock() {
	var ended []*call
	for locked := true; locked; locked = c.arrivals.Load() != nil && c.mu.TryLock() {
		c.dispatchArrivals()
		if ended == nil {
			ended = c.ended
		} else {
			ended = append(ended, c.ended...)
		}
		c.ended = nil
		c.mu.Unlock()
	}
	for _, k := range ended {
		k.done(k.last)
	}
}

// closedRefusal is final, since waiting will not reopen the client.
func closedRefusal() *tesselv1.Refusal {
	return &tesselv1.Refusal{Code: string(refusal.Unavailable), Reason: "the client is closed"}
}
