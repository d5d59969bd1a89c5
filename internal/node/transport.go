package node

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/cluster/bulk"
	"github.com/tessel-freight/tessel/internal/cluster/cloneguard"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/platform/threads"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

const siteIDBytes = 8

// preface opens a stream between two servers.
type preface struct {
	SiteID  uint64
	Purpose purpose
}

type purpose uint8

const (
	forRaft purpose = iota
	forBackup
	forSegments
)

// raftTransport carries Raft over the mesh, which knows servers by name. Each
// frame ends with the site's id, so a disk from another cluster is never believed.
type raftTransport struct {
	mesh  *transport.Mesh
	maps  *topology.Keeper
	twins *cloneguard.Guard
}

func (g *groups) guardAgainstTwins() {
	n := g.node
	g.twins = &cloneguard.Guard{Mesh: n.mesh, Roster: n.roster, Clock: n.cfg.Env.Clock, Folder: g.data, Map: n.maps.Map, Saving: g.savingLedger.Store}
	n.spawn(func(ctx context.Context) {
		if err := g.twins.Run(ctx); err != nil {
			n.failed.Report(err)
		}
	})
}

func (t raftTransport) name(id multiraft.NodeID) string {
	return t.maps.Map().Server(uint64(id)).GetName()
}

func (t raftTransport) Send(to multiraft.NodeID, frame []byte) {
	t.mesh.SendNow(t.name(to), membership.RaftChannel, binary.LittleEndian.AppendUint64(frame, t.maps.Map().SiteId))
}

func (t raftTransport) Dial(ctx context.Context, to multiraft.NodeID) (io.ReadWriteCloser, error) {
	return bulk.Dial(ctx, func(ctx context.Context) (io.ReadWriteCloser, error) { return t.connect(ctx, t.name(to), forRaft) })
}

func (t raftTransport) connect(ctx context.Context, to string, why purpose) (io.ReadWriteCloser, error) {
	stream, err := t.mesh.Dial(ctx, to)
	if err != nil {
		return nil, err
	}
	if err := binary.Write(stream, binary.LittleEndian, preface{t.maps.Map().GetSiteId(), why}); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return stream, nil
}

func (t raftTransport) Silent(id multiraft.NodeID) bool { return t.mesh.Silent(t.name(id)) }

func (t raftTransport) Suspect(id multiraft.NodeID) bool { return t.mesh.Suspect(t.name(id)) }

func (t raftTransport) Reassure(id multiraft.NodeID) { t.mesh.KeepBrisk(t.name(id)) }

// sender returns the Raft id of a server of this very site that has no twin, or else zero.
func (t raftTransport) sender(name string, siteID uint64, trusts func(string) bool) multiraft.NodeID {
	if m := t.maps.Map(); m.GetSiteId() == siteID && trusts(name) {
		return multiraft.NodeID(m.ID(name))
	}
	return 0
}

// deliverTo passes what other servers send to the engine, once there is one.
func (t raftTransport) deliverTo(engine *atomic.Pointer[multiraft.Engine], others map[purpose]func(io.ReadWriteCloser)) {
	t.mesh.Handle(membership.RaftChannel, func(from string, frame []byte) {
		e, end := engine.Load(), len(frame)-siteIDBytes
		if e == nil || end < 0 {
			return
		}
		siteID := binary.LittleEndian.Uint64(frame[end:])
		if id := t.sender(from, siteID, t.twins.Trusts); id != 0 {
			e.Receive(id, frame[:end])
		} else if id := t.sender(from, siteID, t.twins.WillTrust); id != 0 {
			e.ReceiveAsks(id, frame[:end])
		}
	})
	t.mesh.Watch(func(name string) {
		if e := engine.Load(); e != nil && t.mesh.Suspect(name) {
			threads.Rush()
			e.Suspect()
		}
	})
	var streams bulk.Acceptor
	t.mesh.HandleStreams(func(from string, conn io.ReadWriteCloser) {
		var opening preface
		err := binary.Read(conn, binary.LittleEndian, &opening)
		switch e, id := engine.Load(), t.sender(from, opening.SiteID, t.twins.Trusts); {
		case err != nil || e == nil || id == 0:
			conn.Close()
		case others[opening.Purpose] != nil:
			others[opening.Purpose](conn)
		default:
			streams.Accept(conn, func(stream io.ReadWriteCloser) { e.ServeStream(id, stream) })
		}
	})
}
