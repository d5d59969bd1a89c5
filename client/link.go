package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/platform/fifo"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	firstReconnect = 20 * time.Millisecond
	longReconnect  = time.Second
	// urgentReconnect takes its place while calls wait for any link.
	urgentReconnect = 200 * time.Millisecond
)

// link is one connection to a server, with its send stream.
type link struct {
	server *server
	conn   *grpc.ClientConn
	bearer *bearer
	ctx    context.Context
	end    context.CancelCauseFunc
	// heard is set by any byte from the server, so that a large answer on a slow network is not silence.
	heard   atomic.Bool
	inflow  inflow
	outflow outflow
	// ready wakes the writer.
	ready syncx.Bell

	// routes is nil until the server has spoken.
	routes *tesselv1.Routes
	// version is its server's, or 0 until that has spoken.
	version uint32
	// era is the latest that any link has told for the same site. A survivor of an earlier site may still answer.
	era uint64
	// shunned says that its server may have been abandoned.
	shunned bool
	// lively is nil before that, and ends when the server falls silent.
	lively  context.Context
	silence context.CancelFunc
	quiet   int // ticks
	owes    proof

	// uptimeMS is the latest reading of the server's clock, by which it tells how old a batch is.
	uptimeMS uint64
	// awaiting is how many requests of all callers the server last said that it held for settlements.
	awaiting int
	// lastTag counts the attempts that were sent, and sendLimit is as in ReceiptBatch.
	lastTag, sendLimit uint64

	queue   fifo.Queue[*call]
	sent    fifo.Window[call]
	windows windows
	// The server has read up to newestAnswered at least. It last answered at answeredAt, in ticks.
	newestAnswered uint64
	answeredAt     int
	// answerTicks is how long its last answer took.
	answerTicks int
	// passed is newestAnswered as of the last tick.
	passed uint64
	// left is at least the number of calls that its queues list, though they are no longer here.
	left int
	// strays says that it may have calls whose shards its server does not lead.
	strays bool
	// lost says that its calls must leave.
	lost bool
	// withdrawn holds the calls whose attempts here were given up, until the server answers those.
	withdrawn map[uint64]*call
}

func (l *link) usable() bool {
	return l != nil && l.lively != nil && l.lively.Err() == nil && !l.shunned
}

// full reports whether its server has asked for no more requests yet, or enough are on their way.
func (l *link) full() bool { return l.sendLimit != 0 && l.lastTag >= l.sendLimit || l.outflow.full() }

func (l *link) revive() { l.lively, l.silence = context.WithCancel(l.ctx) }

// evacuate has every call leave a link for good.
func (c *Client) evacuate(l *link) {
	l.lost = true
	c.listCalls(l)
	c.rescheduled.Ring()
}

// keepLinked connects to a server again and again, until ctx ends.
func (c *Client) keepLinked(ctx context.Context, s *server) {
	for failures := 0; ; failures++ {
		l := &link{server: s, bearer: c.bearerFor(s.address), ready: syncx.NewBell(), sent: fifo.WindowFrom[call](1), windows: newWindows(), withdrawn: map[uint64]*call{}}
		l.ctx, l.end = context.WithCancelCause(ctx)
		l.end(c.runLink(l))
		refused, _ := apiwire.FromStatus(context.Cause(l.ctx))
		refused = l.bearer.explain(refused)

		c.mu.Lock()
		if l.routes != nil {
			failures = 0
		}
		if s.link, s.tried, s.denied = nil, true, nil; deniesAccess(refused) || errors.Is(context.Cause(l.ctx), errTooOld) {
			s.denied = refused
		}
		if s.given() {
			c.linkErr = fmt.Errorf("%s: %s", s.address, refused.Reason)
		}
		c.linksChanged()
		c.evacuate(l)
		pauses := syncx.Backoff{First: firstReconnect, Last: longReconnect}
		if c.parked.Len() > 0 {
			pauses.Last = urgentReconnect
		}
		c.unlock()

		if l.conn != nil {
			_ = l.conn.Close() // It fails only if closed twice.
		}
		select {
		case <-ctx.Done():
			return
		case <-s.returned:
		case <-time.After(jitter(pauses.After(failures + 1))):
		}
	}
}

// runLink returns when the link breaks.
func (c *Client) runLink(l *link) (err error) {
	if l.conn, err = c.connect(l); err != nil {
		return err
	}
	c.mu.Lock()
	l.server.link = l
	c.unlock()
	stream, err := tesselv1.NewSubjectsClient(l.conn).SendStream(l.ctx)
	if err != nil {
		return err
	}
	c.running.Go(func() { c.write(l, stream) })
	for first := true; ; first = false {
		batch, err := stream.Recv()
		if err == nil && first {
			err = checkVersion(batch)
		}
		if err != nil {
			return err
		}
		if len(batch.Revocations) > 0 {
			if err := c.learnRevocations(batch.Revocations); err != nil {
				return err
			}
		}
		if err := c.receive(l, batch); err != nil {
			return err
		}
	}
}

func (c *Client) connect(l *link) (*grpc.ClientConn, error) {
	options := []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return c.open(ctx, l) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithIdleTimeout(0),
		// A whole batch then takes one system call. Only links that are writing hold a buffer.
		grpc.WithWriteBufferSize(apiwire.BatchBytes),
		grpc.WithStaticStreamWindowSize(apiwire.WindowBytes),
		grpc.WithStaticConnWindowSize(apiwire.WindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(&l.inflow), grpc.MaxCallRecvMsgSize(apiwire.ReplyMessageBytes)),
	}
	if l.bearer != nil {
		options = append(options, grpc.WithPerRPCCredentials(l.bearer))
	}
	return grpc.NewClient("passthrough:///"+l.server.address, options...)
}
