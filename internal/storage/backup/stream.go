package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// followEvery is how often the shards' logs are read. At a site's peak they keep seconds.
	followEvery = 500 * time.Millisecond
	// A stream tries again after retryPause, and gives up when it has written nothing for giveUpAfter.
	retryPause  = 100 * time.Millisecond
	giveUpAfter = 20 * time.Second
)

var errOutrun = errors.New("a shard's log was trimmed before the backup had read it")

// stream writes a backup's records. It holds nothing on other servers between two records,
// but for the copy of one shard, so its progress is all that another needs to go on.
type stream struct {
	leaders
	progress *pb.BackupProgress
	// unsent is what frames has written, and deliver has not yet taken.
	unsent  bytes.Buffer
	frames  *frameWriter
	deliver func(context.Context) error
	// atCut says that the last record is a cut.
	atCut bool
	// allowMissing says that the reader can be told of lost segments.
	allowMissing bool
	// uploads are the parts on their way to an archive, oldest first.
	uploads []*upload
	// pace holds back copies and segments. Logs cannot wait.
	pace              *rate.Limiter
	followed, wroteAt time.Duration
	// removed names the servers that the site had removed when this process took the stream up.
	removed []string
}

func (s *Service) removedServers() (names []string) {
	for _, server := range s.Map().GetServers() {
		if server.State == tesselv1.ServerState_REMOVED {
			names = append(names, server.Name)
		}
	}
	return names
}

// newStream goes on from some progress, or from the start if that is nil.
func (s *Service) newStream(progress *pb.BackupProgress, mibPerSecond uint32) (*stream, error) {
	st := &stream{leaders: leaders{Service: s}, progress: progress, pace: rate.NewLimiter(rate.Limit(cmp.Or(mibPerSecond, DefaultRate))*(1<<20), 2*frameBytes)}
	st.frames, st.removed = newFrameWriter(&st.unsent), s.removedServers()
	siteID := s.Map().GetSiteId()
	switch {
	case siteID == 0:
		return nil, refusal.New(refusal.Unavailable, "this server does not know its site yet")
	case progress == nil:
		now := s.Clock.Now()
		st.progress = &pb.BackupProgress{SiteId: siteID, Era: s.Map().GetEra(), Format: s.Map().Active(), BeganUnixMs: now.UnixMilli(), Whole: make([]bool, s.Shards)}
		for range s.Shards {
			st.progress.Marks = append(st.progress.Marks, new(pb.CopyMark))
		}
		manifest := &pb.Manifest{Cluster: s.Cluster, Site: s.Site, Taken: timestamppb.New(now), Shards: uint32(s.Shards), Founding: s.Map().GetFounding(), Removed: st.removed}
		for _, server := range s.Map().GetServers() {
			if server.State != tesselv1.ServerState_REMOVED && server.Address != "" && !s.Map().GetDrill() {
				manifest.Addresses = append(manifest.Addresses, server.Address)
			}
		}
		if m := s.Map(); m.GetDrill() {
			manifest.ForkedUnixMs, manifest.DrillOf = m.BackupUnixMs, m.DrillOf
		}
		return st, st.frames.begin(manifest)
	case progress.SiteId != siteID || len(progress.Marks) != s.Shards || len(progress.Whole) != s.Shards || progress.Offset < 0 ||
		progress.Cut != nil && len(progress.Cut.Shards) != s.Shards || st.frames.sum.UnmarshalBinary(progress.Checksum) != nil:
		return nil, errBadResume
	}
	progress.Era = s.Map().GetEra() // An earlier release noted none.
	return st, nil
}

var errBadResume = refusal.New(refusal.Invalid, "that is no backup of this site to resume")

// saved is the progress, up to the last record that was written.
func (st *stream) saved() *pb.BackupProgress {
	st.progress.Checksum, _ = st.frames.sum.MarshalBinary()
	return st.progress
}

