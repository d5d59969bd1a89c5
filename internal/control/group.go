// Package control is a site's control group: a Raft group whose state is the
// site map. Its leader plans each next map. Nothing on the path of a step or a
// failover waits for it.
package control

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/folder"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/placement"
	"github.com/tessel-freight/tessel/internal/roster"
	"github.com/tessel-freight/tessel/internal/sitemap"
	"github.com/tessel-freight/tessel/internal/wait"
)

const stateFile = "control-state"

// Config is a replica's surroundings.
type Config struct {
	// Group is the control group's number, which is the site's count of shards.
	Group  uint32
	Self   consensus.NodeID
	Engine *consensus.Engine
	Folder *folder.Folder
	Maps   *sitemap.Keeper
	Roster *roster.Roster
	// HistoryWait is as in placement.Survey.
	HistoryWait time.Duration
	Clock       env.Clock
	Log         *slog.Logger
}

// Replica is this server's copy of the control group.
type Replica struct {
	Config
	raft     *consensus.Group
	tasks    *wait.Group
	stirred  wait.Bell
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
func Start(cfg Config, founders []consensus.NodeID) (*Replica, error) {
	state, err := Stored(cfg.Folder)
	if err != nil {
		return nil, err
	}
	r := &Replica{
		Config: cfg, tasks: wait.NewGroup(), stirred: wait.NewBell(),
		commands: make(chan command, maxCommands), state: cmp.Or(state, new(pb.ControlState)),
	}
	if r.raft, err = cfg.Engine.Add(consensus.GroupID(cfg.Group), founders, machine{r}); err != nil {
		return nil, err
	}
	r.tasks.Go(r.run)
	return r, nil
}

// Raft returns the replica's Raft group.
func (r *Replica) Raft() *consensus.Group { return r.raft }

// Close stops the planner.
func (r *Replica) Close() { r.tasks.Stop() }

// Erase forgets the state of a replica that has left the group.
func Erase(data *folder.Folder) error { return data.Remove(stateFile) }

// propose reports whether a map became the site's.
func (r *Replica) propose(ctx context.Context, next *pb.SiteMap) bool {
	p := &proposal{data: pb.Encode(next), done: make(chan bool, 1)}
	r.mu.Lock()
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

func (m machine) Led(leadership consensus.Leadership) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.term, m.elected = 0, leadership.Leader == m.Self
	if m.proposal != nil {
		m.proposal.Abandon()
		m.proposal = nil
	}
	m.stirred.Ring()
}

func (m machine) NextProposal(term uint64) ([]byte, consensus.Waiter) {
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
func (m machine) Apply(entries []consensus.Entry, through consensus.Mark) error {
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

func (r *Replica) save(mark consensus.Mark, current *pb.SiteMap) error {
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

func markOf(state *pb.ControlState) consensus.Mark {
	return consensus.Mark{Index: state.Index, Term: state.Term, Members: state.Members}
}

func (m machine) Applied() consensus.Mark { return markOf(m.load()) }
func (m machine) Durable() uint64         { return m.load().Index }
func (m machine) Flush() error            { return nil }

func (m machine) Export() (consensus.Mark, io.ReadCloser, error) {
	state := m.load()
	return markOf(state), io.NopCloser(bytes.NewReader(pb.Encode(state))), nil
}

func (m machine) Import(mark consensus.Mark, copied io.Reader) error {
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
