package shard

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func (v *view) restoration() *pb.Restoration {
	if v.memo != nil {
		return v.memo.restored
	}
	return read[pb.Restoration](v, restoreTable.key())
}

func describeRestoration(r *pb.Restoration) string {
	return "the site was restored from its backup of " + time.UnixMilli(r.TakenUnixMs).UTC().Format(time.RFC3339)
}

// recovery marks the work that a lost history may have done, after a restore or an abandonment.
type recovery struct {
	*common
	commitments *commitmentStore
	inboxes     *inboxStore
	outboxes    *outboxStore
	parking     *parkingStore
	runs        *runStore
	schedule    *timerStore
	// restoring is nil unless a restore has timers left to mark. It has no row, since a store whose restore is cut short is deleted.
	restoring *restoring
}

type restoring struct {
	backupRules uint32
	// nextTimer is where the unmarked ones begin.
	nextTimer rowKey
}

func (rc *recovery) setRestoration(r *pb.Restoration) {
	rc.restored = r.CloneVT()
	rc.memo.restored = rc.restored
	rc.write(restoreTable.key(), r)
}

// recallRestoration puts a shard that went on empty back in its site's era. It has no work from the backup to mark.
func (rc *recovery) recallRestoration(batch *pb.Batch) {
	if era := int64(batch.GetSiteEra()); era > 0 && rc.restored == nil && rc.follows(restoresAreRemembered) {
		rc.setRestoration(&pb.Restoration{
			EpochFloor: batch.SiteEra, TakenUnixMs: cmp.Or(batch.BackupUnixMs, era), UntilUnixMs: era + RestoreSlack.Milliseconds(),
		})
		rc.memo.loss = rc.readLoss()
	}
}

// mostEarlierRestores bounds the list of them. Those that are merged make echoes longer, never shorter.
const mostEarlierRestores = 16

// echoOfRestore is the echo of what was pending in a restore's backup.
func echoOfRestore(r *pb.Restoration) Echo {
	return Echo{uint64(r.GetUntilUnixMs() - r.GetTakenUnixMs()), r.GetUntilUnixMs()}
}

// restores lists those that the shard has been through, oldest first.
func (c *common) restores() []*pb.Restoration {
	if c.restored == nil {
		return nil
	}
	last := &pb.Restoration{EpochFloor: c.restored.EpochFloor, TakenUnixMs: c.restored.TakenUnixMs, UntilUnixMs: c.restored.UntilUnixMs}
	return append(slices.Clone(c.restored.Earlier), last)
}

// reecho gives the fields of pending work's echo after a restore or an abandonment.
type reecho struct {
	echo Echo
	// sinceUnixMS is when the history that was lost began.
	sinceUnixMS int64
	// earlierUntilUnixMS ends the echoes of the restore before, if they do not say.
	earlierUntilUnixMS int64
}

func (r reecho) of(work echoing) (ms uint64, untilUnixMS int64) {
	had := EchoIn(work)
	had.UntilUnixMS = cmp.Or(had.UntilUnixMS, r.earlierUntilUnixMS)
	return had.Join(r.echo).Fields()
}

// markTimer takes the timer's wait off the echo.
func (r reecho) markTimer(set *tesselv1.SetTimer) {
	r.echo = r.echo.after(set.Timer.Due.AsTime().UnixMilli() - r.sinceUnixMS)
	set.EchoMs, set.EchoUntilUnixMs = r.of(set)
}

// restore ends every run, and marks all pending work as an echo. rules is the newest format that the shard had applied before.
// A shard may have millions of timers. So it marks a page of them, and does the rest only if that was the last.
func (rc *recovery) restore(r *pb.Restoration, rules uint32) (done bool) {
	if rc.restoring == nil {
		rc.restoring = &restoring{backupRules: rules, nextTimer: timerTable.key()}
	}
	again := reecho{echo: Echo{MS: echoOfRestore(r).MS}, sinceUnixMS: r.TakenUnixMs}
	if r = r.CloneVT(); rc.follows(restoresAreRemembered) {
		again, r.Earlier = reecho{echoOfRestore(r), r.TakenUnixMs, rc.restored.GetUntilUnixMs()}, rc.restores()
		r.Awaited = slices.Clone(rc.restored.GetAwaited())
		r.AfterUpgrade = journalsFillGaps.isIn(rc.restoring.backupRules) && (rc.restored == nil || rc.restored.AfterUpgrade)
	}
	if rc.restoring.nextTimer = rc.schedule.echoPageOfTimers(rc.restoring.nextTimer, again); rc.restoring.nextTimer != nil {
		return false
	}
	rc.restoring = nil
	if len(r.Earlier) > mostEarlierRestores {
		merged := r.Earlier[1].CloneVT()
		merged.TakenUnixMs = min(merged.TakenUnixMs, r.Earlier[0].TakenUnixMs)
		r.Earlier = slices.Replace(r.Earlier, 0, 2, merged)
	}
	rc.setRestoration(r)
	rc.openLoss(r.TakenUnixMs, int64(r.EpochFloor))
	rc.setArchived(r.Archived)
	rc.markRestored(again)
	for _, run := range rc.runs.list {
		if rc.live[run.Id] == nil {
			rc.runs.endYielded(run.Id, describeRestoration(r))
			rc.heads.endCommand()
			continue
		}
		if run.Host.IsTractor() {
			r.Awaited = append(r.Awaited, rc.awaitTractor(run)...)
		}
		rc.runs.endRun(run.Id, &pb.RunRow{Host: run.Host, Ended: true}, describeRestoration(r))
		rc.heads.endCommand()
	}
	if rc.follows(restoresAreRemembered) {
		rc.setRestoration(r)
	}
	return true
}

