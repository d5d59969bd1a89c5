// Package controller is a site's control group: a Raft group whose state is the
// site map. Its leader plans each next map. Nothing on the path of a step or a
// failover waits for it.
package controller

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

const stateFile = "control-state"

// Config is a replica's surroundings.
type Config struct {
	// Group is the control group's number, which is the site's count of shards.
	Group  uint32
	Self   multiraft.NodeID
	Engine *multiraft.Engine
	Folder *datadir.Folder
	Maps   *topology.Keeper
	Roster *membership.Roster
	// HistoryWait is as in placement.Survey.
	HistoryWait time.Duration
	Clock       env.Clock
	Log         *slog.Logger
}

// Replica is this server's copy of the control group.
type Replica struct {
	Config
	raft     *multiraft.Group
	tasks    *syncx.Group
	stirred  syncx.Bell
	commands chan command

	mu    sync.Mutex
	state *pb.ControlState
	// term is zero unless this replica leads and has applied all earlier terms.
	term     uint64
	elected  bool
	proposal *proposal
}

// proposal is a map on its way into the log.
type proposal struct {
	data []byte
	// done gets whether the map was adopted.
	done chan bool
}

func (p *proposal) Abandon() { p.done <- false }

// Start starts a replica. founders are the group's first voters, if this server is one.
func Start(cfg Config, founders []multiraft.NodeID) (*Replica, error) {
	state, err := Stored(cfg.Folder)
	if err != nil {
		return nil, err
	}
	r := &Replica{
		Config: cfg, tasks: syncx.NewGroup(), stirred: syncx.NewBell(),
		commands: make(chan command, maxCommands), state: cmp.Or(state, new(pb.ControlState)),
	}
	if r.raft, err = cfg.Engine.Add(multiraft.GroupID(cfg.Group), founders, machine{r}); err != nil {
		return nil, err
	}
	if m := state.GetMap(); m != nil {
		cfg.Maps.Offer(m) // The server may have failed to store it.
	}
	r.tasks.Go(r.run)
	return r, nil
}

// Raft returns the replica's Raft group.
func (r *Replica) Raft() *multiraft.Group { return r.raft }

// Close stops the planner.
func (r *Replica) Close() { r.tasks.Stop() }

// Erase forgets the state of a replica that has left the group.
func Erase(data *datadir.Folder) error { return data.Remove(stateFile) }

// propose reports whether a map became the site's.
func (r *Replica) propose(ctx context.Context, next *pb.SiteMap) bool {
	r.mu.Lock()
	next.Stamp(r.Clock.Now().UnixMilli(), r.boot(), multiraft.Forcings(r.state.Index))
	p := &proposal{data: pb.Encode(next), done: make(chan bool, 1)}
	leads := r.term != 0
	if leads {
		r.proposal = p
	}
	r.mu.Unlock()
	if !leads {
		return false
	}
	r.raft.Notify()
	select {
	case adopted := <-p.done:
		return adopted
	case <-ctx.Done():
		return false
	}
}

// machine is the face that a replica shows to its Raft group.
type machine struct{ *Replica }

func (m machine) Led(leadership multiraft.Leadership) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.term, m.elected = 0, leadership.Leader == m.Self
	if m.proposal != nil {
		m.proposal.Abandon()
		m.proposal = nil
	}
	m.stirred.Ring()
}

func (m machine) NextProposal(term uint64, _ []byte) ([]byte, multiraft.Waiter) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.term != term {
		m.term = term
		m.stirred.Ring()
	}
	p := m.proposal
	if m.proposal = nil; p == nil {
		return nil, nil
	}
	return p.data, p
}

// Apply adopts a map only if it was planned from the current one, or from a later one that was lost.
func (m machine) Apply(entries []multiraft.Entry, through multiraft.Mark) error {
	current, adopted := m.load().Map, make([]bool, len(entries))
	for i, entry := range entries {
		next := new(pb.SiteMap)
		if err := next.UnmarshalVT(entry.Data); err != nil {
			return err
		}
		if adopted[i] = next.Version > max(current.GetVersion(), placement.Founding); adopted[i] {
			current = next
		}
	}
	if err := m.save(through, current); err != nil {
		return err
	}
	for i, entry := range entries {
		if entry.Waiter != nil {
			entry.Waiter.(*proposal).done <- adopted[i]
		}
	}
	return nil
}

func (r *Replica) load() *pb.ControlState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

func (r *Replica) save(mark multiraft.Mark, current *pb.SiteMap) error {
	state := &pb.ControlState{Index: mark.Index, Term: mark.Term, Members: mark.Members, Map: current}
	if err := r.Folder.Save(stateFile, state); err != nil {
		return err
	}
	r.mu.Lock()
	r.state = state
	r.mu.Unlock()
	if current != nil {
		r.Maps.Offer(current)
	}
	return nil
}

func markOf(state *pb.ControlState) multiraft.Mark {
	return multiraft.Mark{Index: state.Index, Term: state.Term, Members: state.Members}
}

func (m machine) Applied() multiraft.Mark { return markOf(m.load()) }
func (m machine) Durable() uint64         { return m.load().Index }
func (m machine) Flush() error            { return nil }

func (m machine) Export() (multiraft.Mark, io.ReadCloser, error) {
	state := m.load()
	return markOf(state), io.NopCloser(bytes.NewReader(pb.Encode(state))), nil
}

func (m machine) Import(mark multiraft.Mark, copied io.Reader) error {
	data, err := io.ReadAll(copied)
	if err != nil {
		return err
	}
	state := new(pb.ControlState)
	if err := state.UnmarshalVT(data); err != nil {
		return err
	}
	return m.save(mark, state.Map)
}
