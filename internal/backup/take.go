package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/replica"
	"github.com/tessel-freight/tessel/internal/roster"
	"github.com/tessel-freight/tessel/internal/wait"
)

// DefaultRate is how many MiB a second a backup reads.
const DefaultRate = 32

const (
	// A cut is spoilt if a leader changes during it, and is then tried again.
	cutTries = 8
	cutPause = time.Second
	// stageTime bounds a stage of a cut, and stallTime a backup that neither reads nor writes.
	stageTime = 30 * time.Second
	stallTime = time.Minute
)

// Config is a server, as backups need it.
type Config struct {
	Cluster, Site string
	Roster        *roster.Roster
	Replicas      *replica.Set
	// Dial opens a stream that another server passes to Serve.
	Dial  func(ctx context.Context, server string) (io.ReadWriteCloser, error)
	Clock env.Clock
}

// Service takes backups, and gives this server's shards to those that others take.
type Service struct {
	Config
	tasks  *wait.Group
	taking atomic.Bool
}

// New returns a service, which must be closed.
func New(cfg Config) *Service { return &Service{Config: cfg, tasks: wait.NewGroup()} }

// Close ends this server's part in every backup.
func (s *Service) Close() { s.tasks.Stop() }

// cut is a copy of every shard, pinned on its leader.
type cut struct {
	manifest *pb.Manifest
	// leaders is indexed by shard.
	leaders []*leader
	all     map[string]*leader
	// ctx ends when the copies are given up.
	ctx   context.Context
	close context.CancelFunc
}

type leader struct {
	*line
	name   string
	shards []uint32
}

// Take writes a backup of the site. A server takes one at a time.
func (s *Service) Take(ctx context.Context, to io.Writer, mibPerSecond uint32) error {
	if s.taking.Swap(true) {
		return refusal.New(refusal.Overloaded, "this server is taking a backup already")
	}
	finish := sync.OnceFunc(func() { s.taking.Store(false) })
	defer finish()
	c, err := s.cut(ctx)
	for try := 1; err != nil && try < cutTries && wait.Sleep(ctx, cutPause); try++ {
		c, err = s.cut(ctx)
	}
	if err != nil {
		return refusal.New(refusal.Unavailable, "a backup needs every shard to keep its leader for a moment: %v", err)
	}
	defer c.close()
	// A write to a reader that has stopped never returns, so the timer makes way for the next backup.
	stalled := time.AfterFunc(stallTime, func() {
		c.close()
		finish()
	})
	defer stalled.Stop()
	pace := rate.NewLimiter(rate.Limit(cmp.Or(mibPerSecond, DefaultRate))*(1<<20), 2*frameBytes)
	if err := c.write(newFrameWriter(pacedWriter{c.ctx, to, pace, stalled})); err != nil {
		return refusal.New(refusal.Unavailable, "the backup broke off: %v", err)
	}
	return nil
}

func (s *Service) cut(ctx context.Context) (*cut, error) {
	view := s.Roster.View()
	c := &cut{all: map[string]*leader{}, manifest: &pb.Manifest{
		Cluster: s.Cluster, Site: s.Site, Taken: timestamppb.New(s.Clock.Now()), Copies: make([]*pb.CopyMark, view.Shards()),
	}}
	c.ctx, c.close = context.WithCancel(ctx)
	late := time.AfterFunc(stageTime, c.close)
	defer late.Stop()
	err := s.reachLeaders(c, view)
	// Every shard is held before any is pinned, and pinned before any resumes.
	for _, stage := range []pb.CutStage{pb.CutStage_FLUSH, pb.CutStage_HOLD, pb.CutStage_PIN, pb.CutStage_RESUME} {
		if err == nil {
			late.Reset(stageTime)
			err = c.advance(stage)
		}
	}
	if err != nil {
		c.close()
	}
	return c, err
}

func (s *Service) reachLeaders(c *cut, view *roster.View) error {
	for shard := range uint32(view.Shards()) {
		name := view.Leaders[shard].Link.Name
		if name == "" {
			return fmt.Errorf("shard %d has no leader", shard)
		}
		if c.all[name] == nil {
			conn, err := s.reach(c.ctx, name)
			if err != nil {
				return err
			}
			context.AfterFunc(c.ctx, func() { conn.Close() })
			c.all[name] = &leader{line: newLine(conn), name: name}
		}
		c.all[name].shards = append(c.all[name].shards, shard)
		c.leaders = append(c.leaders, c.all[name])
	}
	return nil
}

func (s *Service) reach(ctx context.Context, server string) (io.ReadWriteCloser, error) {
	if server != s.Roster.Name() {
		return s.Dial(ctx, server)
	}
	near, far := net.Pipe()
	s.Serve(far)
	return near, nil
}

func (c *cut) advance(stage pb.CutStage) error {
	var orders errgroup.Group
	for _, l := range c.all {
		orders.Go(func() error {
			report, err := l.order(stage, l.shards...)
			if err != nil || stage != pb.CutStage_PIN {
				return err
			}
			if len(report.Marks) != len(l.shards) {
				return fmt.Errorf("%s pinned %d of its %d shards", l.name, len(report.Marks), len(l.shards))
			}
			for i, shard := range l.shards {
				c.manifest.Copies[shard] = report.Marks[i]
			}
			return nil
		})
	}
	return orders.Wait()
}

func (l *leader) order(stage pb.CutStage, shards ...uint32) (*pb.CutReport, error) {
	report := new(pb.CutReport)
	err := l.send(pb.Encode(&pb.CutOrder{Stage: stage, Shards: shards}))
	if err == nil {
		err = l.receive(report)
	}
	if err == nil && report.Failure != "" {
		err = errors.New(report.Failure)
	}
	return report, l.blame(err)
}

func (l *leader) blame(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrCutShort):
		return fmt.Errorf("%s hung up", l.name)
	default:
		return fmt.Errorf("%s: %w", l.name, err)
	}
}

// write reads one shard at a time, so a backup keeps one core of one server busy at most.
func (c *cut) write(w *frameWriter) error {
	if err := w.begin(c.manifest); err != nil {
		return err
	}
	for shard, l := range c.leaders {
		if _, err := l.order(pb.CutStage_SEND, uint32(shard)); err != nil {
			return err
		}
		if err := w.section(l.in); err != nil {
			return l.blame(err)
		}
		if err := l.in.nextSection(); err != nil {
			return err
		}
	}
	return nil
}

type pacedWriter struct {
	ctx     context.Context
	to      io.Writer
	pace    *rate.Limiter
	stalled *time.Timer
}

func (w pacedWriter) Write(frame []byte) (int, error) {
	if err := w.pace.WaitN(w.ctx, len(frame)); err != nil {
		return 0, err
	}
	w.stalled.Reset(stallTime)
	return w.to.Write(frame)
}
