package builtin

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

const (
	// A counter forgets all its series when it has this many.
	maxSeries = 1024
	// seriesBytes is how much of a call's body names its series.
	seriesBytes = 8
	// echoBytes is how much of the body comes back.
	echoBytes = 32
	// countBytes is the size of an encoded Count, which the echo follows.
	countBytes = 24
)

// Counter is an action that does nothing but number its calls, so that a benchmark can tell if one ran twice.
type Counter struct {
	mu     sync.Mutex
	series map[[seriesBytes]byte]*Count
}

// Count is a Counter's answer.
type Count struct {
	// Series is random. It is the same for the calls to one counter whose bodies start alike, and Number rises from 1 within it.
	Series, Number uint64
	At             time.Time
}

// Call numbers a call, and returns its encoded Count.
func (c *Counter) Call(body []byte) []byte {
	var name [seriesBytes]byte
	copy(name[:], body)
	series, number := c.next(name)
	echo := body[:min(len(body), echoBytes)]
	answer := make([]byte, 0, countBytes+len(echo))
	for _, field := range [...]uint64{series, number, uint64(time.Now().UnixNano())} {
		answer = binary.BigEndian.AppendUint64(answer, field)
	}
	return append(answer, echo...)
}

func (c *Counter) next(name [seriesBytes]byte) (series, number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.series[name]
	if last == nil {
		if c.series == nil || len(c.series) == maxSeries {
			c.series = map[[seriesBytes]byte]*Count{}
		}
		last = &Count{Series: rand.Uint64()}
		c.series[name] = last
	}
	last.Number++
	return last.Series, last.Number
}

// ReadCount decodes a counter's answer to a call with this body.
func ReadCount(answer, body []byte) (_ Count, valid bool) {
	if len(answer) < countBytes || !bytes.Equal(answer[countBytes:], body[:min(len(body), echoBytes)]) {
		return Count{}, false
	}
	field := func(i int) uint64 { return binary.BigEndian.Uint64(answer[8*i:]) }
	return Count{Series: field(0), Number: field(1), At: time.Unix(0, int64(field(2)))}, true
}

// Do implements kind.Performer.
func (c *Counter) Do(_ context.Context, commitment *tesselv1.Commitment) kind.Result {
	return kind.Result{Ending: kind.Done, Data: c.Call(commitment.Promise.GetData())}
}

// CanCheck is false, since a counter keeps no keys.
func (*Counter) CanCheck() bool { return false }

// Check implements kind.Performer.
func (*Counter) Check(context.Context, *tesselv1.Commitment) kind.Result {
	return kind.Result{Reason: "a counter cannot be asked about a call"}
}
