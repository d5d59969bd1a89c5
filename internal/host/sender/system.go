package sender

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Settings get copied, so a name in them does not show who is at an address. A system with an id states it in each answer,
// and nothing is sent to an address that has not just done so. A busy one is never asked, since its answers keep saying it.

const (
	systemHeader = "Tessel-System"
	statedFor    = time.Second
	// mostStatements bounds the table, since a performer may have a URL for each call.
	mostStatements = 1024
)

// statement is when an address last stated the id that is expected of it. It is nil if its last exchange did not.
type statement struct{ atomic.Pointer[time.Time] }

// statements outlast endpoints, of which a performer makes one for each call. They are keyed by scheme and head.
var statements struct {
	sync.Mutex
	of map[string]*statement
}

// expect has each request name a system, unless that is "".
func (e *Endpoint) expect(system, scheme string) {
	if system == "" {
		return
	}
	e.system, e.head = system, append(appendEscaped(append(e.head, systemHeader+": "...), system), "\r\n"...)
	key := scheme + string(e.head)
	statements.Lock()
	defer statements.Unlock()
	if statements.of == nil || len(statements.of) == mostStatements {
		statements.of = map[string]*statement{}
	}
	if statements.of[key] == nil {
		statements.of[key] = new(statement)
	}
	e.stated = statements.of[key]
}

// Stranger is nil unless an answer lacks the id of the system that the endpoint expects.
func (e *Endpoint) Stranger(answer Reply) error {
	switch stated := answer.system; {
	case e.system == "" || stated == e.system:
		return nil
	case stated == "":
		return fmt.Errorf("%s came without the header %s: %s", answer, systemHeader, e.system)
	default:
		return fmt.Errorf("%s came from the system %.64q, and not from %q", answer, stated, e.system)
	}
}

// noteAnswer takes the zero Reply for none.
func (e *Endpoint) noteAnswer(answer Reply) {
	switch {
	case e.system == "":
	case answer.system == e.system:
		e.stated.Store(new(time.Now()))
	default:
		e.stated.Store(nil)
	}
}

// confirmSystem asks by OPTIONS, which has no effect.
func (e *Endpoint) confirmSystem(ctx context.Context) error {
	if e.system == "" {
		return nil
	}
	if at := e.stated.Load(); at != nil && time.Since(*at) < statedFor {
		return nil
	}
	deadline := time.Now().Add(e.timeout)
	c, err := e.take(ctx, deadline)
	if err != nil {
		return err
	}
	defer c.abort()
	if err := c.SetDeadline(deadline); err != nil || !c.endWith(ctx) {
		return cmp.Or(err, ctx.Err())
	}
	c.request = fmt.Appendf(c.request[:0], "%s%s\r\n", http.MethodOptions, bytes.TrimPrefix(e.head, []byte(http.MethodPost)))
	c.begin(nil)
	answer, _, err := c.finish(false)
	if e.noteAnswer(answer); err == nil {
		err = e.Stranger(answer)
	}
	if err != nil {
		return fmt.Errorf("asking by OPTIONS which system it is: %w", err)
	}
	return nil
}
