package node

import (
	"context"
	"io"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/mesh"
	"github.com/tessel-freight/tessel/internal/roster"
)

// raftTransport carries Raft over the mesh, which knows servers by name.
type raftTransport struct {
	mesh *mesh.Mesh
	cfg  *Config
}

func (t raftTransport) name(id consensus.NodeID) string { return t.cfg.Servers[id-1].Name }

func (t raftTransport) Send(to consensus.NodeID, frame []byte) {
	t.mesh.Send(t.name(to), roster.RaftChannel, frame)
}

func (t raftTransport) Dial(ctx context.Context, to consensus.NodeID) (io.ReadWriteCloser, error) {
	return t.mesh.Dial(ctx, t.name(to))
}

func (t raftTransport) Silent(id consensus.NodeID) bool { return t.mesh.Silent(t.name(id)) }

// deliverTo passes what other servers send to the engine.
func (t raftTransport) deliverTo(engine *consensus.Engine) {
	t.mesh.Handle(roster.RaftChannel, func(from string, frame []byte) {
		if id := t.cfg.id(from); id != 0 {
			engine.Receive(id, frame)
		}
	})
	t.mesh.HandleStreams(func(from string, stream io.ReadWriteCloser) {
		defer stream.Close()
		if id := t.cfg.id(from); id != 0 {
			engine.ServeStream(id, stream)
		}
	})
}
