package shard

import (
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A description's lists end at these lengths.
const (
	describedEntries = 10
	describedItems   = 100
)

// Query answers a query. An error is a failure of the tables; a query that
// cannot be answered gets a refusal as its answer.
func Query(tables Reader, q *pb.Query) (*pb.Answer, error) { return query(tables, nil, q) }

func query(tables Reader, memo *Memo, q *pb.Query) (answer *pb.Answer, err error) {
	err = guard(func() {
		v := newView(tables)
		v.memo, v.history.near, v.history.passesOverLost = memo, q.GetNear(), q.GetPassesOverLost()
		answer = v.answer(q)
	})
	return answer, err
}

// ScopeOf is what a query mostly reads of the rows that a machine defers.
func ScopeOf(q *pb.Query) Scope {
	scope := Scope{Subject: q.Subject()}
	if asked := q.GetOutcome(); asked.GetSequence() != 0 {
		scope.Lane = asked.RequestId
	}
	return scope
}

// Refused makes an answer of a refusal.
func Refused(why *tesselv1.Refusal) *pb.Answer {
	return &pb.Answer{Answer: &pb.Answer_Refusal{Refusal: why}}
}

func (v *view) answer(q *pb.Query) *pb.Answer {
	load, asksIfStale, withoutData := v.load, q.GetAsksIfStale(), q.GetWithoutData()
	if q.GetReader() {
		load = v.loadForReader
	}
	switch q := q.GetQuery().(type) {
	case *pb.Query_Describe:
		return ask(v, q.Describe, v.describe)
	case *pb.Query_Journal:
		return ask(v, q.Journal, v.readJournal)
	case *pb.Query_Outcome:
		return ask(v, q.Outcome, v.getOutcome)
	case *pb.Query_Commitment:
		answer := ask(v, q.Commitment, v.getCommitment)
		if c := answer.GetCommitment(); c != nil && asksIfStale {
			answer.MayBeStale = new(v.mayBeStale(v.head(c.Subject), c))
		}
		if c := answer.GetCommitment(); c != nil && withoutData {
			answer.Answer = &pb.Answer_Commitment{Commitment: commitment.WithoutData(c)}
		}
		return answer
	case *pb.Query_Load:
		return ask(v, q.Load, load)
	case *pb.Query_Inbox:
		return ask(v, q.Inbox, v.readInbox)
	case *pb.Query_Rejected:
		return ask(v, q.Rejected, v.listRejected)
	case *pb.Query_Standing:
		return ask(v, q.Standing, v.standing)
	case *pb.Query_Base:
		return ask(v, q.Base, v.base)
	case *pb.Query_Needs:
		return ask(v, q.Needs, v.needs)
	case *pb.Query_Holder:
		return ask(v, q.Holder, v.holderWord)
	case *pb.Query_Recall:
		return ask(v, q.Recall, v.recallIDs)
	case *pb.Query_Commitments:
		return v.listCommitments(q.Commitments)
	case *pb.Query_UsedKeys:
		return v.usedKeys(q.UsedKeys.GetKeys())
	case *pb.Query_Timeline:
		return v.timeline()
	case *pb.Query_Seen:
		return v.seenOf(q.Seen)
	case *pb.Query_Loss:
		return v.describeLoss()
	case *pb.Query_Subjects:
		answer := v.listSubjects(q.Subjects)
		answer.KnowsLabels = true
		return answer
	case *pb.Query_Parked:
		return v.listParked(q.Parked)
	case *pb.Query_Run:
		return v.describeRun(q.Run)
	case *pb.Query_Held:
		return v.listHeld(q.Held)
	default:
		return Refused(invalid("the query is empty or of an unknown kind"))
	}
}

func (v *view) usedKeys(keys []string) *pb.Answer {
	used := new(pb.IdempotencyKeys)
	for _, key := range keys {
		var page *tesselv1.CommitmentPage
		// One that cannot be looked up may be used.
		_ = stopsAtSealed(func() {
			page = v.listCommitments(&tesselv1.ListCommitmentsRequest{Key: key, Limit: 1}).GetCommitments()
		})
		if page == nil || len(page.Commitments) > 0 || page.NextPageToken != "" {
			used.Keys = append(used.Keys, key)
		}
	}
	return &pb.Answer{Answer: &pb.Answer_UsedKeys{UsedKeys: used}}
}

// ask answers a query about one subject.
func ask[Q interface{ GetSubject() string }](v *view, q Q, answer func(*head, Q) *pb.Answer) *pb.Answer {
	if refused := checkSubject(q.GetSubject()); refused != nil {
		return Refused(refused)
	}
	return answer(v.head(q.GetSubject()), q)
}

func (v *view) describe(h *head, _ *tesselv1.DescribeRequest) *pb.Answer {
	if refused := h.checkExists(); refused != nil {
		return Refused(refused)
	}
	now := v.authority(h)
	d := &tesselv1.Description{
		Subject: h.subject, Epoch: now.Epoch, Holder: now.Holder.GetHost(), Run: now.Holder.GetId(), PinnedTo: now.PinnedTo,
		Position: h.position, Hash: h.hash[:], Recent: v.recent(h),
		OwesCount: uint32(h.UnsettledItems), InboxCount: uint32(h.InboxItems), RejectedCount: h.RejectedSteps, Retired: h.Retired,
	}
	labels := v.labelsOf(h.subject)
	d.ActionWait, d.Labels, d.Due = v.actionWait(h), LabelMap(labels), labels.GetDue()
	d.HistoryBegins = v.historyStart(h)
	share := page{items: describedItems, bytes: limits.PageBytes / 4}
	d.Inbox = v.inbox(h, 0, share).Items
	// Where the subject is bound for must show, however long the queue before that wish.
	if move := v.waiting(h, aboutMove()); move != nil && !slices.ContainsFunc(d.Inbox, func(item *tesselv1.InboxItem) bool { return item.GetMove() != nil }) {
		d.Inbox = append(d.Inbox, move)
	}
	d.Parked, d.ParkedCount = v.pageOfParked(h.subject, nil, share).Parked, uint32(h.ParkedItems)
	d.Undelivered, d.UndeliveredCount = v.undelivered(h, share), uint32(h.OutboxItems)
	v.describeMail(d, share)
	owes := share
	v.commitments.unsettled(h, func(row *commitment.Record) bool {
		return gather(&owes, &d.Owes, withWaitsStart(v.explained(h, commitment.Shown(row)), row))
	})
	DescribeTimers(d, func(visit func(*tesselv1.SetTimer) bool) { v.timers(h, visit) })
	return &pb.Answer{Answer: &pb.Answer_Description{Description: d}}
}

// recent returns the newest entries that fit in a page, oldest first.
func (v *view) recent(h *head) (recent []*tesselv1.JournalEntry) {
	var last []*tesselv1.JournalEntry
	// It goes on after those that cannot be read now.
	for after := h.position - min(h.position-h.ExpiredThrough, describedEntries); last == nil && after < h.position; {
		after = unlessSealed(func() { last = v.entries(h, after, nil, page{items: describedEntries, bytes: unbounded}, false) })
	}
	room := pageOf(0)
	for _, entry := range slices.Backward(last) {
		if !gather(&room, &recent, entry) {
			break
		}
	}
	slices.Reverse(recent)
	return recent
}

func (v *view) entries(h *head, after uint64, previous []byte, room page, raw bool) (entries []*tesselv1.JournalEntry) {
	v.checkedLinks(h, after, previous, func(link Link) bool {
		entry := &tesselv1.JournalEntry{Entry: decode[tesselv1.Entry](link.Entry), Hash: slices.Clone(link.Hash[:])}
		if raw {
			entry.Raw = slices.Clone(link.Entry)
		}
		return gather(&room, &entries, entry) && room.items > 0
	})
	return entries
}

func (v *view) readJournal(h *head, q *tesselv1.ReadJournalRequest) *pb.Answer {
	journal, after := &tesselv1.JournalPage{Head: h.position, RestoredAfter: v.restoredAfter(h, q)}, q.After
	previous := q.AfterHash
	if !q.FromHead && (!q.FromSnapshot || len(q.AfterHash) > 0) {
		v.checkKept(h, after)
	}
	switch {
	case q.FromHead:
		after, journal.StartHash = h.position, slices.Clone(h.hash[:])
	case after > h.position:
		return Refused(refusal.New(refusal.WrongCursor, "the cursor is at %d, past the head of %s at %d", after, h.subject, h.position))
	case len(q.AfterHash) > 0 && !v.hasHash(h, after, q.AfterHash):
		return Refused(refusal.New(refusal.WrongCursor, "entry %d of %s has another hash than the cursor's", after, h.subject))
	case q.FromSnapshot:
		if !q.OnlyBeginning {
			journal.Snapshot = v.forAnyBuild(h, v.newestSnapshot(h, after, math.MaxUint64))
		}
		if journal.Snapshot == nil && after < h.ExpiredThrough {
			journal.Snapshot = v.firstState(h)
		}
		if journal.Snapshot.GetPosition() > after {
			after, previous = journal.Snapshot.Position, journal.Snapshot.Hash
		}
	}
	journal.Entries = v.entries(h, after, previous, pageOf(q.Limit), q.Raw)
	return &pb.Answer{Answer: &pb.Answer_Journal{Journal: journal}}
}

func (v *view) getOutcome(h *head, q *tesselv1.GetOutcomeRequest) *pb.Answer {
	if q.RequestId == "" {
		return Refused(invalid("the request id is missing"))
	}
	id := &tesselv1.RequestID{Name: q.RequestId, Sequence: q.Sequence}
	known := v.remember(h, id)
	if known.row == known.anothers {
		known.row = nil // It only serves to refuse a sender. This subject never had the request.
	}
	if known.row == nil && h.Retired {
		if _, found := v.get(discardedKey(h.subject, id)); found {
			known = memory{row: new(pb.RequestRow)}
		}
	}
	outcome := v.outcome(h, id, known)
	outcome.FirstReleaseTractor = v.heldByFirstRelease(h)
	return &pb.Answer{Answer: &pb.Answer_Outcome{Outcome: outcome}}
}

func (v *view) getCommitment(h *head, q *tesselv1.GetCommitmentRequest) *pb.Answer {
	row := v.lookUpCommitment(h, q.Id)
	if row == nil {
		return Refused(noCommitment(h.subject, q.Id))
	}
	c := withWaitsStart(v.explained(h, commitment.Shown(row)), row)
	answer := &pb.Answer{Answer: &pb.Answer_Commitment{Commitment: c}, Reassured: row.Reassured}
	mayBeRuled := c.State == tesselv1.CommitmentState_IN_DOUBT || c.PendingRuling != nil || c.Contradiction != nil
	if c.ReportWithinMs > 0 || c.Promise.GetStartsOffline() || mayBeRuled { // Any other can be answered from memory.
		answer.JudgedBy = v.storedRules()
	}
	if c.State == tesselv1.CommitmentState_IN_DOUBT {
		answer.HandBacksUnnoted, answer.ForcingsBeforeOpening = v.upgraded(), v.forcingsBefore(h, c.OpenedAt)
	}
	return answer
}

func (v *view) load(h *head, q *pb.Load) *pb.Answer {
	if q.ChangesOnly {
		return &pb.Answer{Answer: &pb.Answer_Image{Image: &pb.Image{Authority: v.authority(h), KindChanges: v.kindChanges(h)}}}
	}
	image := &pb.Image{
		Authority: v.authority(h), Position: h.position, Hash: slices.Clone(h.hash[:]), QuietMs: v.quiet(h),
		Inbox: v.inbox(h, 0, pageOf(0)), Takeover: h.rare().Ouster.GetReason(),
	}
	if h.Retired && q.Run != 0 { // A host has no use for its entries, which may be far away.
		return &pb.Answer{Answer: &pb.Answer_Image{Image: image}}
	}
	previous := q.AfterHash
	if v.continues(h, q) {
		image.After = q.After
	} else {
		image.Snapshot = v.startOfLoad(h, q.SnapshotBefore)
		previous = image.Snapshot.GetHash()
	}
	if image.Snapshot != nil {
		image.KindChanges = v.kindChanges(h)
	}
	after := max(image.After, image.Snapshot.GetPosition())
	if h.position > 0 && (image.After == 0 || after < h.position) {
		image.Forms = v.forms(h.subject)
	}
	v.noteRestoration(h, image)
	v.noteTrials(h, image)
	switch room := pageOf(uint32(min(q.Through-min(q.Through, after), limits.PageItems))); {
	case q.Through != 0 && q.Through <= after:
	case q.EventsOnly:
		image.Tail = v.recorded(h, after, previous, room)
	default:
		image.Tail = v.entries(h, after, previous, room, false)
	}
	// An image must fit in one message, and no host decides anything by a reason.
	reasons := page{items: unbounded, bytes: limits.PageBytes}
	v.commitments.unsettled(h, func(row *commitment.Record) bool {
		c := row.Commitment
		if !reasons.fits(len(c.Doubt) + len(c.HandlerFailure) + c.Acceptance.SizeVT() + c.StrayReport.SizeVT() + c.Stop.SizeVT()) {
			withoutWords(c)
			c.Doubt, c.HandlerFailure = brief(c.Doubt), brief(c.HandlerFailure)
		}
		image.Commitments = append(image.Commitments, c)
		return true
	})
	v.noteAbandonment(h, image)
	v.timers(h, func(set *tesselv1.SetTimer) bool {
		image.Timers = append(image.Timers, set)
		return true
	})
	return &pb.Answer{Answer: &pb.Answer_Image{Image: image}}
}

// standbyLag is how many entries before the newest snapshot a standby may be, and still be the quicker start.
const standbyLag = 64

// continues reports whether a load can go on from the state that its asker has.
func (v *view) continues(h *head, q *pb.Load) bool {
	behind := len(h.rare().Snapshots) > 0 && q.After+standbyLag < slices.Max(h.rare().Snapshots)
	return q.After > 0 && !behind && v.hasHash(h, q.After, q.AfterHash)
}

// recorded is a page of entries, with only what a replay needs.
func (v *view) recorded(h *head, after uint64, previous []byte, room page) (entries []*tesselv1.JournalEntry) {
	v.checkedLinks(h, after, previous, func(link Link) bool {
		parts := &struct {
			listed tesselv1.JournalEntry
			entry  tesselv1.Entry
			time   timestamppb.Timestamp
			event  tesselv1.Event
			events [1]*tesselv1.Event
			hash   chain.Hash
		}{hash: link.Hash}
		parts.events[0] = &parts.event
		parts.listed.Entry, parts.listed.Hash, parts.entry.Time, parts.entry.Events = &parts.entry, parts.hash[:], &parts.time, parts.events[:]
		if err := pb.DecodeRecorded(&parts.entry, slices.Clone(link.Entry)); err != nil {
			damaged("entry %d of %q: %v", link.Position, h.subject, err)
		}
		return gather(&room, &entries, &parts.listed) && room.items > 0
	})
	return entries
}

// briefBytes is what an image keeps of a reason, once it holds a page of them.
const briefBytes = 64

func brief(reason string) string {
	return strings.Clone(strings.ToValidUTF8(reason[:min(len(reason), briefBytes)], ""))
}

func (v *view) readInbox(h *head, q *pb.ReadInbox) *pb.Answer {
	inbox := v.inbox(h, q.After, pageOf(0))
	if inbox.EndedEpoch = h.Epoch; v.authority(h).Holder != nil {
		inbox.EndedEpoch--
	}
	return &pb.Answer{Answer: &pb.Answer_Inbox{Inbox: inbox}}
}
