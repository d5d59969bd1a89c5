package loadgen

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/host/builtin"
)

// Action says where the action of each request's commitment runs.
type Action string

// The actions.
const (
	// NoAction makes plain appends.
	NoAction  Action = ""
	InProcess Action = "process"
	ByHTTP    Action = "http"
)

// Target is the name under which servers must know an action.
func (a Action) Target() string { return "bench-" + string(a) }

// order is the body of one action: a run's random id, and a number that is new within the run.
type order [16]byte

func newOrder(run, number uint64) (o order) {
	binary.BigEndian.PutUint64(o[:], run)
	binary.BigEndian.PutUint64(o[8:], number)
	return o
}

func (o order) key() string {
	var room [32]byte
	key := append(strconv.AppendUint(room[:0], binary.BigEndian.Uint64(o[:]), 36), '-')
	return string(strconv.AppendUint(key, binary.BigEndian.Uint64(o[8:]), 36))
}

// calls checks that each action ran once. Every action is a builtin.Counter, so one that
// ran twice has taken a number that no settlement shows.
type calls struct {
	mu     sync.Mutex
	series map[uint64]*series
	sent   uint64
	// unknown counts the commitments whose settlements never came. Each may have taken a number.
	unknown uint64
}

type series struct {
	seen           bitset
	count, highest uint64
}

func (c *calls) nextNumber() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent++
	return c.sent
}

// close checks what an action answered, and returns when it started.
func (c *calls) close(body order, answer Answer) (started time.Time, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if answer.Err != nil || answer.InDoubt {
		c.unknown++
		return time.Time{}, nil
	}
	count, valid := builtin.ReadCount(answer.Result, body[:])
	if !valid {
		return time.Time{}, errors.New("was told another answer than its action's")
	}
	if count.Number == 0 || count.Number > 2*c.sent {
		return time.Time{}, fmt.Errorf("its action was call %d, of only %d commitments", count.Number, c.sent)
	}
	s := c.series[count.Series]
	if s == nil {
		if s = new(series); c.series == nil {
			c.series = map[uint64]*series{}
		}
		c.series[count.Series] = s
	}
	if !s.seen.add(count.Number) {
		return time.Time{}, fmt.Errorf("call %d settled two commitments", count.Number)
	}
	s.count, s.highest = s.count+1, max(s.highest, count.Number)
	return count.At, nil
}

// audit needs every answer to be in.
func (c *calls) audit() error {
	var unseen uint64
	for _, s := range c.series {
		unseen += s.highest - s.count
	}
	if unseen > c.unknown {
		return fmt.Errorf("%d calls were made beyond one for each commitment", unseen-c.unknown)
	}
	return nil
}
