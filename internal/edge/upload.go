package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/spool"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// liveBytes is how much may be waiting and still go at once, without credit.
	liveBytes = 16 << 10
	// maxUploads is how many are under way at once.
	maxUploads = 8
	// resendPause spaces the tries of an upload that the site refuses whole.
	resendPause = time.Second
	// noteAfter is how long a single step's verdict waits to go to the disk with a later record.
	noteAfter = 10 * time.Second
)

// uploader sends the spool to the shard during one session, from where the last one got to.
type uploader struct {
	*Tractor
	session uploadLink
	// next is the offset of the first frame that is not yet sent.
	next     uint64
	underWay []*batch
	// rejecting says that the latest steps to get a verdict were rejected.
	rejecting bool
	// refusal is why the shard last took an upload neither for saved nor for rejected, and resendAt when to try again.
	refusal  *tesselv1.Refusal
	resendAt time.Time
	noting   *time.Timer
}

// uploadLink is what an uploader needs of an uplink.Session.
type uploadLink interface {
	TakeCredit() bool
	WantCredit(bool)
	Upload(_ *pb.Upload, onCredit bool, done func(*pb.Result))
}

// batch is one upload.
type batch struct {
	*pb.Upload
	// first is the position of its first entry, and end the offset after it.
	first, end uint64
	last       *pb.SpooledStep
	undated    bool
	result     atomic.Pointer[pb.Result]
}

