package uplink

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/internal/apiwire"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/trust"
	"github.com/tessel-freight/tessel/internal/wait"
)

// bufferBytes is small, since most messages are.
const bufferBytes = 4 << 10

// link is one connection to one server, with its stream.
type link struct {
	client  *Client
	address string
	ctx     context.Context
	end     context.CancelCauseFunc
	ready   wait.Bell
	// heard is set by any byte from the server, so that a large answer on a slow network is not silence.
	heard atomic.Bool

	// The rest is guarded by client.mu.
	unsent []*pb.Up
	// lively says that the server has spoken and has not fallen silent since.
	lively, everLively bool
	// owed says that nothing has come since owedBytes were sent.
	owed             bool
	owedBytes        int
	quiet, sinceBeat int // ticks
}

func (l *link) inUse() bool { return l.client.session != nil && l.client.session.link == l }

func (l *link) send(up *pb.Up) {
	l.unsent, l.owed = append(l.unsent, up), true
	l.owedBytes += len(up.Body)
	l.ready.Ring()
}

func (l *link) heartbeat() {
	up := new(pb.Up)
	l.stamp(up)
	l.send(up)
}

// stamp makes a message count as a heartbeat.
func (l *link) stamp(up *pb.Up) {
	if s := l.client.session; l.inUse() {
		up.Link, up.WantsCredit = l.client.cfg.Standing(), s.wantsCredit
		up.Link.Attachment = s.attachment
		l.client.leader = ""
	}
	l.sinceBeat = 0
}

func (l *link) tick() {
	every, waiting := SpareHeartbeat, l.owed
	if l.inUse() {
		every, waiting = Heartbeat, waiting || len(l.client.session.calls) > 0
	}
	if l.quiet++; l.heard.Swap(false) || !waiting {
		l.quiet = 0
	}
	switch patience := l.client.patience + l.owedBytes/bytesPerTick; {
	case l.quiet >= patience+hangUpTicks:
		l.end(errors.New("the server is silent"))
	case l.quiet >= patience:
		l.lively = false
	}
	if l.sinceBeat++; l.lively && time.Duration(l.sinceBeat+1)*tick > every {
		l.heartbeat()
	}
}

// run returns why the link ended.
func (l *link) run() error {
	conn, err := grpc.NewClient("passthrough:///"+l.address,
		grpc.WithContextDialer(l.dial), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(apiwire.Codec{}), grpc.MaxCallRecvMsgSize(apiwire.ReplyMessageBytes)),
		grpc.WithStaticStreamWindowSize(apiwire.WindowBytes), grpc.WithStaticConnWindowSize(apiwire.WindowBytes),
		grpc.WithReadBufferSize(bufferBytes), grpc.WithDisableRetry(), grpc.WithNoProxy(),
	)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := pb.NewUplinkClient(conn).Link(l.ctx)
	if err != nil {
		return err
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { l.write(stream) })
	for {
		down, err := stream.Recv()
		if err != nil {
			l.end(err)
			if refused, answered := apiwire.FromStatus(err); !refused.Retryable() && (!answered || !refusal.Is(refused, refusal.Internal)) {
				l.client.cfg.Log.Error("a server refuses this tractor", "server", l.address, "reason", refused)
			}
			return err
		}
		l.receive(down)
	}
}

func (l *link) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := l.client.cfg.Net.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if conn, err = l.client.cfg.Keys.Greet(ctx, heardConn{conn, &l.heard}); errors.Is(err, trust.ErrRejected) {
		l.client.cfg.Log.Error("this tractor refuses a server", "server", l.address, "reason", err)
	}
	return conn, err
}

type heardConn struct {
	net.Conn
	heard *atomic.Bool
}

func (c heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.heard.Store(true)
	}
	return n, err
}

// write leaves it to the reader to learn why a stream failed.
func (l *link) write(stream pb.Uplink_LinkClient) {
	var batch []*pb.Up
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-l.ready:
		}
		l.client.mu.Lock()
		batch, l.unsent = l.unsent, batch[:0]
		l.client.mu.Unlock()
		for _, up := range batch {
			if stream.Send(up) != nil {
				return
			}
		}
		clear(batch)
	}
}

func (l *link) receive(down *pb.Down) {
	c := l.client
	c.mu.Lock()
	if !l.lively && l.everLively {
		c.patience = min(maxPatience, c.patience+1)
	}
	l.lively, l.everLively, l.owed, l.owedBytes, l.quiet = true, true, false, 0, 0
	c.choose()
	var done func(*pb.Down)
	if l.inUse() {
		if done = c.session.receive(down); down.Leader != "" {
			c.leader = down.Leader
		}
	}
	c.follow()
	c.mu.Unlock()
	if done != nil {
		done(down)
	}
	if down.Wake {
		c.cfg.Woken()
	}
	if down.Credit > 0 {
		c.cfg.Credited()
	}
}
