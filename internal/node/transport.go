package node

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/mesh"
	"github.com/tessel-freight/tessel/internal/roster"
	"github.com/tessel-freight/tessel/internal/sitemap"
)

const siteIDBytes = 8

// raftTransport carries Raft over the mesh, which knows servers by name. Each
// frame ends with the site's id, so a disk from another cluster is never believed.
type raftTransport struct {
	mesh *mesh.Mesh
	maps *sitemap.Keeper
}

func (t raftTransport) name(id consensus.NodeID) string {
	return t.maps.Map().Server(uint64(id)).GetName()
}

func (t raftTransport) Send(to consensus.NodeID, frame []byte) {
	t.mesh.Send(t.name(to), roster.RaftChannel, binary.LittleEndian.AppendUint64(frame, t.maps.Map().SiteId))
}

func (t raftTransport) Dial(ctx context.Context, to consensus.NodeID) (io.ReadWriteCloser, error) {
	stream, err := t.mesh.Dial(ctx, t.name(to))
	if err != nil {
		return nil, err
	}
	if err := binary.Write(stream, binary.LittleEndian, t.maps.Map().SiteId); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return stream, nil
}

func (t raftTransport) Silent(id consensus.NodeID) bool { return t.mesh.Silent(t.name(id)) }

// sender returns the Raft id of a server of this very site, or else zero.
func (t raftTransport) sender(name string, siteID uint64) consensus.NodeID {
	if m := t.maps.Map(); m.GetSiteId() == siteID {
		return consensus.NodeID(m.ID(name))
	}
	return 0
}

// deliverTo passes what other servers send to the engine, once there is one.
func (t raftTransport) deliverTo(engine *atomic.Pointer[consensus.Engine]) {
	t.mesh.Handle(roster.RaftChannel, func(from string, frame []byte) {
		e, end := engine.Load(), len(frame)-siteIDBytes
		if e == nil || end < 0 {
			return
		}
		if id := t.sender(from, binary.LittleEndian.Uint64(frame[end:])); id != 0 {
			e.Receive(id, frame[:end])
		}
	})
	t.mesh.HandleStreams(func(from string, stream io.ReadWriteCloser) {
		defer stream.Close()
		var siteID uint64
		if binary.Read(stream, binary.LittleEndian, &siteID) != nil {
			return
		}
		if e, id := engine.Load(), t.sender(from, siteID); e != nil && id != 0 {
			e.ServeStream(id, stream)
		}
	})
}
