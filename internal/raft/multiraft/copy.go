package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A replica that is behind the trimmed log gets a copy of the leader's machine:
//
//	leader:  offer (version, group, term, 1 if it is urgent, where its log begins, where its earlier terms ended)
//	replica: empty chunk, when it is this group's turn
//	leader:  mark, state, empty chunk
//	replica: empty chunk, once the state is durable
//
// A replica that is still taking a former leader's copy answers the offer with that copy's index,
// from which the leader then keeps its log, and with an empty chunk when it is worth asking again.
//
// The machine takes the copy first and the log follows. A copy holds only
// committed entries, so a crash in between does no harm (alignLog).
const (
	copyVersion = 3
	// maxImports bounds the copies that a server takes at once. It takes as many urgent ones besides.
	maxImports  = 4
	dialTimeout = 5 * time.Second
	// copyRetry is the pause after a failed copy.
	copyRetry = 200 * time.Millisecond
	// formerPatience is how long a former leader's copy may carry nothing, and how long an offer waits behind one.
	formerPatience = 10 * time.Second
)

var (
	errCopyReplaced = errors.New("another copy of the group was offered")
	errCopyOrphaned = errors.New("its sender is silent, and is to be abandoned")
	errCopyStale    = errors.New("the group has moved to a later term")
)

// offer is what a leader says of a copy.
type offer struct {
	term, logBase uint64
	urgent        bool
	termEnds      termEnds
}

// source is the copy that a replica is taking.
type source struct {
	*chunkStream
	offer
	// index is that of its mark, and cameAt when a chunk of its state last came.
	index  atomic.Uint64
	cameAt atomic.Pointer[time.Time]
}

func (g *Group) startCopy(to NodeID, term uint64) {
	p := g.peer(to)
	// One from an earlier term may take long to notice that the replica has given it up.
	if p.copying && p.copyTerm == term {
		return
	}
	o := offer{term, g.log.base.index, g.needsToSave(to, term), g.log.termEnds.with(g.log.base)}
	p.copying, p.copyTerm, p.copyUrgent = true, term, o.urgent
	g.workers.Go(func() {
		status := raft.SnapshotFinish
		if err := g.sendCopy(to, o); err != nil && g.ctx.Err() == nil {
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
				p.copyFrom, p.copyUrgent = 0, false
			}
			if g.node != nil {
				g.raft().ReportSnapshot(uint64(to), status)
			}
		})
	})
}

func (g *Group) sendCopy(to NodeID, o offer) error {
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
		if o.urgent {
			urgency, s.pace = 1, g.engine.paceUrgent
		}
		if err := s.send(o.termEnds.appendTo(appendNumbers(nil, copyVersion, uint64(g.log.id), o.term, urgency, o.logBase))); err != nil {
			return err
		}
		answer, err := s.receive()
		if err != nil {
			return err
		}
		if d := (decoder{rest: answer}); len(answer) > 0 {
			index := d.number()
			g.post(func() { g.peer(to).copyFrom = index })
		} else {
			g.post(func() { g.peer(to).copyFrom = g.applied.index })
			if err := g.export(s); err != nil {
				return err
			}
		}
		_, err = s.receive()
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
	err := e.withStream(e.ctx, from, stream, e.serveCopy)
	if err != nil && e.ctx.Err() == nil {
		e.config.Log.Warn("could not take a copy", "from", from, "error", err)
	}
}

