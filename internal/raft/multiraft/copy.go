package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A replica that is behind the trimmed log gets a copy of the leader's machine:
//
//	leader:  offer (version, group, term, 1 if it is urgent)
//	replica: empty chunk, when it is this group's turn
//	leader:  mark, state, empty chunk
//	replica: empty chunk, once the state is durable
//
// The machine takes the copy first and the log follows. A copy holds only
// committed entries, so a crash in between does no harm (alignLog).
const (
	copyVersion = 2
	// maxImports bounds the copies that a server takes at once. It takes as many urgent ones besides.
	maxImports  = 4
	dialTimeout = 5 * time.Second
	// copyRetry is the pause after a failed copy.
	copyRetry = 200 * time.Millisecond
)

var (
	errCopyReplaced = errors.New("another copy of the group was offered")
	errCopyStale    = errors.New("the group has moved to a later term")
)

func (g *Group) startCopy(to NodeID, term uint64) {
	p := g.peer(to)
	// One from an earlier term may take long to notice that the replica has given it up.
	if p.copying && p.copyTerm == term {
		return
	}
	urgent := g.needsToSave(to, term)
	p.copying, p.copyTerm, p.copyUrgent = true, term, urgent
	g.workers.Go(func() {
		status := raft.SnapshotFinish
		if err := g.sendCopy(to, term, urgent); err != nil && g.ctx.Err() == nil {
			g.logger.Warn("could not send a copy", "to", to, "error", err)
			status = raft.SnapshotFailure
			select {
			case <-time.After(copyRetry):
			case <-g.ctx.Done():
			}
		}
		g.post(func() {
			if p.copyTerm != term {
				return
			}
			p.copying = false
			if status == raft.SnapshotFailure {
				p.copyFrom = 0
			}
			g.raft().ReportSnapshot(uint64(to), status)
		})
	})
}

func (g *Group) sendCopy(to NodeID, term uint64, urgent bool) error {
	// The stream may live by the context that it was dialled with, so only the dial is timed.
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	timer := time.AfterFunc(dialTimeout, cancel)
	raw, err := g.engine.config.Transport.Dial(ctx, to)
	timer.Stop()
	if err != nil {
		return err
	}
	return g.engine.withStream(ctx, to, raw, func(s *chunkStream) error {
		var urgency uint64
		if urgent {
			urgency, s.pace = 1, g.engine.paceUrgent
		}
		if err := s.send(appendNumbers(nil, copyVersion, uint64(g.log.id), term, urgency)); err != nil {
			return err
		}
		if _, err := s.receive(); err != nil {
			return err
		}
		g.post(func() { g.peer(to).copyFrom = g.applied.index })
		if err := g.export(s); err != nil {
			return err
		}
		_, err := s.receive()
		return err
	})
}

func (g *Group) export(s *chunkStream) error {
	mark, state, err := g.machine.Export()
	if err != nil {
		return err
	}
	if err = s.send(appendBytes(appendNumbers(nil, mark.Index, mark.Term), mark.Members)); err == nil {
		err = s.sendAll(state)
	}
	return errors.Join(err, state.Close())
}

// ServeStream takes a stream that a peer's Transport dialled. It returns when
// the stream is done with, and closes it.
func (e *Engine) ServeStream(from NodeID, stream io.ReadWriteCloser) {
	err := e.withStream(e.ctx, from, stream, func(s *chunkStream) error { return e.serveCopy(from, s) })
	if err != nil && e.ctx.Err() == nil {
		e.config.Log.Warn("could not take a copy", "from", from, "error", err)
	}
}

func (e *Engine) serveCopy(from NodeID, s *chunkStream) error {
	offer, err := s.receive()
	if err != nil {
		return err
	}
	d := decoder{rest: offer}
	if found := d.number(); found != copyVersion {
		d.fail(fmt.Errorf("consensus: unknown copy version %d", found))
	}
	id, term, urgent := GroupID(d.number()), d.number(), d.number() == 1
	if d.err != nil {
		return d.err
	}
	var g *Group
	err = e.call(func() error {
		if g = e.running(id); g == nil {
			return errors.New("this server runs no replica of it")
		}
		return g.admitCopy(term, s)
	})
	if err != nil {
		return fmt.Errorf("group %d refuses a copy from term %d: %w", id, term, err)
	}
	defer g.workers.Done()
	defer g.post(func() { g.importing = false })
	defer context.AfterFunc(g.ctx, func() { s.abort(ErrClosed) })()
	turns := e.importTurns
	if urgent {
		turns, s.pace = e.urgentTurns, e.paceUrgent
	}
	if err := g.paceByRoom(s); err != nil {
		return err
	}
	return turns.with(s.ctx, func() error { return g.takeCopy(from, term, s) })
}

// admitCopy makes a stream the group's source, or says why it cannot be.
func (g *Group) admitCopy(term uint64, s *chunkStream) error {
	switch {
	case g.node == nil:
		return errors.New("its replica has restarted, and waits for the others' answers")
	case g.survey != nil && g.survey.applying:
		return errors.New("it is being forced to go on")
	case term < g.log.term:
		return fmt.Errorf("it is in term %d", g.log.term)
	case g.importing:
		// A term's leader sends one at a time, so nobody waits for the earlier one.
		g.source.abort(errCopyReplaced)
		return fmt.Errorf("an earlier one, from node %d in term %d, has yet to stop", g.source.peer, g.sourceTerm)
	}
	g.importing, g.source, g.sourceTerm = true, s, term
	g.workers.Add(1)
	return nil
}

// dropStaleCopy gives up a copy from an earlier term. Raft would ignore it and
// ask for another, and until it ended the machine could apply nothing.
func (g *Group) dropStaleCopy() {
	if g.importing && g.sourceTerm < g.leadership.Term {
		g.source.abort(errCopyStale)
	}
}

func (g *Group) takeCopy(from NodeID, term uint64, s *chunkStream) error {
	if err := s.send(nil); err != nil {
		return err
	}
	header, err := s.receive()
	if err != nil {
		return err
	}
	d := decoder{rest: header}
	mark := Mark{d.number(), d.number(), slices.Clone(d.bytes())}
	m, err := parseMembers(mark.Members)
	if err = errors.Join(d.err, err); err != nil {
		return err
	}
	if mark.Term > term {
		return fmt.Errorf("the copy is from term %d, after its sender's term %d as leader", mark.Term, term)
	}
	state := &chunkReader{stream: s}
	if err := g.applier.install(mark, state); err != nil {
		return err
	}
	g.post(func() {
		g.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(uint64(from)), To: new(uint64(g.self)), Term: new(term),
			Snapshot: snapshotAt(point{mark.Term, mark.Index}, m),
		})
		g.handleReady()
	})
	if _, err := io.Copy(io.Discard, state); err != nil {
		return err
	}
	return s.send(nil)
}

// adoptCopy moves the log up to a copy that the machine already holds.
func (g *Group) adoptCopy(snapshot *raftpb.Snapshot) {
	m, err := parseMembers(snapshot.GetData())
	must(err)
	at := point{snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex()}
	g.engine.store.reset(g.log, at)
	g.setApplied(at)
	g.setMembers(m)
	g.logger.Info("caught up by a copy", "index", at.index)
}
