package fault

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// pipeCapacity stands for the socket buffers of both ends.
const pipeCapacity = 4 << 20

// segment is one write in flight. One with no data is the writer's close.
type segment struct {
	data []byte
	due  time.Time
}

// pipe is one direction of a connection, in memory.
type pipe struct {
	cuts    *Cuts
	path    path
	latency func() time.Duration // called under mu; may be nil

	mu            sync.Mutex
	changed       signal
	segments      []segment
	size          int
	packets       env.Packets
	writing       bool // a Write is part-way through
	writerClosed  bool
	resetAt       time.Time // once the reader has closed, when the writer can know
	readDeadline  time.Time
	writeDeadline time.Time
}

func (p *pipe) arrival() time.Time {
	delay, repeats := p.cuts.flawsOf(p.path).draw()
	delay += p.cuts.delay(p.path)
	p.packets.Sent, p.packets.Repeated = p.packets.Sent+1+repeats, p.packets.Repeated+repeats
	if p.latency != nil {
		delay += p.latency()
	}
	return time.Now().Add(delay)
}

func (p *pipe) Read(into []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		healed := p.cuts.blocked(p.path)
		var due time.Time
		if healed == nil && len(p.segments) > 0 {
			due = p.segments[0].due
		}
		switch {
		case !p.resetAt.IsZero():
			return 0, net.ErrClosed
		case passed(p.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case passed(due) && p.segments[0].data == nil:
			return 0, io.EOF
		case passed(due):
			return p.take(into), nil
		}
		p.changed.await(&p.mu, healed, p.readDeadline, due)
	}
}

// take moves out the data that has arrived.
func (p *pipe) take(into []byte) (n int) {
	for n < len(into) && len(p.segments) > 0 && p.segments[0].data != nil && passed(p.segments[0].due) {
		head := &p.segments[0]
		copied := copy(into[n:], head.data)
		n += copied
		if head.data = head.data[copied:]; len(head.data) == 0 {
			*head = segment{}
			p.segments = p.segments[1:]
		}
	}
	p.size -= n
	p.changed.fire()
	return n
}

func (p *pipe) Write(data []byte) (n int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.writing {
		p.changed.await(&p.mu, nil)
	}
	p.writing = true
	defer func() {
		p.writing = false
		p.changed.fire()
	}()
	for {
		healed := p.cuts.blocked(p.path.reverse())
		var reset time.Time
		if healed == nil {
			reset = p.resetAt
		}
		switch {
		case p.writerClosed:
			return n, net.ErrClosed
		case passed(p.writeDeadline):
			return n, os.ErrDeadlineExceeded
		case passed(reset):
			return n, syscall.ECONNRESET
		}
		if part := min(len(data)-n, pipeCapacity-p.size); part > 0 {
			p.segments = append(p.segments, segment{bytes.Clone(data[n : n+part]), p.arrival()})
			p.size += part
			n += part
			p.changed.fire()
		}
		if n == len(data) {
			return n, nil
		}
		p.changed.await(&p.mu, healed, p.writeDeadline, reset)
	}
}

func (p *pipe) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit()
	p.changed.fire()
}

// closeWriter ends the data after what is in flight or, if lose is set, in place of it.
func (p *pipe) closeWriter(lose bool) {
	p.change(func() {
		if lose {
			p.segments, p.size = nil, 0
		}
		p.writerClosed = true
		p.segments = append(p.segments, segment{due: p.arrival()})
	})
}

// breakOff loses the data that has not been read, and has the reader see the end now.
func (p *pipe) breakOff() {
	p.change(func() { p.segments, p.size = []segment{{due: time.Now()}}, 0 })
}

func (p *pipe) closeReader() { p.change(func() { p.resetAt = p.arrival() }) }

func (p *pipe) setReadDeadline(t time.Time)  { p.change(func() { p.readDeadline = t }) }
func (p *pipe) setWriteDeadline(t time.Time) { p.change(func() { p.writeDeadline = t }) }
