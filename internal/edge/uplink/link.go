package uplink

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// link is one connection to one server.
type link struct {
	client  *Client
	address string
	ctx     context.Context
	end     context.CancelCauseFunc
	// heard is set by any byte from the server, so that a large answer on a slow network is not silence.
	heard atomic.Bool

	// The rest is guarded by client.mu.
	// wire is set before the link is lively.
	wire *Wire
	// server is its name, once it has said.
	server string
	// version is what the link speaks, from the server's first word on.
	version uint32
	// history is the last that its server has told.
	history *pb.SiteHistory
	// lively says that the server has spoken and has not fallen silent since.
	lively, everLively bool
	// introduced says that the server has been told the tractor's code.
	introduced bool
	// owed says that nothing has come since owedBytes were sent.
	owed             bool
	owedBytes        int
	quiet, sinceBeat int // ticks
	// uptimeMS is the latest reading of the server's clock, by which it tells how old a request is.
	uptimeMS uint64
}

func (l *link) inUse() bool { return l.client.session != nil && l.client.session.link == l }

func (l *link) send(up *pb.Up) {
	l.owed = true
	l.owedBytes += len(up.Body)
	l.wire.Send(up)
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
		up.Link.Attachment, up.Link.Version = s.attachment, version.Current
		if uptime := l.client.cfg.Uptime; uptime != nil {
			up.AskedMs = uint64(uptime().Milliseconds())
		}
		if !l.introduced {
			up.Link.Code, l.introduced = l.client.cfg.Code, true
		}
		l.client.leader = ""
	}
	l.sinceBeat = 0
}

func (l *link) tick() {
	// A live server speaks after each piece at the latest, however much more has been sent.
	every, waiting, sending := SpareHeartbeat, l.owed, min(l.owedBytes, pieceBytes)
	if s := l.client.session; l.inUse() {
		every, waiting = Heartbeat, waiting || len(s.calls) > 0
		if s.lastLarge != 0 {
			// The next piece has still to cross.
			sending = pieceBytes
		}
	}
	if l.quiet++; l.heard.Swap(false) || !waiting {
		l.quiet = 0
	}
	switch patience := l.client.patience + l.client.slack() + sending/bytesPerTick; {
	case l.quiet >= patience+hangUpTicks:
		l.end(errors.New("the server is silent"))
	case l.quiet >= patience:
		if l.inUse() && len(l.client.session.calls) > 0 {
			l.client.stall()
		}
		l.lively = false
	}
	if l.sinceBeat++; l.lively && time.Duration(l.sinceBeat+1)*tick > every {
		l.heartbeat()
	}
}

// run returns why the link ended.
func (l *link) run() error {
	wire, err := l.dial()
	if err != nil {
		return err
	}
	defer wire.close()
	defer context.AfterFunc(l.ctx, wire.Interrupt)()
	l.client.mu.Lock()
	l.wire = wire
	l.send(new(pb.Up))
	l.client.mu.Unlock()
	for log := l.client.cfg.Log; ; {
		down := new(pb.Down)
		if err := wire.Receive(down); err != nil {
			if errors.Is(err, errFrame) {
				log.Error("what answers this tractor is not the API port of a server", "address", l.address)
			}
			return err
		}
		if refused := down.Refusal; refused != nil {
			if !refused.Retryable() {
				log.Error("a server refuses this tractor", "server", l.address, "reason", refused)
			}
			return refused
		}
		if err := l.checkHistory(down); err != nil {
			log.Warn("this tractor refuses a server", "server", l.address, "reason", err)
			return err
		}
		l.receive(down)
	}
}

func (l *link) dial() (*Wire, error) {
	if err := context.Cause(l.ctx); err != nil {
		return nil, err
	}
	cfg := &l.client.cfg
	raw, err := cfg.Net.Dial(l.ctx, l.address)
	if err != nil {
		return nil, err
	}
	conn, err := cfg.Keys.Greet(l.ctx, env.HeardConn{Conn: raw, Heard: &l.heard})
	if err != nil {
		if errors.Is(err, pki.ErrRejected) {
			cfg.Log.Error("this tractor refuses a server", "server", l.address, "reason", err)
		}
		return nil, err
	}
	return dialled(conn), nil
}

func (l *link) receive(down *pb.Down) {
	c := l.client
	c.cfg.Keys.Learn(down.Revocations)
	if down.Time != nil {
		c.cfg.HeardTime(down.Time)
	}
	c.mu.Lock()
	if !l.lively && l.everLively {
		c.patience = min(maxPatience, c.patience+1)
	}
	l.lively, l.everLively, l.owed, l.owedBytes, l.quiet = true, true, false, 0, 0
	l.uptimeMS, l.version = max(l.uptimeMS, down.UptimeMs), max(l.version, down.Version)
	if down.Server != "" {
		l.server = down.Server
		c.noteRoom(l.address, down.Room)
	}
	if s := c.session; s != nil && s.link != l && s.link.lively && slices.Contains(down.Suspects, s.link.server) {
		s.link.lively = false
		s.link.send(new(pb.Up)) // Its answer ends a false alarm.
	}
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
	if q := down.Question; q != nil {
		has := c.cfg.Has(&tesselv1.GetOutcomeRequest{RequestId: q.RequestId, Sequence: q.Sequence})
		c.mu.Lock()
		l.send(&pb.Up{Answered: &pb.RequestQuestion{Number: q.Number, Has: has}})
		c.mu.Unlock()
	}
}
