package host_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

const (
	box   = "s/k/box"
	other = "s/k/other"
)

// script is a command that says what its handler should do.
type script struct {
	// Note is the text of an event. "poison" cannot be applied.
	Note     string              `json:",omitempty"`
	Pad      int                 `json:",omitempty"`
	Refuse   string              `json:",omitempty"`
	Panic    bool                `json:",omitempty"`
	Exit     bool                `json:",omitempty"`
	Sleep    time.Duration       `json:",omitempty"`
	Opens    []*tesselv1.Promise `json:",omitempty"`
	Cancels  []string            `json:",omitempty"`
	Messages []*tesselv1.Message `json:",omitempty"`
	Timers   []*tesselv1.Timer   `json:",omitempty"`
	Retire   bool                `json:",omitempty"`
	// RetireUnder retires only a subject that has fewer events.
	RetireUnder int `json:",omitempty"`
	// Bulk only takes room.
	Bulk string `json:",omitempty"`
	// Again has an outcome owe the same once more, and a message go back to its sender.
	Again bool `json:",omitempty"`
	// Chain has each of Opens follow the last.
	Chain bool `json:",omitempty"`
	// OverdueTakes is for a promise's script.
	OverdueTakes time.Duration `json:",omitempty"`
}

var lift = script{Opens: []*tesselv1.Promise{{Action: "lift"}}}

func (s script) data() []byte {
	data, _ := json.Marshal(s)
	return data
}

var lanes atomic.Uint64

// to makes the first attempt of a new lane.
func (s script) to(id string) *tesselv1.SendRequest {
	return &tesselv1.SendRequest{Subject: id, Command: "run", Data: s.data(), RequestId: fmt.Sprint("lane-", lanes.Add(1)), Sequence: 1}
}

// named makes a request with an id that the caller chose.
func (s script) named(id, name string) *tesselv1.SendRequest {
	return &tesselv1.SendRequest{Subject: id, Command: "run", Data: s.data(), RequestId: name}
}

// scripted is a kind whose state counts its events, and which replies with that count.
type scripted struct {
	// unreadable is a note that this version of the kind cannot apply.
	unreadable string
	// exits makes it end its goroutine at any event.
	exits bool
	// restores says which snapshots it can read; nil means all.
	restores func(count int) bool
	// padding is added to each snapshot.
	padding int
	applied *atomic.Int64
	// encodes is told of each snapshot, if it is not nil.
	encodes func(count int)
	// applyTakes is how long each event takes.
	applyTakes time.Duration
}

func (scripted) Name() string       { return "k" }
func (scripted) ExactSince() uint32 { return 1 }
func (k scripted) New() kind.State  { return &counter{kind: k} }

func (k scripted) Restore(_ uint32, data []byte) (kind.State, error) {
	count, err := strconv.Atoi(strings.TrimSpace(string(data)))
	if k.restores != nil && !k.restores(count) {
		panic("unreadable snapshot")
	}
	return &counter{k, count}, err
}

type counter struct {
	kind  scripted
	count int
}

func (c *counter) Snapshot() (uint32, []byte, error) {
	if c.kind.encodes != nil {
		c.kind.encodes(c.count)
	}
	return 1, []byte(strconv.Itoa(c.count) + strings.Repeat(" ", c.kind.padding)), nil
}

func (c *counter) Apply(_ uint64, event *tesselv1.Event) error {
	c.count++ // Before any failure, so that a host that kept this state would show it.
	if c.kind.applied != nil {
		c.kind.applied.Add(1)
	}
	time.Sleep(c.kind.applyTakes)
	if c.kind.exits {
		runtime.Goexit()
	}
	if note := string(event.Data); note == "poison" || note == c.kind.unreadable {
		return errors.New("cannot apply")
	}
	return nil
}

func (c *counter) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	var s script
	switch {
	case in.Settled != nil:
		s.Note = in.Settled.State.String()
		_ = json.Unmarshal(in.Settled.Promise.Data, &s) // A promise may carry the script for its end.
	case in.Overdue != nil:
		_ = json.Unmarshal(in.Overdue.Promise.Data, &s)
		s = script{Note: "overdue", Sleep: s.OverdueTakes}
	case json.Unmarshal(in.Data, &s) != nil:
		return &tesselv1.Refusal{Code: "unknown_command"}
	}
	if s.Exit {
		runtime.Goexit()
	}
	if s.Panic {
		panic("as scripted")
	}
	time.Sleep(s.Sleep)
	if in.Late {
		s.Note += " late"
	}
	if in.From != "" {
		s.Note += " from " + in.From
	}
	if s.Note != "" {
		out.Events = []*tesselv1.Event{{Type: "note", Data: []byte(s.Note + strings.Repeat(" ", s.Pad))}}
	}
	if s.Again && in.Settled != nil {
		s.Opens = append(s.Opens, in.Settled.Promise)
	} else if s.Again {
		s.Messages = append(s.Messages, &tesselv1.Message{To: in.From, Command: in.Command, Data: in.Data})
	}
	out.Retire = s.Retire || c.count < s.RetireUnder
	for i, promise := range s.Opens {
		if s.Chain && i > 0 {
			promise.After = out.Opens[i-1].ID
		}
		out.Opens = append(out.Opens, kind.Open{ID: in.NewID(), Promise: promise})
	}
	out.Reply, out.Cancels, out.Messages, out.Timers = []byte(strconv.Itoa(c.count)), s.Cancels, s.Messages, s.Timers
	if s.Refuse != "" {
		return &tesselv1.Refusal{Code: s.Refuse}
	}
	return nil
}

// crane is the outside system. It keeps its own record of what reached it.
type crane struct {
	// busy holds actions under way, and slow holds checks.
	busy, slow valve
	// ending and finding are the kind.Endings of actions and of checks.
	ending, finding atomic.Uint32
	panics, exits   atomic.Bool
	tries, checks   atomic.Int64

	mu    sync.Mutex
	calls map[string]int
}

func newCrane() *crane {
	c := &crane{calls: map[string]int{}}
	c.ends(kind.Done)
	return c
}

func (c *crane) ends(e kind.Ending)  { c.ending.Store(uint32(e)) }
func (c *crane) finds(e kind.Ending) { c.finding.Store(uint32(e)) }

func (c *crane) Do(ctx context.Context, commitment *tesselv1.Commitment) kind.Result {
	c.tries.Add(1)
	ending := kind.Ending(c.ending.Load())
	if ending != kind.NotSent {
		c.mu.Lock()
		c.calls[commitment.Id]++
		c.mu.Unlock()
	}
	if c.panics.Load() {
		panic("as scripted")
	}
	if c.exits.Load() {
		runtime.Goexit()
	}
	if !c.busy.pass(ctx) {
		return kind.Result{}
	}
	return kind.Result{Ending: ending, Reason: "the crane says so", Data: []byte("slot 7")}
}

func (c *crane) Check(ctx context.Context, _ *tesselv1.Commitment) kind.Result {
	c.checks.Add(1)
	if c.exits.Load() {
		runtime.Goexit()
	}
	c.slow.pass(ctx)
	return kind.Result{Ending: kind.Ending(c.finding.Load())}
}

func (c *crane) called(id string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls[id]
}
