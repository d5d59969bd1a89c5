package uplink

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// Silence is counted in ticks, so that time for which the tractor itself was frozen does not count.
	tick = 150 * time.Millisecond
	// A link that owes an answer is silent after this many ticks. Each false
	// alarm adds to that, for a while, so that a slow network still works.
	minPatience = 3
	maxPatience = 20
	calmTicks   = int(5 * time.Second / tick)
	// bytesPerTick is the slowest sending that does not look like silence.
	bytesPerTick = 8 << 10
	// rideTicks after a heartbeat, the next rides on any call, which saves a message each way.
	rideTicks = 4
	// hangUpTicks later, a silent link is dialled anew, since TCP may take minutes to notice that the network is back.
	hangUpTicks = 10

	// A stall is a link that falls silent with a call open. A lost network causes two, one for each link. More mean that a packet may
	// take longer than the patience, so the third adds firstSlack ticks to that, and each later one doubles them, up to a server's own wait.
	outageStalls = 2
	firstSlack   = 25
	maxStalls    = outageStalls + 3

	firstRedial = 50 * time.Millisecond
	longRedial  = 2 * time.Second
	// steadyAfter is how long a link must last to reset the back-off.
	steadyAfter = 5 * time.Second
)

// Config describes a tractor to its links.
type Config struct {
	// Servers are the API addresses of the site's servers.
	Servers []string
	Net     env.Network
	// Keys is nil without TLS.
	Keys *pki.Keys
	Log  *slog.Logger
	Code *tesselv1.Code
	// Standing says how the tractor stands. Woken and Credited pass on a server's news. None may block.
	Standing        func() *pb.TractorLink
	Woken, Credited func()
	// Has says whether the tractor may have a request of which its shard does not know. It must not block.
	Has func(*tesselv1.GetOutcomeRequest) bool
	// With Uptime, each heartbeat asks for the site's time, and HeardTime gets the answer. It must not block.
	Uptime    func() time.Duration
	HeardTime func(*pb.TimeWord)
}

// Client keeps links to two servers, and uses one of them at a time.
type Client struct {
	cfg     Config
	tasks   *syncx.Group
	changed syncx.Signal

	mu          sync.Mutex
	links       []*link
	nextServer  int
	session     *Session
	attachments uint64
	lastTag     uint64
	patience    int
	ticks       int
	// stalls counts those since a session was last calm. promptTicks is for how long the present one has been.
	stalls, promptTicks int
	// gapTicks counts the ticks since the last session ended, or since the start.
	gapTicks int
	// history has the latest abandonment that any server has told of.
	history *pb.SiteHistory
	// leader is where the server in use says that the tractor would be better off. No link is given up for it before the tick seekAt.
	leader string
	seekAt int
	// rooms has those that servers have named, by address. The spare link is not given up for another room before the tick spreadAt.
	rooms    map[string]string
	spreadAt int
	// silent says that no link is wanted.
	silent bool
}

// Start begins to dial.
func Start(cfg Config) *Client {
	c := &Client{cfg: cfg, tasks: syncx.NewGroup(), nextServer: rand.IntN(len(cfg.Servers)), patience: minPatience, rooms: map[string]string{}}
	for range min(2, len(cfg.Servers)) {
		c.tasks.Go(c.keepLinked)
	}
	c.tasks.Go(c.watch)
	return c
}

// Close ends the links and their session.
func (c *Client) Close() { c.tasks.Stop() }

// Current returns nil while the tractor has no link.
func (c *Client) Current() *Session {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session
}

// Await returns the session once there is one, or nil if ctx ends first.
func (c *Client) Await(ctx context.Context) *Session {
	for ctx.Err() == nil {
		changed := c.changed.Next()
		if s := c.Current(); s != nil {
			return s
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// SetSilent ends the links and dials no more, until it is called with false.
func (c *Client) SetSilent(silent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.silent = silent; silent {
		for _, l := range c.links {
			l.end(errSilent)
		}
	}
}

var errSilent = errors.New("the tractor keeps silent")

func (c *Client) keepLinked(ctx context.Context) {
	pause := firstRedial
	for {
		l, began := c.addLink(ctx), time.Now()
		l.end(l.run())
		c.dropLink(l)
		if time.Since(began) > steadyAfter {
			pause = firstRedial
		}
		if !syncx.Sleep(ctx, rand.N(pause)) {
			return
		}
		pause = min(2*pause, longRedial)
	}
}

// addLink takes the next server that the other link does not have.
func (c *Client) addLink(ctx context.Context) *link {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := &link{client: c, owed: true}
	l.ctx, l.end = context.WithCancelCause(ctx)
	if c.silent {
		l.end(errSilent)
	}
	for range 2 {
		l.address = c.cfg.Servers[c.nextServer]
		c.nextServer = (c.nextServer + 1) % len(c.cfg.Servers)
		if c.linkTo(l.address) == nil {
			break
		}
	}
	c.links = append(c.links, l)
	return l
}

func (c *Client) dropLink(l *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
	l.lively = false
	c.choose()
}

// choose keeps the session on a lively link, if there is one.
func (c *Client) choose() {
	if c.session != nil && c.session.link.lively {
		return
	}
	if c.session != nil {
		c.session.end()
		c.session = nil
	}
	if i := slices.IndexFunc(c.links, func(l *link) bool { return l.lively && l.ctx.Err() == nil }); i >= 0 {
		c.attachments++
		c.session, c.gapTicks = newSession(c.links[i], c.attachments), 0
		c.links[i].heartbeat()
		c.changed.Fire()
	}
}

func (c *Client) watch(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		c.mu.Lock()
		if c.ticks++; c.ticks%calmTicks == 0 {
			c.patience = max(minPatience, c.patience-1)
		}
		for _, l := range c.links {
			l.tick()
		}
		c.choose()
		c.spread()
		c.countGap()
		c.forgetStalls()
		c.mu.Unlock()
	}
}

// stall notes one. If it may be the network that is slow, the links start anew, or what earlier sessions left in them would go first.
func (c *Client) stall() {
	if c.stalls, c.promptTicks = min(maxStalls, c.stalls+1), 0; c.stalls > outageStalls {
		for _, l := range c.links {
			l.end(errors.New("the network is too slow for what the link has yet to send"))
		}
	}
}

// slack is how many ticks longer a link may be quiet, since quicker ones got nothing across.
func (c *Client) slack() int {
	if c.stalls <= outageStalls {
		return 0
	}
	return firstSlack << (c.stalls - outageStalls - 1)
}

// forgetStalls takes the slack away once a session has had no need of it for a while.
func (c *Client) forgetStalls() {
	if c.promptTicks++; c.session == nil || c.session.link.quiet >= minPatience {
		c.promptTicks = 0
	}
	if c.promptTicks >= calmTicks {
		c.stalls = 0
	}
}
