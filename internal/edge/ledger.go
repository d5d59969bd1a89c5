package edge

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/spool"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// inTouchBytes is the backlog up to which a new step will be saved soon.
const inTouchBytes = 256 << 10

// ledger is all that a tractor knows of its subject. What must survive a reboot
// changes only by a record that goes to the spool, and is rebuilt from those.
type ledger struct {
	// keyRules is the site's last word. No chosen key is granted or released without a link, so it need not be stored.
	keyRules atomic.Pointer[pb.KeyRules]

	*Config
	self   *tesselv1.Host
	data   *datadir.Folder
	spool  *spool.Spool
	clock  *siteClock
	tasks  *syncx.Group
	queued queuedIDs
	// damage is nil unless some waits to be salvaged.
	damage atomic.Pointer[damage]
	// changed fires when an entry is flushed, saved or rejected, or the lease is renewed.
	changed                                                syncx.Signal
	flushDue, uploadDue, stewardDue, learnDue, strandedDue syncx.Bell

	mu sync.Mutex
	durable
	flusher
	stockroom
	archive
	answers

	// run is the host's. It is 0 from a loss until the host has given the old one up.
	run uint64
	// begunAt is the position at which run last began an epoch.
	begunAt                uint64
	online                 bool
	leaseUntil, quietUntil time.Duration
	// releaseWanted says that a commitment waits for the tractor to be in touch.
	releaseWanted bool
	// windingUp says that requests go to the site, so that the upload of a chain that is to end can catch up.
	windingUp bool
	// stopping says that nothing more may be released.
	stopping bool
	// inboxBehind says that the shard's inbox has more than was stocked.
	inboxBehind bool
	// hearing names the commitment of each report that waits for its step.
	hearing []string
	// heardFloor is the site's latest word on which history it has.
	heardFloor uint64
	// heardFormat is its latest word on its format, as in pb.Standing. format is that of the next step, for the host.
	heardFormat uint32
	format      atomic.Uint32
	// heardTime says that this process has looked at its inbox, and knows the site's time.
	heardTime bool
}

// durable is what the spool's records add up to.
type durable struct {
	// mirror is nil if the tractor has no chain: it is new, or its steps were rejected.
	mirror *shard.Mirror
	// head is the position of the newest entry, even if the chain was lost since.
	head uint64
	// tail holds the encoded entries after the snapshot.
	snapshot *tesselv1.Snapshot
	tail     [][]byte
	// resumed is the snapshot, if that is a replay's progress which the spool lacks.
	resumed  *tesselv1.Snapshot
	requests requestMemory
	// reserved is what is left of pb.Base.Reserved.
	reserved map[uint64]uint64
	// forgotten is the latest position in this chain of a request that is only a mark now.
	forgotten uint64
	// unlearnt is the part of the journal whose ids are neither in the memory nor marked, or nil.
	unlearnt *pb.Recall
	// epochFloor names the site's history as of the last base, and forked says that the site has since had another, by a restore or a forced recovery.
	epochFloor uint64
	forked     bool
	stocked    uint64
	// Until claimedAt is saved the subject may not be the tractor's, so it records nothing more.
	claimedAt uint64
	ousted    bool
	// These are as in the last base.
	forcings        uint64
	abandonedUnixMS int64
	// allowsUndated is as in the last pb.Standing. It is kept on no disk, so after a start it waits for a link.
	allowsUndated bool
	// siteFormat is as in pb.Base.
	siteFormat uint32
	// lostEpoch is as in pb.Loss.
	lostEpoch uint64
	// Everything before the offset synced has its verdict, and the entries up to saved are saved.
	synced, saved uint64
	// salvaged is the offset before which the spool is damaged.
	salvaged uint64
}

// claims reports whether this run has begun an epoch, and has not handed over.
func (l *ledger) claims() bool { return l.mirror != nil && l.run != 0 && l.mirror.Holder() == l.run }

func (l *ledger) holds() bool { return l.claims() && l.saved >= l.claimedAt }

// trusted reports whether what the tractor takes for saved is in the site's journal, for all that it knows.
// A loss of saved steps may be why a chain ended, and only the next base settles that.
func (l *ledger) trusted() bool { return l.mirror != nil && !l.forked }

// confirmed reports whether the shard has saved the start of this run's epoch.
func (l *ledger) confirmed() bool { return l.claims() && l.saved >= l.begunAt }

func (l *ledger) backlog() uint64 { return l.end - l.synced }

func (l *ledger) backlogSteps() uint64 {
	if l.mirror == nil {
		return 0
	}
	return l.head - l.saved
}

func (l *ledger) inTouch() bool { return l.online && l.backlog() <= inTouchBytes }