// write follows the change that a record makes to the progress.
func (st *stream) write(ctx context.Context, record *pb.BackupRecord) error {
	if err := st.frames.send(pb.Encode(record)); err != nil {
		return err
	}
	st.atCut = record.GetCut() != nil
	if err := st.deliver(ctx); err != nil {
		return err
	}
	if record.GetLog() == nil { // Logs grow, whether or not the backup gets anywhere.
		st.wroteAt = st.Clock.Uptime()
	}
	return nil
}

// insist repeats some work through failovers. The work must go on from the progress.
func (st *stream) insist(ctx context.Context, work func(context.Context) error) error {
	for st.wroteAt = st.Clock.Uptime(); ; {
		err := work(ctx)
		if err == nil || isFinal(err) {
			return err
		}
		if errors.Is(err, errOutrun) {
			st.Log.Warn("a backup has fallen behind, and copies a shard again")
		}
		if st.hangUp(); st.Clock.Uptime()-st.wroteAt > giveUpAfter || !syncx.Sleep(ctx, retryPause) {
			return err
		}
	}
}

// reachCut writes all that is missing up to a new cut.
func (st *stream) reachCut(ctx context.Context) error {
	for shard := slices.Index(st.progress.Whole, false); shard >= 0; shard = slices.Index(st.progress.Whole, false) {
		if err := st.copyState(ctx, uint32(shard)); err != nil {
			return err
		}
	}
	cut, err := st.cut(ctx)
	if err != nil {
		return err
	}
	if err := st.copyLogs(ctx, -1, cut); err != nil {
		return err
	}
	st.progress.Cut = cut
	return st.write(ctx, &pb.BackupRecord{Record: &pb.BackupRecord_Cut{Cut: cut}})
}

// copyState reads one shard, so a backup keeps one core of one server busy at most.
func (st *stream) copyState(ctx context.Context, shard uint32) error {
	leader, err := st.leaderOf(shard)
	if err != nil {
		return err
	}
	l, err := st.dial(ctx, leader)
	if err != nil {
		return err
	}
	defer l.close()
	report, err := l.order(&pb.BackupOrder{Stage: pb.BackupOrder_SEND_STATE, Shards: []uint32{shard}})
	if err != nil {
		return err
	}
	if report.Mark.GetIndex() == 0 {
		return fmt.Errorf("shard %d has not begun", shard)
	}
	st.progress.Marks[shard] = report.Mark
	for mark := report.Mark; !st.progress.Whole[shard]; mark = nil {
		part := new(pb.StatePart)
		if err := l.use(func() error { return l.in.receive(part) }); err != nil {
			return err
		}
		if err := st.pace.WaitN(ctx, len(part.Data)); err != nil {
			return err
		}
		part.Mark, st.progress.Whole[shard] = mark, part.Last
		st.progress.StateBytes += part.Bytes
		if err := st.write(ctx, &pb.BackupRecord{Shard: shard, Record: &pb.BackupRecord_State{State: part}}); err != nil {
			return err
		}
		// Another shard's failover is no reason to give this copy up.
		if st.followLogs(ctx, int(shard)) != nil {
			st.hangUp()
			if err := st.deliver(ctx); err != nil {
				return err
			}
		}
		if st.progress.Marks[shard].Index == 0 {
			return errOutrun
		}
	}
	return nil
}

