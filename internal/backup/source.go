package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/replica"
)

// flushers is how many checkpoints a server writes at once for a backup.
const flushers = 2

// line is the stream between the server that takes a backup and one that leads shards.
// Each order, report and copy is a section.
type line struct {
	in  *frameReader
	out *frameWriter
}

func newLine(conn io.ReadWriteCloser) *line {
	return &line{newFrameReader(conn), newFrameWriter(conn)}
}

func (l *line) send(encoded []byte) error {
	if _, err := l.out.Write(encoded); err != nil {
		return err
	}
	return l.out.emit(nil)
}

func (l *line) receive(message interface{ UnmarshalVT([]byte) error }) error {
	encoded, err := io.ReadAll(io.LimitReader(l.in, frameBytes))
	if err != nil {
		return err
	}
	return errors.Join(message.UnmarshalVT(encoded), l.in.nextSection())
}

// source is one server's part in one backup.
type source struct {
	replicas *replica.Set
	parts    map[uint32]*part
}

// part is one shard's.
type part struct {
	hold *replica.Hold
	mark pb.CopyMark
	copy io.ReadCloser
}

// Serve takes over a stream from a server that takes a backup.
func (s *Service) Serve(conn io.ReadWriteCloser) {
	if !s.tasks.Go(func(ctx context.Context) { s.serve(ctx, conn) }) {
		conn.Close()
	}
}

func (s *Service) serve(ctx context.Context, conn io.ReadWriteCloser) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	l, src := newLine(conn), &source{replicas: s.Replicas, parts: map[uint32]*part{}}
	defer src.close(ctx)
	defer cancel()
	for order := new(pb.CutOrder); l.receive(order) == nil; order = new(pb.CutOrder) {
		report, err := src.obey(ctx, order)
		if err != nil {
			report.Failure = err.Error()
		}
		if l.send(pb.Encode(report)) != nil || err != nil {
			return
		}
		if order.Stage == pb.CutStage_SEND && src.send(l, order.Shards) != nil {
			return
		}
	}
}

func (src *source) obey(ctx context.Context, order *pb.CutOrder) (*pb.CutReport, error) {
	ctx, cancel := context.WithTimeout(ctx, stageTime)
	defer cancel()
	var work errgroup.Group
	if order.Stage == pb.CutStage_FLUSH {
		work.SetLimit(flushers)
	}
	report := new(pb.CutReport)
	for _, shard := range order.Shards {
		if src.parts[shard] == nil {
			src.parts[shard] = new(part)
		}
		p := src.parts[shard]
		if order.Stage == pb.CutStage_PIN {
			report.Marks = append(report.Marks, &p.mark)
		}
		work.Go(func() error {
			if err := p.advance(ctx, src.replicas.Get(shard), order.Stage); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return report, work.Wait()
}

func (p *part) advance(ctx context.Context, r *replica.Replica, stage pb.CutStage) (err error) {
	switch {
	case stage == pb.CutStage_SEND && p.copy != nil:
		return nil
	case r == nil:
		return consensus.ErrNotLeader
	case stage == pb.CutStage_FLUSH:
		return r.Flush()
	case stage == pb.CutStage_HOLD && p.hold == nil:
		p.hold, err = r.Hold()
		return err
	case stage == pb.CutStage_PIN && p.hold != nil && p.copy == nil:
		mark, pinned, err := p.hold.Export(ctx)
		p.mark.Index, p.mark.Term, p.copy = mark.Index, mark.Term, pinned
		return err
	case stage == pb.CutStage_RESUME && p.hold != nil:
		return p.hold.End(ctx)
	default:
		return fmt.Errorf("the order %s is out of turn", stage)
	}
}

func (src *source) send(l *line, shards []uint32) error {
	for _, shard := range shards {
		if err := l.out.section(src.parts[shard].copy); err != nil {
			return err
		}
	}
	return nil
}

// close takes a context that has ended, since nobody asks whether the holds lasted.
func (src *source) close(ended context.Context) {
	for _, p := range src.parts {
		if p.hold != nil {
			_ = p.hold.End(ended)
		}
		if p.copy != nil {
			p.copy.Close()
		}
	}
}
