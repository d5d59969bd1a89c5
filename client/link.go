package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/apiwire"
	"github.com/tessel-freight/tessel/internal/wait"
)

const (
	firstReconnect = 20 * time.Millisecond
	longReconnect  = time.Second

	// A link with busyLink requests unanswered leaves sendGap between batches. Its server
	// is letting work gather anyway, and each batch costs that server several wake-ups.
	busyLink = 16
	sendGap  = 250 * time.Microsecond
)

// link is one connection to a server, with its send stream.
type link struct {
	server *server
	conn   *grpc.ClientConn
	ctx    context.Context
	end    context.CancelCauseFunc
	// heard is set by any byte from the server, so that a large answer on a slow network is not silence.
	heard atomic.Bool
	// ready wakes the writer.
	ready chan struct{}

	// routes is nil until the server has spoken.
	routes *tesselv1.Routes
	// lively is nil before that, and ends when the server falls silent.
	lively  context.Context
	silence context.CancelFunc
	quiet   int // ticks

	queue []*call
	sent  map[uint64]*call
	// withdrawn holds the calls whose attempts here were given up, until the server answers those.
	withdrawn map[uint64]*call
	lastTag   uint64
}

func (l *link) usable() bool { return l != nil && l.lively != nil && l.lively.Err() == nil }

func (l *link) revive() { l.lively, l.silence = context.WithCancel(l.ctx) }

// keepLinked connects to a server again and again, until ctx ends.
func (c *Client) keepLinked(ctx context.Context, s *server) {
	for failures := 0; ; failures++ {
		l := &link{server: s, ready: make(chan struct{}, 1), sent: map[uint64]*call{}, withdrawn: map[uint64]*call{}}
		l.ctx, l.end = context.WithCancelCause(ctx)
		l.end(c.runLink(l))

		c.mu.Lock()
		if l.routes != nil {
			failures = 0
		}
		refused, _ := apiwire.FromStatus(context.Cause(l.ctx))
		if s.link, s.tried, s.denied = nil, true, nil; deniesAccess(refused) {
			s.denied = refused
		}
		if s.given() {
			c.linkErr = fmt.Errorf("%s: %s", s.address, refused.Reason)
		}
		c.linksChanged()
		c.evacuate(l)
		c.unlock()

		if l.conn != nil {
			_ = l.conn.Close() // It fails only if closed twice.
		}
		if !wait.Sleep(ctx, jitter(doubling(firstReconnect, failures, longReconnect))) {
			return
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
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := c.receive(l, batch); err != nil {
			return err
		}
	}
}

func (c *Client) connect(l *link) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+l.server.address,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return c.open(ctx, l) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(apiwire.WindowBytes),
		grpc.WithStaticConnWindowSize(apiwire.WindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(apiwire.Codec{}), grpc.MaxCallRecvMsgSize(apiwire.ReplyMessageBytes)),
	)
}

// write sends whatever has gathered since it last sent. An idle link adds no wait.
func (c *Client) write(l *link, stream tesselv1.Subjects_SendStreamClient) {
	for {
		select {
		case <-l.ready:
		case <-l.ctx.Done():
			return
		}
		batch, pause := c.nextBatch(l)
		// If sending fails, the reader learns why.
		if len(batch.Requests) > 0 && stream.Send(batch) != nil {
			return
		}
		if pause {
			time.Sleep(sendGap)
		}
	}
}

func (c *Client) nextBatch(l *link) (_ *tesselv1.SendBatch, pause bool) {
	c.mu.Lock()
	defer c.unlock()
	most := min(len(l.queue), apiwire.BatchItems)
	batch := &tesselv1.SendBatch{Requests: make([]*tesselv1.SendRequest, 0, most), Tags: make([]uint64, 0, most)}
	taken := 0
	for size := 0; taken < most && size < apiwire.BatchBytes; taken++ {
		size += l.queue[taken].size
	}
	// A server is quicker if the requests for one shard, and for one subject, come together.
	slices.SortStableFunc(l.queue[:taken], func(a, b *call) int { return cmp.Compare(a.to.hash, b.to.hash) })
	for _, k := range l.queue[:taken] {
		if k.over {
			continue
		}
		l.lastTag++
		k.attempts++
		k.tag, l.sent[l.lastTag] = l.lastTag, k
		batch.Requests, batch.Tags = append(batch.Requests, k.req), append(batch.Tags, k.tag)
	}
	if l.queue = slices.Delete(l.queue, 0, taken); len(l.queue) > 0 {
		signal(l.ready)
	}
	return batch, len(l.queue) == 0 && len(l.sent)-len(batch.Tags) >= busyLink
}

func (c *Client) receive(l *link, batch *tesselv1.ReceiptBatch) error {
	if len(batch.Receipts) != len(batch.Tags) || slices.ContainsFunc(batch.Receipts, malformed) {
		return errors.New("the server sent a malformed batch of receipts")
	}
	c.mu.Lock()
	defer c.unlock()
	if batch.Routes != nil {
		if err := c.takeRoutes(l, batch.Routes); err != nil {
			return err
		}
	}
	c.ended = slices.Grow(c.ended, len(batch.Tags))
	for i, tag := range batch.Tags {
		if k := l.sent[tag]; k != nil {
			c.answered(k, batch.Receipts[i])
		} else if k := l.withdrawn[tag]; k != nil {
			delete(l.withdrawn, tag)
			c.answeredLate(k, l.server, batch.Receipts[i])
		}
	}
	return nil
}

func malformed(receipt *tesselv1.Receipt) bool {
	failed := receipt.Status == tesselv1.Status_REFUSED || receipt.Status == tesselv1.Status_UNKNOWN
	return receipt.Status == tesselv1.Status_STATUS_UNSPECIFIED || failed != (receipt.Refusal != nil)
}
