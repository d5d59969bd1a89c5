package gateway

import "time"

// A slow caller makes a server hold memory: a request that has partly arrived, or
// an answer that is not yet read. Past maxHeldBytes in all, the connection that has
// held most for longest is closed. Refusing newcomers instead would let the slow shut out the rest.

const (
	// smallAnswer is no more than a call costs anyway.
	smallAnswer = 4 << 10
	// freshAge is added to each age, so that among equally quick connections the largest goes.
	freshAge = 10 * time.Millisecond
)

// hold changes how many bytes a connection holds.
func (c *conn) hold(change int) {
	if change == 0 {
		return
	}
	s := c.owner
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.open[c]; !open {
		return
	}
	if c.held == 0 || change < 0 {
		c.movedAt = time.Now()
	}
	c.held, s.held = c.held+change, s.held+change
	for s.held > maxHeldBytes {
		worst := s.worstHolder()
		s.log.Debug("closed a slow connection to free memory", "from", worst.raw.RemoteAddr(), "bytes", worst.held)
		s.forget(worst)
		_ = worst.raw.Close()
	}
}

func (s *splitter) release(c *conn) { c.held, s.held = 0, s.held-c.held }

func (s *splitter) worstHolder() (worst *conn) {
	now, highest := time.Now(), -1.0
	for c := range s.open {
		if c.held == 0 {
			continue
		}
		if score := float64(c.held) * float64(now.Sub(c.movedAt)+freshAge); score > highest {
			worst, highest = c, score
		}
	}
	return worst
}

// queue counts an answer that is about to be handed to gRPC, which keeps any number of them.
func (c *conn) queue(answer any) {
	if sized, ok := answer.(interface{ SizeVT() int }); ok {
		if size := sized.SizeVT(); size > smallAnswer {
			c.hold(size)
			c.unwritten.Add(int64(size))
		}
	}
}

// Write takes whatever is written off the queued answers, since it cannot tell whose the bytes are.
func (c *conn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if owed := min(c.unwritten.Load(), int64(n)); owed > 0 {
		c.unwritten.Add(-owed)
		c.hold(-int(owed))
	}
	return n, err
}
