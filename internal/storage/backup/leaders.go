package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// orderTime bounds the wait for a report, or for the next part of a copy.
const orderTime = 15 * time.Second

// holdTimes bounds how long messages and claims wait for a cut. A cut gets longer only after shorter ones have failed.
var holdTimes = syncx.Backoff{First: 100 * time.Millisecond, Last: 5 * time.Second}

// line is a stream to a server that leads shards. It is of no use after an error.
type line struct {
	server string
	conn   io.Closer
	untie  func() bool
	in     *frameReader
	out    *frameWriter
}

// dial opens a line, which ends with the context.
func (s *Service) dial(ctx context.Context, server string) (_ *line, err error) {
	var conn io.ReadWriteCloser
	if server == s.Roster.Name() {
		near, far := net.Pipe()
		s.Serve(far)
		conn = near
	} else if conn, err = s.Dial(ctx, server); err != nil {
		return nil, err
	}
	return &line{server, conn, context.AfterFunc(ctx, func() { conn.Close() }), newFrameReader(conn), newFrameWriter(conn)}, nil
}

func (l *line) close() {
	l.untie()
	l.conn.Close()
}

func (l *line) order(order *pb.BackupOrder) (*pb.BackupReport, error) {
	report := new(pb.BackupReport)
	return report, l.use(func() error {
		if err := l.out.send(pb.Encode(order)); err != nil {
			return err
		}
		if err := l.in.receive(report); err != nil || report.Failure == "" {
			return err
		}
		return errors.New(report.Failure)
	})
}

func (l *line) use(exchange func() error) error {
	defer time.AfterFunc(orderTime, l.close).Stop()
	switch err := exchange(); {
	case err == nil:
		return nil
	case errors.Is(err, ErrCutShort):
		return fmt.Errorf("%s hung up", l.server)
	default:
		return fmt.Errorf("%s: %w", l.server, err)
	}
}

// leaders reaches each shard's leader, wherever that is now. It must hang up after an error.
type leaders struct {
	*Service
	lines      map[string]*line
	shunned    map[string]time.Duration
	failedCuts int
}

func (ls *leaders) hangUp() {
	for _, l := range ls.lines {
		l.close()
	}
	ls.lines = nil
}

func (s *Service) leaderOf(shard uint32) (string, error) {
	if name := s.Roster.View().Leaders[shard].Link.Name; name != "" {
		return name, nil
	}
	return "", fmt.Errorf("shard %d has no leader", shard)
}

func (ls *leaders) lineTo(ctx context.Context, shard uint32) (*line, error) {
	name, err := ls.leaderOf(shard)
	if err != nil {
		return nil, err
	}
	return ls.lineToServer(ctx, name)
}

// shunFor is how long a replica that failed to give its log is passed over.
const shunFor = 30 * time.Second

// logLine reads a shard's log from the same replica whoever leads the shard or takes the backup, since that one
// has its last seconds in memory. The leader stands in for a replica that has failed.
func (ls *leaders) logLine(ctx context.Context, shard uint32) (*line, error) {
	m := ls.Map()
	replicas := slices.Sorted(slices.Values(m.Groups[shard].Want))
	name := m.Server(replicas[int(shard)%len(replicas)]).GetName()
	if member, heard := ls.Roster.View().Heard[name]; heard && member.Recovered && !member.Behind && ls.Clock.Uptime() >= ls.shunned[name] {
		l, err := ls.lineToServer(ctx, name)
		if err != nil {
			ls.shun(name)
		}
		return l, err
	}
	return ls.lineTo(ctx, shard)
}

func (ls *leaders) shun(server string) {
	if ls.shunned == nil {
		ls.shunned = map[string]time.Duration{}
	}
	ls.shunned[server] = ls.Clock.Uptime() + shunFor
}

func (ls *leaders) lineToServer(ctx context.Context, name string) (*line, error) {
	if l := ls.lines[name]; l != nil {
		return l, nil
	}
	l, err := ls.dial(ctx, name)
	if err != nil {
		return nil, err
	}
	if ls.lines == nil {
		ls.lines = map[string]*line{}
	}
	ls.lines[name] = l
	return l, nil
}

func (ls *leaders) ask(ctx context.Context, shard uint32, order *pb.BackupOrder) (*pb.BackupReport, error) {
	l, err := ls.lineTo(ctx, shard)
	if err != nil {
		return nil, err
	}
	order.Shards = []uint32{shard}
	return l.order(order)
}

// askAll has every leader finish a stage before any begins the next, and returns what they said of each shard.
func (ls *leaders) askAll(ctx context.Context, stages ...pb.BackupOrder_Stage) ([]*pb.ShardReport, error) {
	led, reports := map[*line][]uint32{}, make([]*pb.ShardReport, ls.Shards)
	for shard := range uint32(ls.Shards) {
		l, err := ls.lineTo(ctx, shard)
		if err != nil {
			return nil, err
		}
		led[l] = append(led[l], shard)
	}
	for _, stage := range stages {
		var orders errgroup.Group
		for l, shards := range led {
			orders.Go(func() error {
				report, err := l.order(&pb.BackupOrder{Stage: stage, Shards: shards, HoldMs: uint32(holdTimes.After(ls.failedCuts + 1).Milliseconds())})
				for i, shard := range report.Shards[:min(len(report.Shards), len(shards))] {
					reports[shards[i]] = shard
				}
				return err
			})
		}
		if err := orders.Wait(); err != nil {
			if stage == pb.BackupOrder_RESUME {
				ls.failedCuts++
			}
			return nil, err
		}
	}
	return reports, nil
}

// cut finds a place in each shard's log such that all agree on every outbox item. It is spoilt if a leader changes meanwhile.
func (ls *leaders) cut(ctx context.Context) (*pb.Cut, error) {
	// The uses come first, or the cut could lack keys which they call imported.
	taken, uses := timestamppb.New(ls.Clock.Now()), ls.KeyUses()
	shards, err := ls.askAll(ctx, pb.BackupOrder_HOLD, pb.BackupOrder_PIN, pb.BackupOrder_RESUME)
	if err != nil {
		return nil, err
	}
	ls.failedCuts = max(ls.failedCuts-1, 0)
	return &pb.Cut{Taken: taken, Shards: shards, KeyUses: uses}, nil
}