// copySegments writes all that were sealed by the cut.
func (st *stream) copySegments(ctx context.Context) error {
	for p := st.progress; int(p.Shard) < st.Shards; p.Shard, p.Segments = p.Shard+1, 0 {
		list, err := st.listSegments(ctx, p.Shard)
		for all := list.All(); err == nil && p.Segments < uint64(len(all)); {
			err = st.copySegment(ctx, list, all[p.Segments])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A backup that meets one of these would get no further on another server.
var (
	errAbandoned = errors.New("servers were abandoned meanwhile, with some of the backup's history; take another")
	errExpired   = errors.New("some of the backup's history has expired meanwhile; take another")
)

func isFinal(err error) bool { return errors.Is(err, errAbandoned) || errors.Is(err, errExpired) }

// forcedSince reports whether a shard's count of segments may be of another history than it was at a cut.
func forcedSince(cut, now *pb.ShardReport) bool {
	return multiraft.Forcings(cut.GetIndex()) != multiraft.Forcings(now.GetIndex())
}

// listSegments returns those that a shard had sealed by the cut.
func (st *stream) listSegments(ctx context.Context, shard uint32) (list segment.List, _ error) {
	cut := st.progress.Cut.Shards[shard]
	list = list.WithFloor(cut.Floor)
	for count, skip := cut.Segments, uint64(0); skip < count; skip = uint64(len(list.All())) {
		report, err := st.ask(ctx, shard, &pb.BackupOrder{Stage: pb.BackupOrder_LIST_SEGMENTS, Skip: skip, Through: count})
		if err != nil {
			return list, err
		}
		if slices.ContainsFunc(report.Shards, func(now *pb.ShardReport) bool { return forcedSince(cut, now) && now.LastSegment != cut.LastSegment }) {
			return list, errAbandoned
		}
		if slices.ContainsFunc(report.Shards, func(now *pb.ShardReport) bool { return now.Floor > cut.Floor }) {
			return list, errExpired
		}
		if len(report.Segments) == 0 {
			return list, fmt.Errorf("the leader of shard %d is behind", shard)
		}
		for _, name := range report.Segments[:min(uint64(len(report.Segments)), count-skip)] {
			info, _ := segment.ParseName(name)
			list = list.With(info)
		}
	}
	return list, nil
}

// leavesOut reports whether a backup goes on without a segment that could not be read.
// Digests may have been replaced since the cut, and a restored site makes them again.
func (st *stream) leavesOut(info segment.Info, why error) bool {
	return st.allowMissing && errors.Is(why, segment.ErrLost) || info.IsDigests() && why != nil || errors.Is(why, errNeedless)
}

var errNeedless = errors.New("it has expired, or larger digests have taken its place")

func (st *stream) readSegment(ctx context.Context, list segment.List, info segment.Info) ([]byte, error) {
	if list.Needless(info) {
		return nil, errNeedless
	}
	return st.ReadSegment(ctx, info)
}

func (st *stream) leftOut(list segment.List, info segment.Info) *pb.SegmentPart {
	if !info.IsDigests() && !list.Expired(info) {
		return &pb.SegmentPart{Name: info.Name(), Lost: true}
	}
	return &pb.SegmentPart{Name: segment.Info{Bytes: 1}.Name(), Data: []byte{0}, StandsFor: info.Name()}
}

func (st *stream) copySegment(ctx context.Context, list segment.List, info segment.Info) error {
	p := st.progress
	data, err := st.readSegment(ctx, list, info)
	if st.leavesOut(info, err) && ctx.Err() == nil {
		p.Segments, p.Offset = p.Segments+1, 0
		return st.write(ctx, &pb.BackupRecord{Shard: p.Shard, Record: &pb.BackupRecord_Segment{Segment: st.leftOut(list, info)}})
	}
	if err != nil {
		return err
	}
	if p.Offset >= info.Bytes {
		return errBadResume
	}
	for part := range slices.Chunk(data[p.Offset:], frameBytes) {
		if err := st.pace.WaitN(ctx, len(part)); err != nil {
			return err
		}
		record := &pb.BackupRecord{Shard: p.Shard, Record: &pb.BackupRecord_Segment{Segment: &pb.SegmentPart{Name: info.Name(), Offset: p.Offset, Data: part}}}
		if p.Offset += int64(len(part)); p.Offset == info.Bytes {
			p.Segments, p.Offset = p.Segments+1, 0
		}
		if err := st.write(ctx, record); err != nil {
			return err
		}
	}
	return nil
}