func (e *Engine) serveCopy(s *chunkStream) error {
	frame, err := s.receive()
	if err != nil {
		return err
	}
	d := decoder{rest: frame}
	if found := d.number(); found != copyVersion {
		d.fail(fmt.Errorf("consensus: unknown copy version %d", found))
	}
	id, next := GroupID(d.number()), &source{chunkStream: s}
	next.term, next.urgent, next.logBase, next.termEnds = d.number(), d.number() == 1, d.number(), d.termEnds()
	if d.err != nil {
		return d.err
	}
	var g *Group
	var former *source
	err = e.call(func() error {
		if g = e.running(id); g == nil {
			return errors.New("this server runs no replica of it")
		}
		if g.keepsCopy(next.offer) {
			former = g.source
			return nil
		}
		return g.admitCopy(next)
	})
	if err != nil {
		return fmt.Errorf("group %d refuses a copy from term %d: %w", id, next.term, err)
	}
	if former != nil {
		return next.waitBehind(former)
	}
	defer g.workers.Done()
	defer g.post(func() { g.importing = false })
	defer context.AfterFunc(g.ctx, func() { s.abort(ErrClosed) })()
	turns := e.importTurns
	if next.urgent {
		turns, s.pace = e.urgentTurns, e.paceUrgent
	}
	if err := g.paceByRoom(s); err != nil {
		return err
	}
	return turns.with(s.ctx, func() error { return g.takeCopy(next) })
}

// keepsCopy reports whether a copy from an earlier term than an offer's is worth finishing.
// Without that, one which takes longer than a term would never end.
func (g *Group) keepsCopy(later offer) bool {
	if !g.importing || g.source.term >= later.term || later.term-g.source.term >= termLeap/2 {
		return false
	}
	s := g.source
	cameAt := s.cameAt.Load()
	return cameAt != nil && time.Since(*cameAt) < formerPatience && s.ctx.Err() == nil && !g.engine.suspect(s.peer) &&
		s.index.Load() >= later.logBase && (s.urgent || !later.urgent)
}

func (s *source) waitBehind(former *source) error {
	if err := s.send(appendNumbers(nil, former.index.Load())); err != nil {
		return err
	}
	select {
	case <-former.ctx.Done():
	case <-s.ctx.Done():
	case <-time.After(formerPatience):
	}
	return s.send(nil)
}

// admitCopy makes a stream the group's source, or says why it cannot be.
func (g *Group) admitCopy(s *source) error {
	switch {
	case g.node == nil:
		return errors.New("its replica has restarted, and waits for the others' answers")
	case g.survey != nil && g.survey.applying:
		return errors.New("it is being forced to go on")
	case s.term < g.log.term:
		return fmt.Errorf("it is in term %d", g.log.term)
	case g.importing:
		// A term's leader sends one at a time, so nobody waits for the earlier one.
		g.source.abort(errCopyReplaced)
		return fmt.Errorf("an earlier one, from node %d in term %d, has yet to stop", g.source.peer, g.source.term)
	}
	g.importing, g.source = true, s
	g.workers.Add(1)
	return nil
}

// dropStaleCopy gives up a copy from an earlier term, unless it is arriving. Until it ends the machine can apply nothing.
func (g *Group) dropStaleCopy() {
	if g.importing && g.source.term < g.leadership.Term && !g.keepsCopy(offer{term: g.leadership.Term}) {
		g.source.abort(errCopyStale)
	}
}

func (g *Group) takeCopy(s *source) error {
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
	if mark.Term > s.term {
		return fmt.Errorf("the copy is from term %d, after its sender's term %d as leader", mark.Term, s.term)
	}
	s.index.Store(mark.Index)
	if err := g.applyCovered(s.termEnds, mark); err != nil {
		return err
	}
	state := &chunkReader{stream: s.chunkStream, came: func() { s.cameAt.Store(new(time.Now())) }}
	if err := g.applier.install(mark, state); err != nil {
		return err
	}
	g.post(func() {
		if g.node == nil { // It has rejoined, and will be offered another.
			return
		}
		// Raft ignores a former leader. What that one had committed is in the log of every later one, short of a forced recovery.
		from, term := s.peer, s.term
		if now := g.leadership; now.Term > term && now.Term-term < termLeap/2 && now.Leader != g.self {
			from, term = cmp.Or(now.Leader, g.self), now.Term
		}
		g.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(uint64(from)), To: new(uint64(g.self)), Term: new(term),
			Snapshot: snapshotAt(point{mark.Term, mark.Index}, m),
		})
		if from == g.self {
			g.forgetLeader() // There is none, and Raft takes the sender for one.
		}
		g.handleReady()
		g.engine.store.noteTermEnds(g.log, s.termEnds)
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