// idle reports whether nothing of an earlier chain is left to do, so that a new one may begin.
func (l *ledger) idle() bool { return !l.claims() && l.run != 0 && l.backlog() == 0 && l.onHost == 0 }

// mayStart reports whether the run may start an action whose release is saved. Its end must be known to be late or not.
func (l *ledger) mayStart() bool {
	now := l.Env.Clock.Uptime()
	return l.confirmed() && l.heardTime && now < l.leaseUntil && now >= l.quietUntil
}

// vouchesFor reports whether a lifetime of this tractor starts nothing under any run but the present one.
func (l *ledger) vouchesFor(host *tesselv1.Host) bool {
	return host.Boot == l.self.Boot || slices.Contains(l.data.StoppedBoots, host.Boot)
}

// replay applies a record from the spool.
func (l *ledger) replay(record *pb.SpoolRecord) error {
	switch r := record.Record.(type) {
	case *pb.SpoolRecord_Step:
		entry := new(tesselv1.Entry)
		if err := entry.UnmarshalVTUnsafe(r.Step.Entry); err != nil || l.mirror == nil {
			return fmt.Errorf("%w: entry %d cannot be used", spool.ErrDamaged, r.Step.Position)
		}
		if denied := l.applyStep(r.Step, entry); denied != nil {
			return fmt.Errorf("%w: entry %d: %w", spool.ErrDamaged, r.Step.Position, denied.Refusal)
		}
	case *pb.SpoolRecord_Snapshot:
		if l.isOfHead(r.Snapshot) { // Version 5 could write one whose step it had dropped.
			l.snapshot, l.tail = r.Snapshot, nil
		}
	case *pb.SpoolRecord_Stock:
		l.applyStock(r.Stock)
	case *pb.SpoolRecord_Base:
		l.applyBase(r.Base)
	case *pb.SpoolRecord_Loss:
		l.applyLoss(r.Loss)
	case *pb.SpoolRecord_Progress:
		l.synced, l.saved = r.Progress.Offset, r.Progress.Saved
	case *pb.SpoolRecord_Restored:
		l.forked = true
	case *pb.SpoolRecord_SiteFormat:
		l.applyFormat(r.SiteFormat)
	case *pb.SpoolRecord_Spared:
		l.applySpared(r.Spared)
	case *pb.SpoolRecord_Contested:
		l.requests.contest(r.Contested.Id, r.Contested.Receipt.Position)
	case *pb.SpoolRecord_Report:
	default:
		return fmt.Errorf("the spool in %s has a kind of record that this version does not know", l.DataDir)
	}
	return nil
}

func (l *ledger) isOfHead(snapshot *tesselv1.Snapshot) bool {
	if l.mirror == nil {
		return false
	}
	_, hash := l.mirror.Head()
	return bytes.Equal(snapshot.GetHash(), hash[:])
}

func (l *ledger) applyStep(step *pb.SpooledStep, entry *tesselv1.Entry) (denied *pb.Result) {
	if denied := l.mirror.Step(&pb.Step{Subject: l.Subject, PreviousHash: step.PreviousHash, Entry: step.Entry}, entry); denied != nil {
		return denied
	}
	l.head, l.tail = step.Position, append(l.tail, step.Entry)
	l.queued.follow(entry)
	if id := entry.Request.GetId(); id != nil && entry.Takes != 0 {
		delete(l.reserved, shard.KeyOfID(id.Name, id.Sequence))
	}
	// The spool of an earlier version may have steps that take what was stocked before.
	if entry.Begin.GetHost().GetVersion() >= 4 {
		l.unstock()
	}
	if entry.Parked != nil || slices.ContainsFunc(entry.Commitments, (*tesselv1.CommitmentChange).GetHandlerRetried) {
		l.outdatedAt = step.Position
	}
	// The entry that clears the copy of a request that has run is not its result.
	if entry.Request.GetId() != nil && (entry.Takes == 0 || !shard.IsAnsweredAt(entry.Request.Refusal)) {
		remembered := shard.Remember(entry)
		remembered.Receipt.ProvisionalRun = entry.Run
		l.requests.add(remembered, l.Env.Clock.Uptime())
	}
	return nil
}

