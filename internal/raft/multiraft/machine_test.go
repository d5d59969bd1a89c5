package multiraft

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
)

// history is what a group has ever shown anywhere. It fails the test as soon
// as two replicas disagree.
type history struct {
	t       *testing.T
	mu      sync.Mutex
	entries map[uint64]string
	leaders map[uint64]NodeID
	acked   []string
	members members
}

func (h *history) applied(node NodeID, index uint64, data string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if earlier, ok := h.entries[index]; ok && earlier != data {
		h.t.Errorf("node %d applied %.20q at index %d, where %.20q was applied before", node, data, index, earlier)
	}
	h.entries[index] = data
}

// changed fails a change of members that could split the group, whether or not it does. A leader applies each before it proposes the next, so none is skipped.
func (h *history) changed(next members) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.members
	if next.index <= last.index {
		return
	}
	if h.members = next; last.index == 0 || next.index-last.index > indexLeap/2 {
		return
	}
	voters := union(last.voters, next.voters)
	for set := range 1 << len(voters) {
		some := slices.DeleteFunc(slices.Clone(voters), func(id NodeID) bool { return set>>slices.Index(voters, id)&1 == 0 })
		if last.isQuorum(some) && next.isQuorum(except(voters, some...)) {
			h.t.Errorf("%v are a quorum of %+v, and the others of %+v", some, last, next)
		}
	}
}

func (h *history) led(l Leadership) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if earlier := h.leaders[l.Term]; earlier != 0 && earlier != l.Leader {
		h.t.Errorf("term %d has two leaders, %d and %d", l.Term, earlier, l.Leader)
	}
	h.leaders[l.Term] = l.Leader
}

func (h *history) acknowledged() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.acked)
}

// request is a proposal and its waiter. It panics if it gets two outcomes.
type request struct {
	data  string
	saved bool
	done  chan struct{}
}

func (r *request) Abandon() { close(r.done) }

func (r *request) finished() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

type state struct {
	Mark   Mark
	Values []string
}

// listMachine appends each entry to a list.
type listMachine struct {
	// largestCall is the most bytes that one call of Apply was given.
	largestCall int

	node    *node
	history *history

	mu               sync.Mutex
	current, durable state
	queue, pulled    []*request
	imports, applies int
}

func (m *listMachine) snapshot() state {
	m.mu.Lock()
	defer m.mu.Unlock()
	return state{m.current.Mark, slices.Clip(m.current.Values)}
}

func (m *listMachine) Applied() Mark { return m.snapshot().Mark }

func (m *listMachine) NextProposal(_ uint64, room []byte) ([]byte, Waiter) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.queue) == 0 {
		return nil, nil
	}
	r := m.queue[0]
	m.queue, m.pulled = m.queue[1:], append(m.pulled, r)
	if len(r.data) < len(room) {
		return append(room[:0], r.data...), r
	}
	return []byte(r.data), r
}

func (m *listMachine) Apply(entries []Entry, through Mark) error {
	err := m.node.reach("apply")
	m.mu.Lock()
	defer m.mu.Unlock()
	byIndex, bytes := map[uint64]string{}, 0
	for _, e := range entries {
		bytes += len(e.Data)
		m.largestCall = max(m.largestCall, bytes)
		if e.Index <= m.current.Mark.Index || e.Index > through.Index {
			err = fmt.Errorf("entry %d is outside (%d, %d]", e.Index, m.current.Mark.Index, through.Index)
		}
		byIndex[e.Index] = string(e.Data)
		m.current.Values = append(m.current.Values, string(e.Data))
		if r, ok := e.Waiter.(*request); ok {
			if r.data != string(e.Data) {
				err = errors.New("a waiter came with another's entry")
			}
			r.saved = true
			m.history.mu.Lock()
			m.history.acked = append(m.history.acked, r.data)
			m.history.mu.Unlock()
			close(r.done)
		}
	}
	for index := m.current.Mark.Index + 1; index <= through.Index && through.Index-index < indexLeap/2; index++ {
		m.history.applied(m.node.id, index, byIndex[index])
	}
	applied, malformed := parseMembers(through.Members)
	m.history.changed(applied)
	m.current.Mark = through
	m.applies++
	return errors.Join(err, malformed)
}

func (m *listMachine) durableState() state {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.durable
}

func (m *listMachine) Durable() uint64 { return m.durableState().Mark.Index }

func (m *listMachine) Flush() error {
	s := m.snapshot()
	err := m.node.reach("flush")
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && s.Mark.Index > m.durable.Mark.Index {
		m.durable = s
	}
	return err
}

// hookedReader reaches a point before each read.
type hookedReader struct {
	io.Reader
	node  *node
	point string
}

func (r hookedReader) Read(into []byte) (int, error) {
	if err := r.node.reach(r.point); err != nil {
		return 0, err
	}
	return r.Reader.Read(into)
}

func (m *listMachine) Export() (Mark, io.ReadCloser, error) {
	s := m.snapshot()
	var data bytes.Buffer
	err := errors.Join(m.node.reach("export"), gob.NewEncoder(&data).Encode(s.Values))
	return s.Mark, io.NopCloser(hookedReader{&data, m.node, "exporting"}), err
}

func (m *listMachine) Import(mark Mark, r io.Reader) error {
	data, err := io.ReadAll(hookedReader{r, m.node, "importing"})
	if err != nil {
		return err
	}
	s := state{Mark: mark}
	if err := errors.Join(gob.NewDecoder(bytes.NewReader(data)).Decode(&s.Values), m.node.reach("received")); err != nil {
		return err
	}
	s.Values = slices.Clip(s.Values)
	m.mu.Lock()
	m.current, m.durable = s, s
	m.imports++
	m.mu.Unlock()
	return m.node.reach("imported")
}

func (m *listMachine) importCount() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.imports
}

func (m *listMachine) Led(l Leadership) {
	if l.Leader != 0 {
		m.history.led(l)
	}
}
