package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// DefaultRate is how many MiB a second a backup reads.
const DefaultRate = 32

const (
	// stallTime bounds a backup that gets nowhere, or whose reader takes nothing.
	stallTime  = time.Minute
	pieceBytes = 1 << 20
	// expiryNotice lets every leader hear of a backup before its cut. One that has not may let the cut's oldest segments expire.
	expiryNotice = 2 * time.Second
)

// Config is a server, as backups need it.
type Config struct {
	Cluster, Site string
	Shards        int
	Map           func() *pb.SiteMap
	Roster        *membership.Roster
	Replicas      *replica.Set
	// Dial opens a stream that another server passes to Serve.
	Dial func(ctx context.Context, server string) (io.ReadWriteCloser, error)
	// ReadSegment returns a sound copy from wherever there is one, or says that the segment is lost.
	ReadSegment func(context.Context, segment.Info) ([]byte, error)
	// Archive is nil if the site has none.
	Archive archive.Store
	// Period is that after which history expires, or 0. The continuous backup reaches back for half of it at most.
	Period   time.Duration
	AskShard func(context.Context, uint32, *pb.Query) (*pb.Answer, error)
	// KeyUses returns all that the site's servers know of who has used keys.
	KeyUses func() []*pb.KeyUse
	// WentBack is as in replica.Outside.
	WentBack func(evidence string, at time.Time) bool
	Clock    env.Clock
	Log      *slog.Logger
}

// Service takes backups, and gives this server's shards to those that others take.
type Service struct {
	Config
	tasks  *syncx.Group
	taking atomic.Bool
	// standing is nil unless this server keeps the continuous backup.
	standing atomic.Pointer[Standing]
	// lastPointer is the number at which a search for that begins.
	lastPointer atomic.Int64
}

// New returns a service, which must be closed.
func New(cfg Config) *Service { return &Service{Config: cfg, tasks: syncx.NewGroup()} }

// Taking reports whether this server is taking a single backup.
func (s *Service) Taking() bool { return s.taking.Load() }

// Close ends this server's part in every backup.
func (s *Service) Close() { s.tasks.Stop() }

// Take takes a backup of the site, or goes on with one. A server takes one at a time.
func (s *Service) Take(ctx context.Context, req *tesselv1.BackupRequest, send func(*tesselv1.BackupPiece) error) error {
	var progress *pb.BackupProgress
	if len(req.Resume) > 0 {
		if progress = new(pb.BackupProgress); progress.UnmarshalVT(req.Resume) != nil || progress.Continuous || req.ToArchive != (len(progress.Parts) > 0) {
			return errBadResume
		}
	}
	if req.ToArchive && s.Archive == nil {
		return refusal.New(refusal.Invalid, "this server's settings name no archive")
	}
	if req.ToArchive && s.Map().GetDrill() {
		return refusal.New(refusal.WrongState, "this site is a drill, and its archive may be the live site's; back it up to a file")
	}
	st, err := s.newStream(progress, req.MibPerSecond)
	if err != nil {
		return err
	}
	st.allowMissing = req.AllowMissing
	if s.taking.Swap(true) {
		return refusal.New(refusal.Overloaded, "this server is taking a backup already")
	}
	ctx, cancel := context.WithCancel(ctx)
	finish := sync.OnceFunc(func() {
		cancel()
		s.taking.Store(false)
	})
	defer finish()
	defer st.hangUp()
	watched := func(piece *tesselv1.BackupPiece) error {
		// A write to a reader that has stopped never returns, so the timer makes way for the next backup.
		defer time.AfterFunc(stallTime, finish).Stop()
		err := send(piece)
		if err != nil {
			cancel()
		}
		return err
	}
	if s.Period > 0 && progress == nil {
		syncx.Sleep(ctx, expiryNotice)
	}
	take := st.toFile
	if req.ToArchive {
		take = st.toArchive
	}
	switch err := take(ctx, watched); {
	case isFinal(err), errors.Is(err, errLostSegment) && ctx.Err() == nil: // Another server would get no further.
		return refusal.New(refusal.WrongState, "%v", err)
	case err != nil:
		return refusal.New(refusal.Unavailable, "the backup broke off: %v", err)
	}
	return nil
}