func (u *uploader) run(ctx context.Context) error {
	for {
		u.land()
		if pause := time.Until(u.resendAt); pause > 0 && !syncx.Sleep(ctx, pause) {
			return nil
		}
		if err := u.send(); err != nil {
			return fmt.Errorf("reading the spool: %w", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-u.ledger.uploadDue:
		}
	}
}

func (u *uploader) send() error {
	l := u.ledger
	l.mu.Lock()
	synced := l.synced
	l.mu.Unlock()
	if len(u.underWay) == 0 {
		u.next = synced
	}
	_, end := l.spool.Span()
	for u.next < end && len(u.underWay) < u.window() {
		onCredit := end-u.next > liveBytes
		if onCredit && !u.session.TakeCredit() {
			break
		}
		b, err := u.read(end)
		if errors.Is(err, spool.ErrDamaged) {
			l.noteDamage(&damage{u.next, err})
			b = &batch{Upload: &pb.Upload{Subject: u.cfg.Subject}, end: u.next} // It gives the credit back.
			end, u.resendAt = u.next, time.Now().Add(retryPause)
		} else if err != nil {
			return err
		}
		if b.Anchored = len(u.underWay) == 0; b.undated {
			b.Sent = l.clock.moment()
		}
		u.next, u.underWay = b.end, append(u.underWay, b)
		landed := func(result *pb.Result) {
			b.result.Store(result)
			l.uploadDue.Ring()
		}
		if onCredit || len(b.Entries)+len(b.Reports) > 0 || b.Snapshot != nil {
			u.session.Upload(b.Upload, onCredit, landed)
		} else {
			landed(pb.Accepted)
		}
	}
	u.session.WantCredit(u.next+liveBytes < end)
	return nil
}

// window is how many uploads may be under way. Rejected steps are listed only if they are anchored,
// since their evidence must be taken in order, so any that went behind another would be sent in vain.
func (u *uploader) window() int {
	if u.rejecting {
		return 1
	}
	return maxUploads
}

// read makes a batch of the next frames, up to an offset or the end of their chain.
func (u *uploader) read(end uint64) (*batch, error) {
	frames, err := u.ledger.spool.Read(u.next, int(min(uplink.CreditBytes, end-u.next)))
	if err != nil {
		return nil, err
	}
	b := &batch{Upload: &pb.Upload{Subject: u.cfg.Subject}}
	for _, frame := range frames {
		var spooled pb.Spooled
		if err := spooled.UnmarshalVTUnsafe(frame.Data); err != nil && frame.Offset >= u.ledger.salvaged {
			return nil, err
		}
		begins := slices.ContainsFunc(spooled.Records, func(r *pb.SpoolRecord) bool { return r.GetBase() != nil })
		if b.last != nil && (begins || frame.Offset != b.end) {
			break
		}
		ends := false
		for _, record := range spooled.Records {
			b.add(record)
			ends = ends || record.GetLoss() != nil
		}
		if b.end = frame.End; ends {
			break
		}
	}
	return b, nil
}

func (b *batch) add(record *pb.SpoolRecord) {
	b.Snapshot = cmp.Or(record.GetSnapshot(), b.Snapshot)
	b.undated = b.undated || record.GetStep().GetUndated() || record.GetReport().GetOutside().GetUndated() != nil
	if report := record.GetReport(); report != nil {
		b.Reports = append(b.Reports, report)
	}
	if step := record.GetStep(); step != nil {
		if len(b.Entries) == 0 {
			b.first, b.PreviousHash = step.Position, step.PreviousHash
		}
		b.Entries, b.last = append(b.Entries, step.Entry), step
	}
}

func (u *uploader) land() {
	for len(u.underWay) > 0 {
		b := u.underWay[0]
		result := b.result.Load()
		if result == nil {
			return
		}
		if result.Verdict != pb.Verdict_ACCEPTED && !b.Anchored {
			// It may have overtaken an earlier one. Sent again, it will be anchored.
			u.underWay = nil
			return
		}
		if result.Verdict != pb.Verdict_ACCEPTED && !result.Listed {
			u.keep(result)
			return
		}
		u.underWay[0], u.underWay, u.refusal = nil, u.underWay[1:], nil
		if len(b.Entries) > 0 {
			u.rejecting = result.Verdict != pb.Verdict_ACCEPTED
		}
		lost, release := u.advance(b, result)
		u.noteSoon(b)
		if lost {
			u.cfg.Log.Warn("the site rejected this tractor's steps", "from", b.first+uint64(result.SavedEntries), "reason", result.Refusal)
			u.endRun()
		}
		if release {
			u.host.Resume(u.cfg.Subject)
		}
	}
}

// noteSoon has the spool say that steps are synced, though no record follows. A start would otherwise upload
// them again, and by then the site may need its archive to recognise them.
func (u *uploader) noteSoon(b *batch) {
	if len(b.Entries) == 0 {
		return
	}
	l := u.ledger
	note := func() {
		l.mu.Lock()
		defer l.unlock()
		if l.noted != l.synced && l.backlog() == 0 {
			l.noteProgress()
		}
	}
	switch {
	case len(b.Entries) > 1:
		note()
	case u.noting == nil:
		u.noting = time.AfterFunc(noteAfter, note)
	default:
		u.noting.Reset(noteAfter)
	}
}

// keep leaves in the spool what the site has neither saved nor listed, and has it sent again.
func (u *uploader) keep(result *pb.Result) {
	why := result.Refusal
	switch {
	case result.HeldBack && u.refusal == nil:
		u.cfg.Log.Warn("this tractor's upload waits until its earlier messages are delivered", "reason", why)
	case !result.HeldBack && (u.refusal == nil || u.refusal.Reason != why.GetReason()):
		u.cfg.Log.Error("the site refuses this tractor's upload; it keeps its steps and tries again", "reason", why)
	}
	u.underWay, u.refusal, u.resendAt = nil, why, time.Now().Add(resendPause)
}

// advance takes the verdict on a batch. It says whether that ends the chain, and whether releases may go on.
func (u *uploader) advance(b *batch, result *pb.Result) (lost, release bool) {
	l := u.ledger
	l.mu.Lock()
	defer l.unlock()
	held, confirmed := l.holds(), l.confirmed()
	if lost = l.endsInGap(b, result); lost {
		u.loseToDamage()
	} else if l.mirror != nil && len(b.Entries) > 0 {
		count := uint64(len(b.Entries))
		if lost = result.Verdict != pb.Verdict_ACCEPTED; lost {
			count = uint64(result.SavedEntries)
		}
		for _, position := range result.Spared {
			l.noteSpared(b.Entries[position-b.first])
		}
		for _, position := range result.TookIds {
			l.noteContested(b.Entries[position-b.first])
		}
		l.saved = max(l.saved, b.first+count-1)
		if result.QuietMs > 0 {
			l.setQuiet(result.QuietMs)
		}
		if lost {
			l.lose(l.lossAt(b.Entries[count], result))
		}
	}
	l.synced = b.end
	if !held && l.holds() {
		// After a reboot with no link, only this says that the subject is the tractor's.
		l.noteProgress()
	}
	if !confirmed && l.confirmed() || l.idle() {
		l.stewardDue.Ring()
	}
	if l.checkpointDue() {
		l.flushDue.Ring()
	}
	l.passVerdicts()
	l.changed.Fire()
	return lost, l.takeReleaseWish()
}

// endsInGap reports whether steps that the spool has lost leave the chain no way to go on.
func (l *ledger) endsInGap(b *batch, result *pb.Result) bool {
	switch {
	case l.mirror == nil || l.salvaged == 0:
		return false
	case len(b.Entries) == 0:
		return b.end == l.end && l.saved < l.head
	default:
		return b.first > l.saved+1 && result.Verdict != pb.Verdict_ACCEPTED && result.SavedEntries == 0
	}
}

// lossAt says what the denial of an entry means. It tells a run that a twin has fenced from an old disk:
// that one's first new entry begins an epoch, and its older ones are saved or listed already.
func (l *ledger) lossAt(denied []byte, result *pb.Result) *pb.Loss {
	var entry tesselv1.Entry
	if entry.UnmarshalVTUnsafe(denied) != nil {
		return new(pb.Loss)
	}
	if entry.Begin != nil {
		return &pb.Loss{LostEpoch: l.lostToRestore(result, entry.Epoch-1)}
	}
	oldDisk := result.ListedBefore && entry.Run != l.run || result.Verdict == pb.Verdict_BROKEN_CHAIN
	return &pb.Loss{Ousted: !oldDisk && l.lostToTwin(result, entry.Epoch), LostEpoch: l.lostToRestore(result, entry.Epoch)}
}