// rowsUnder reads some rows, in the order of their keys, so that they can be written again.
func rowsUnder[T any, P decodable[T]](v *view, prefix rowKey) iter.Seq2[string, P] {
	var keys []string
	var rows []P
	v.scan(prefix, prefix.end(), func(key, value []byte) bool {
		keys, rows = append(keys, string(key)), append(rows, decode[T, P](value))
		return true
	})
	return func(yield func(string, P) bool) {
		for i, key := range keys {
			if !yield(key, rows[i]) {
				return
			}
		}
	}
}

func (sc *timerStore) echoTimers(h *head, again reecho) {
	for key, set := range rowsUnder[tesselv1.SetTimer](sc.view, timerTable.of(h.subject)) {
		sc.echoTimer(rowKey(key), set, again)
	}
}

// echoPageOfTimers returns where the next page begins, or nil after the last.
func (sc *timerStore) echoPageOfTimers(from rowKey, again reecho) (next rowKey) {
	var keys []rowKey
	var sets []*tesselv1.SetTimer
	room := pageOf(0)
	sc.scan(from, timerTable.key().end(), func(key, value []byte) bool {
		if !room.fits(len(value)) {
			next = slices.Clone(key)
			return false
		}
		keys, sets = append(keys, slices.Clone(key)), append(sets, decode[tesselv1.SetTimer](value))
		return true
	})
	for i, key := range keys {
		sc.echoTimer(key, sets[i], again)
	}
	return next
}

func (sc *timerStore) echoTimer(key rowKey, set *tesselv1.SetTimer, again reecho) {
	subject, _ := cutText(key[1:])
	again.markTimer(set)
	sc.fileEcho(subject, nil, set)
	sc.write(key, set)
}

func (rc *recovery) echoInbox(h *head, again reecho) {
	for key, item := range rowsUnder[tesselv1.InboxItem](rc.view, inboxTable.of(h.subject)) {
		switch {
		case item.GetEndEcho() != nil: // It is a finding about an earlier restore.
			rc.inboxes.dequeue(h, item)
			rc.save(h)
		case item.GetTimer() == nil && item.GetMove() == nil: // A timer's echo is in its own row, and a move runs no handler.
			item.EchoMs, item.EchoUntilUnixMs = again.of(item)
			rc.write(rowKey(key), item)
		}
	}
}

func (rc *recovery) echoUnsettled(h *head, again reecho) {
	rc.commitments.amendUnsettled(h, func(row *commitment.Record) bool {
		row.Commitment.EchoMs, row.Commitment.EchoUntilUnixMs = again.of(row.Commitment)
		return true
	})
}

// echoOutbox takes messages for other sites to have set out. Those know whether they have had them, or else that they have been restored too.
func (ob *outboxStore) echoOutbox(h *head, again reecho) {
	for key, outboxItem := range rowsUnder[pb.OutboxItem](ob.view, outboxItemTable.of(h.subject).tag(toSubject)) {
		h.OutboxBytes -= int64(outboxItem.SizeVT())
		switch q := queueAt([]byte(key)); {
		case !q.abroad():
			outboxItem.EchoMs, outboxItem.EchoUntilUnixMs = again.of(outboxItem)
		case ob.follows(marksGoByEra):
			outboxItem.FirstSentIn = cmp.Or(outboxItem.FirstSentIn, ob.site(SiteOf(q.to)).GetEra(), FirstEra)
		}
		h.OutboxBytes += int64(outboxItem.SizeVT())
		ob.write(rowKey(key), outboxItem)
	}
	ob.save(h)
}