// applyBase takes a base whose tail is whole, and encoded.
func (l *ledger) applyBase(base *pb.Base) {
	now := l.Env.Clock.Uptime()
	if base.EpochFloor == l.epochFloor && base.AbandonedUnixMs > l.abandonedUnixMS {
		l.requests.supersede() // Those that are left come back with the base, or as marks.
	}
	if base.EpochFloor != l.epochFloor || base.Forcings != l.forcings {
		l.allowsUndated = false
		l.requests.keepOnlyUnsaved()
	}
	l.epochFloor, l.forked, l.unlearnt, l.forgotten = base.EpochFloor, false, base.Rest, 0
	l.reserved, l.forcings, l.abandonedUnixMS = base.Reserved, base.Forcings, base.AbandonedUnixMs
	clear(l.queued)
	l.applyFormat(base.SiteFormat)
	// Oldest first, since the first result of a request that ran twice stands.
	for _, remembered := range slices.Backward(base.Requests) {
		l.requests.add(remembered, now)
	}
	image := base.Image
	if image == nil {
		return
	}
	l.mirror, l.snapshot, l.tail = shard.NewMirror(l.Subject, image, l.Format()), image.Snapshot, nil
	for _, entry := range image.Tail {
		l.tail = append(l.tail, entry.Raw)
	}
	l.head, l.saved, l.claimedAt = image.Position, image.Position, image.Position+1
	l.stocked, l.ousted, l.lostEpoch, l.stockroom = 0, false, 0, stockroom{outdatedAt: image.Position}
}

func (l *ledger) applyLoss(loss *pb.Loss) {
	l.mirror, l.snapshot, l.tail = nil, nil, nil
	l.saved, l.ousted, l.lostEpoch = loss.Saved, loss.Ousted, loss.LostEpoch
	l.requests.reject(loss.Saved)
}

// begin appends the entry that starts this run's epoch. The host never writes
// one itself, so that no request rides on an entry that may well be denied.
func (l *ledger) begin(earlier *pb.Run) error {
	position, hash := l.mirror.Head()
	entry := &tesselv1.Entry{
		Position: position + 1, Epoch: l.mirror.Epoch() + 1, Run: l.run, Time: timestamppb.New(l.clock.Now()),
		Begin: &tesselv1.Begin{Host: l.self, Unvouched: earlier != nil && !l.vouchesFor(earlier.Host)},
	}
	step := &pb.SpooledStep{Position: entry.Position, PreviousHash: hash[:], Entry: pb.Encode(entry)}
	if denied := l.applyStep(step, entry); denied != nil {
		return fmt.Errorf("beginning epoch %d: %w", entry.Epoch, denied.Refusal)
	}
	l.begunAt, l.leaseUntil, l.quietUntil = entry.Position, 0, 0
	l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_Step{Step: step}}, nil)
	return nil
}

// adopt starts a new chain from what the shard has.
func (l *ledger) adopt(base *pb.Base) error {
	l.mu.Lock()
	defer l.unlock()
	// No start may find the base without this. It would take the verdicts on the last chain for the new one's.
	l.noteProgress()
	base.SiteFormat = l.heardFormat
	l.applyBase(base)
	l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_Base{Base: base}}, nil)
	l.learnDue.Ring()
	return l.begin(base.Image.Authority.GetHolder())
}

// askBase asks only for the ids that the tractor lacks.
func (l *ledger) askBase() *pb.GetBase {
	l.mu.Lock()
	defer l.mu.Unlock()
	ask := &pb.GetBase{Subject: l.Subject, RequestsAfter: l.saved, EpochFloor: l.epochFloor, Forcings: l.forcings, Version: l.self.Version}
	if l.unlearnt != nil {
		ask.RequestsAfter = l.unlearnt.After
	}
	return ask
}

// noteHistory takes the site's word on which history it has. After a forced recovery, a chain that has not handed over is kept or ended by its shard.
func (l *ledger) noteHistory(s *pb.Standing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heardFloor, l.allowsUndated = s.EpochFloor, s.AllowsUndated
	if l.trusted() && (s.EpochFloor > l.epochFloor || s.Forcings > l.forcings && l.mirror.Holder() == 0 && l.head == l.saved) {
		l.forked = true
		l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_Restored{Restored: true}}, nil)
	}
}

// lose ends the chain. The caller must then end the host's run.
func (l *ledger) lose(loss *pb.Loss) {
	loss.Saved = l.saved
	l.applyLoss(loss)
	l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_Loss{Loss: loss}}, nil)
	l.run, l.windingUp = 0, false
	l.passVerdicts()
	l.changed.Fire()
}

func (l *ledger) setRun(run uint64) {
	l.mu.Lock()
	defer l.unlock()
	l.run = run
	l.stewardDue.Ring()
}

func (l *ledger) setOnline(online bool) {
	l.mu.Lock()
	defer l.unlock()
	if l.online = online; !online {
		l.windingUp = false
		l.stopHoping(time.Time{})
	}
	l.changed.Fire()
}

// takeReleaseWish reports whether a commitment that had to wait can now be released.
func (l *ledger) takeReleaseWish() bool {
	if !l.releaseWanted || !l.inTouch() || !l.mayStart() {
		return false
	}
	l.releaseWanted = false
	return true
}
