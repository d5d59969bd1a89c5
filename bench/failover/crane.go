package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// crane is the outside system. It has no check and drops no repeats, so a second call would show.
type crane struct {
	*http.Server
	url string
	// takes is how long it works on a call before it answers.
	takes time.Duration

	mu      sync.Mutex
	actions map[string]*action
}

// action is what is known of one commitment, from either end.
type action struct {
	subject      string
	due, started time.Time
	calls        int
}

func startCrane(address string, takes time.Duration) (*crane, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	c := &crane{url: "http://" + listener.Addr().String(), takes: takes, actions: map[string]*action{}}
	c.Server = &http.Server{Handler: c, ReadHeaderTimeout: patience}
	go func() { _ = c.Serve(listener) }() // It ends with Close.
	return c, nil
}

func (c *crane) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	now := time.Now()
	id, _ := url.PathUnescape(r.Header.Get("Tessel-Commitment"))
	c.note(id, func(a *action) { a.started, a.calls = now, a.calls+1 })
	syncx.Sleep(r.Context(), c.takes)
}

// expect notes the commitments of a request that was saved.
func (c *crane) expect(subject string, ids []string, due time.Time) {
	for _, id := range ids {
		c.note(id, func(a *action) { a.subject, a.due = subject, due })
	}
}

func (c *crane) note(id string, change func(*action)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.actions[id] == nil {
		c.actions[id] = new(action)
	}
	change(c.actions[id])
}

func (c *crane) snapshot() map[string]action {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := make(map[string]action, len(c.actions))
	for id, a := range c.actions {
		all[id] = *a
	}
	return all
}

const (
	// settleTime is how long the last actions have to start.
	settleTime = 2 * time.Second
	// An action that started within promptly of its request cannot be the latest after a fault, so it is not looked up.
	promptly = 30 * time.Millisecond
)

// audit checks that each commitment ran once, or never ran and is in doubt. It returns how long each waited to start, but
// for those that a failed host had been given to start. They were in doubt until that host answered for them, if it ever did.
func (c *crane) audit(ctx context.Context, api tesselv1.SubjectsClient, faults []fault) (waits *timeline, doubts int, failed error) {
	syncx.Sleep(ctx, settleTime)
	waits = new(timeline)
	var problems []error
	all := c.snapshot()
	// In each fault, only the latest that was never in doubt matters. So the lookups go from the latest down.
	var late []string
	for id, a := range all {
		switch {
		case a.calls > 1 || a.subject == "":
			problems = append(problems, fmt.Errorf("commitment %s of %q was called %d times", id, a.subject, a.calls))
		case a.calls == 1 && (a.started.Sub(a.due) < promptly || during(faults, a.due) < 0):
			waits.add("", a.due, a.started)
		default:
			late = append(late, id)
		}
	}
	slices.SortFunc(late, func(x, y string) int { return int(all[y].started.Sub(all[y].due) - all[x].started.Sub(all[x].due)) })
	found := map[int]bool{}
	for _, id := range late {
		a := all[id]
		fault := during(faults, a.due)
		if a.calls == 1 && found[fault] {
			continue
		}
		known, err := api.GetCommitment(ctx, &tesselv1.GetCommitmentRequest{Subject: a.subject, Id: id})
		switch {
		case err != nil:
			return waits, doubts, err
		case a.calls == 1 && known.Doubt == "":
			waits.add("", a.due, a.started)
			found[fault] = true
		case a.calls == 0 && known.State == tesselv1.CommitmentState_IN_DOUBT:
			doubts++
		case a.calls == 0:
			problems = append(problems, fmt.Errorf("commitment %s of %s never ran, and is %s", id, a.subject, known.State))
		}
	}
	if len(problems) > 0 {
		failed = fmt.Errorf("%d commitments were not kept, among them: %w", len(problems), errors.Join(problems[:min(len(problems), 3)]...))
	}
	return waits, doubts, failed
}
