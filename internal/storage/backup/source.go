package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// A report names up to listedAtOnce segments, or holds about logPartBytes of log.
const (
	listedAtOnce = 4096
	logPartBytes = 2 << 20
)

const followerTime = 2 * time.Second

// source is one server's end of a stream from one that takes a backup. Each order and report is a section.
type source struct {
	replicas   *replica.Set
	in         *frameReader
	out        *frameWriter
	compressor *zstd.Encoder
	holds      []*replica.Hold
	// state is the copy that follows the last report.
	state io.ReadCloser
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
	src := &source{replicas: s.Replicas, in: newFrameReader(conn), out: newFrameWriter(conn), compressor: newCompressor()}
	defer func() {
		cancel()
		_ = src.resume(ctx) // Nobody asks whether the holds lasted.
	}()
	for order := new(pb.BackupOrder); src.in.receive(order) == nil; order = new(pb.BackupOrder) {
		report, err := src.obey(ctx, order)
		if err != nil {
			report = &pb.BackupReport{Failure: err.Error()}
		}
		if err = errors.Join(err, src.out.send(pb.Encode(report))); src.state != nil {
			err = errors.Join(err, src.sendState())
		}
		if err != nil {
			return
		}
	}
}

func (src *source) obey(ctx context.Context, order *pb.BackupOrder) (*pb.BackupReport, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTime)
	defer cancel()
	var replicas []*replica.Replica
	for _, shard := range order.Shards {
		r := src.replicas.Get(shard)
		if r == nil {
			return nil, fmt.Errorf("shard %d: %w", shard, multiraft.ErrNotLeader)
		}
		replicas = append(replicas, r)
	}
	if len(replicas) == 0 {
		return nil, errors.New("the order names no shard")
	}
	report := new(pb.BackupReport)
	switch order.Stage {
	case pb.BackupOrder_HOLD:
		return report, src.hold(replicas, min(time.Duration(order.HoldMs)*time.Millisecond, holdTimes.Last))
	case pb.BackupOrder_PIN, pb.BackupOrder_REPORT:
		return src.describe(ctx, replicas)
	case pb.BackupOrder_RESUME:
		return report, src.resume(ctx)
	case pb.BackupOrder_SEND_STATE:
		mark, state, err := replicas[0].State().Export()
		src.state, report.Mark = state, &pb.CopyMark{Index: mark.Index, Term: mark.Term}
		return report, err
	case pb.BackupOrder_SEND_LOG:
		return src.readLog(ctx, replicas[0], order)
	case pb.BackupOrder_LIST_SEGMENTS:
		all := replicas[0].State().Segments()
		report.Shards = []*pb.ShardReport{{Index: replicas[0].State().Mark().Index, LastSegment: lastOf(all, order.Through), Floor: replicas[0].State().History().Floor()}}
		for i := order.Skip; i < uint64(len(all)) && len(report.Segments) < listedAtOnce; i++ {
			report.Segments = append(report.Segments, all[i].Name())
		}
		return report, nil
	default:
		return nil, fmt.Errorf("the order %s is not known", order.Stage)
	}
}

// lastOf names the last of the first few segments, or returns "" if there are fewer.
func lastOf(all []segment.Info, count uint64) string {
	if count == 0 || count > uint64(len(all)) {
		return ""
	}
	return all[count-1].Name()
}

func (src *source) hold(replicas []*replica.Replica, atMost time.Duration) error {
	for _, r := range replicas {
		hold, err := r.Hold(atMost)
		if err != nil {
			return err
		}
		src.holds = append(src.holds, hold)
	}
	return nil
}

func (src *source) resume(ctx context.Context) error {
	var ends errgroup.Group
	for _, hold := range src.holds {
		ends.Go(func() error { return hold.End(ctx) })
	}
	src.holds = nil
	return ends.Wait()
}

// describe reports on shards that hold all that was saved before the call.
func (src *source) describe(ctx context.Context, replicas []*replica.Replica) (*pb.BackupReport, error) {
	report := &pb.BackupReport{Shards: make([]*pb.ShardReport, len(replicas))}
	var reads errgroup.Group
	for i, r := range replicas {
		reads.Go(func() error {
			if err := r.Raft().Barrier(ctx); err != nil {
				return err
			}
			state := r.State()
			moment, floor := shard.LatestMoment(r.Timeline()), state.History().Floor() // First, so that the cut has them.
			index, runningSum := state.RunningSum()
			all := state.Segments()
			report.Shards[i] = &pb.ShardReport{
				Index: index, Entries: state.Count(), Segments: uint64(len(all)), Archived: state.Archived(),
				LastSegment: lastOf(all, uint64(len(all))), RunningSum: runningSum, Moment: moment, Floor: floor,
			}
			return nil
		})
	}
	return report, reads.Wait()
}

func (src *source) readLog(ctx context.Context, r *replica.Replica, order *pb.BackupOrder) (*pb.BackupReport, error) {
	// A follower applies a moment after its leader.
	ctx, cancel := context.WithTimeout(ctx, followerTime)
	defer cancel()
	for r.State().Mark().Index < order.Through && syncx.Sleep(ctx, 10*time.Millisecond) {
		continue
	}
	applied := r.State().Mark().Index
	after := multiraft.Mark{Index: order.After.GetIndex(), Term: order.After.GetTerm()}
	report := &pb.BackupReport{Shards: []*pb.ShardReport{{Index: applied}}}
	batches, reached, err := r.Committed(after, min(applied, cmp.Or(order.Through, applied)), logPartBytes)
	if errors.Is(err, multiraft.ErrTrimmed) {
		return report, nil
	} else if err != nil {
		return nil, err
	}
	entries := pb.Encode(&pb.LogEntries{Batches: batches})
	report.Log = &pb.LogPart{
		After: after.Index, Through: &pb.CopyMark{Index: reached.Index, Term: reached.Term}, Data: src.compressor.EncodeAll(entries, nil), Bytes: uint64(len(entries)),
	}
	return report, nil
}

// sendState sends the last part only if all of the copy could be read.
func (src *source) sendState() error {
	state, data := src.state, make([]byte, frameBytes)
	src.state = nil
	defer state.Close()
	for last := false; !last; {
		part := bytes.NewBuffer(data[:0])
		_, err := io.CopyN(part, state, frameBytes-bytes.MinRead)
		if last = errors.Is(err, io.EOF); err != nil && !last {
			return err
		}
		if err := src.out.send(pb.Encode(&pb.StatePart{Data: src.compressor.EncodeAll(part.Bytes(), nil), Last: last, Bytes: uint64(part.Len())})); err != nil {
			return err
		}
	}
	return nil
}