func (st *stream) toFile(ctx context.Context, send func(*tesselv1.BackupPiece) error) error {
	st.deliver = func(ctx context.Context) error {
		for st.unsent.Len() > 0 && ctx.Err() == nil {
			piece := &tesselv1.BackupPiece{Data: bytes.Clone(st.unsent.Next(pieceBytes))}
			if piece.Continued = st.unsent.Len() > 0; !piece.Continued {
				piece.Resume = pb.Encode(st.saved())
			}
			if err := send(piece); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
	if st.progress.Cut == nil {
		if err := st.insist(ctx, st.reachCut); err != nil {
			return err
		}
	}
	if err := st.insist(ctx, st.copySegments); err != nil || st.progress.Ended {
		return err
	}
	st.progress.Ended = true
	return st.write(ctx, &pb.BackupRecord{Record: &pb.BackupRecord_End{End: true}})
}

// toArchive sends a piece whenever it has got further.
func (st *stream) toArchive(ctx context.Context, send func(*tesselv1.BackupPiece) error) error {
	shelf := st.catalog()
	tell := func() error { return send(&tesselv1.BackupPiece{Resume: pb.Encode(st.saved())}) }
	st.deliver = func(ctx context.Context) error {
		stored, err := st.storeParts(ctx)
		if stored != nil {
			err = cmp.Or(send(&tesselv1.BackupPiece{Resume: stored}), err)
		}
		return err
	}
	if st.progress.Cut == nil {
		if err := st.insist(ctx, st.reachStoredCut); err != nil {
			return err
		}
	}
	for before := uint64(0); ; {
		var shards []*pb.ShardReport
		if err := st.insist(ctx, func(ctx context.Context) (err error) {
			shards, err = st.askAll(ctx, pb.BackupOrder_REPORT)
			return err
		}); err != nil {
			return err
		}
		lacking := unarchived(st.progress.Cut, shards)
		if lacking == 0 {
			break
		}
		if lacking != before {
			if err := tell(); err != nil {
				return err
			}
		}
		if before = lacking; !syncx.Sleep(ctx, followEvery) {
			return ctx.Err()
		}
	}
	lacks := new(pb.BackupSummary)
	for shard := range uint32(st.Shards) {
		var missing []string
		if err := st.insist(ctx, func(ctx context.Context) (err error) {
			missing, err = st.replaceLost(ctx, shard, tell)
			return err
		}); err != nil {
			return err
		}
		addMissing(lacks, missing...)
	}
	var name string
	if err := st.insist(ctx, func(ctx context.Context) (err error) {
		name, _, err = shelf.publish(ctx, st.saved(), st.Clock.Now(), &st.lastPointer)
		return err
	}); err != nil {
		return err
	}
	if err := shelf.prune(ctx, st.progress, st.Clock.Now(), &st.lastPointer); err != nil {
		st.Log.Warn("could not delete what earlier backups left in the archive", "error", err)
	}
	return send(&tesselv1.BackupPiece{Name: name, Taken: st.progress.Cut.Taken, MissingSegments: lacks.MissingSegments, MissingObjects: lacks.MissingObjects})
}

var errLostSegment = errors.New("the archive has lost a segment, and no server could supply it")

// replaceLost uploads the segments of a shard's cut that the archive's listing shows to be bad, and names those that have no copy.
func (st *stream) replaceLost(ctx context.Context, shard uint32, tell func() error) (missing []string, _ error) {
	if st.progress.Cut.Shards[shard].Segments == 0 {
		return nil, nil
	}
	archived := archiver.Segments{Store: st.Archive, Site: st.Site}
	sizes, err := archived.Sizes(ctx, shard)
	if err != nil {
		return nil, err
	}
	list, err := st.listSegments(ctx, shard)
	if err != nil {
		return nil, err
	}
	for _, info := range list.All() {
		if archived.Listed(sizes, info) == nil || list.Expired(info) {
			continue
		}
		switch data, err := st.readSegment(ctx, list, info); {
		case st.leavesOut(info, err) && info.IsDigests():
		case st.leavesOut(info, err):
			missing = append(missing, archived.Name(info))
		case err != nil:
			return nil, fmt.Errorf("%w: %w", errLostSegment, err)
		default:
			if err := archived.Put(ctx, info, data); err != nil {
				return nil, err
			}
			st.wroteAt = st.Clock.Uptime()
		}
		if err := tell(); err != nil {
			return nil, err
		}
	}
	return missing, tell()
}

// unarchived counts the segments of a cut that the archive lacks, by a later report.
func unarchived(cut *pb.Cut, now []*pb.ShardReport) (segments uint64) {
	for shard, then := range cut.Shards {
		segments += then.Segments - min(then.Segments, now[shard].GetArchived())
	}
	return segments
}