// awaitTractor has successors wait out a whole lease, since the tractor may have been given releases and renewals after the backup.
func (rc *recovery) awaitTractor(run *pb.Run) (awaited []*pb.AwaitedRun) {
	rc.runs.renew(run.Id)
	for _, subject := range rc.subjectsIn(heldTable.key().number(run.Id)) {
		h := rc.head(subject)
		h.rare().Barriers = append(h.rare().Barriers, &pb.Barrier{Run: run.Id, UntilMs: LeaseEnd(run.Host, rc.clock), Restored: true})
		rc.save(h)
		awaited = append(awaited, &pb.AwaitedRun{Run: run.Id, Subject: subject})
	}
	rc.noteOnBoard(awaited)
	return awaited
}

// stopAwaiting strikes a subject or a run from those whose tractors have yet to reach a restored site. It lifts no barrier.
func (rc *recovery) stopAwaiting(subject string, run uint64) {
	struck := func(a *pb.AwaitedRun) bool { return a.Subject == subject || a.Run == run }
	if slices.ContainsFunc(rc.restored.GetAwaited(), struck) {
		r := rc.restored.CloneVT()
		r.Awaited = slices.DeleteFunc(r.Awaited, struck)
		rc.setRestoration(r)
	}
}

// AwaitedTractors gives, by subject, the runs of the tractors that have yet to reach a restored site.
func AwaitedTractors(tables Reader) (runs map[string]*pb.Run, err error) {
	runs = map[string]*pb.Run{}
	err = guard(func() {
		v := viewOf(tables)
		for _, a := range v.restoration().GetAwaited() {
			if run := v.run(a.Run); run.GetHost() != nil && !run.Stopped {
				runs[a.Subject] = &pb.Run{Id: a.Run, Host: run.Host}
			}
		}
	})
	return runs, err
}

// noteRestoration tells the first holder after a restore which epoch to begin, and why.
func (v *view) noteRestoration(h *head, image *pb.Image) {
	if image.Authority.Holder != nil {
		return
	}
	if r := v.restoration(); h.Epoch < r.GetEpochFloor() {
		if image.EpochFloor = r.EpochFloor; h.Epoch > 0 {
			image.Takeover = cmp.Or(image.Takeover, describeRestoration(r))
		}
	}
}

// noteEra records where a journal goes on after a restore. It comes before an entry's outbox items, and before the entry begins an epoch.
func (rc *recovery) noteEra(h *head, entry *tesselv1.Entry) {
	if floor := rc.restored.GetEpochFloor(); entry.Begin != nil && h.Epoch < floor && rc.follows(marksGoByEra) {
		h.rare().Eras = append(h.rare().Eras, h.eraFrom(floor, entry.Position-1))
		h.rare().Leaps = 0
	}
}

func (h *head) eraFrom(floor, after uint64) *pb.EraStart {
	return &pb.EraStart{Floor: floor, After: after, Leaps: h.rare().Leaps}
}

// mostPlainEpochs is above any epoch of a site that has lost no steps, and below any that follows a restore or an abandonment.
const mostPlainEpochs = 1 << 32

// restoredAfter returns the last position from before the journal's first restore, or nil. Releases before
// format 4 recorded none, so for a cursor that only this can vouch for it is found from the entries' epochs.
func (v *view) restoredAfter(h *head, q *tesselv1.ReadJournalRequest) (after *uint64) {
	if len(h.rare().Eras) > 0 {
		after = new(h.rare().Eras[0].After)
	}
	bare := q.After > 0 && q.After <= h.position && len(q.AfterHash) == 0 && !q.FromHead && !q.AnyHistory
	if !bare || h.Epoch <= mostPlainEpochs || after != nil && q.After > *after {
		return after
	}
	// A cut in the first era shows that there was no restore before format 4, so high epochs may be an abandonment's.
	if cuts := v.cuts(h.subject); len(cuts) > 0 && cuts[0].Era == 0 {
		return after
	}
	followsRestore := func(position uint64) bool {
		link, _ := v.linkAt(h, position, true)
		return decode[tesselv1.Entry](link.Entry).Epoch > mostPlainEpochs
	}
	if !followsRestore(q.After) {
		return after
	}
	return new(uint64(sort.Search(int(q.After), func(i int) bool { return followsRestore(uint64(i) + 1) })))
}

// erasOf takes all of a journal to be new since a restore that a release before format 4 made.
func erasOf(h *head, floor uint64) []*pb.EraStart {
	if len(h.rare().Eras) == 0 && h.Epoch > floor {
		return []*pb.EraStart{{Floor: floor}}
	}
	return h.rare().Eras
}

func (rc *recovery) predatesRestore(entry *tesselv1.Entry) bool {
	return entry.Epoch <= rc.restored.GetEpochFloor()
}

func (rc *recovery) whyRejected(entry *tesselv1.Entry, reason string) string {
	if !rc.predatesRestore(entry) {
		return reason
	}
	return fmt.Sprintf("%s, which lacks this step and perhaps some before it; the earlier site may have saved them, and carried out their commitments",
		describeRestoration(rc.restored))
}
