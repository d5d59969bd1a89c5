package shard

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// After a backup its site runs on, and does the work that is pending in the backup. The
// restored site does that work again, which is an echo, and so is all that follows from it:
// messages, timers and what handlers make of settlements. An echo starts only harmless actions.
//
// Only an operator ends an echo. No rule can: a subject that ticks looks just like one that waits
// for a departure which the earlier site caught. See journal/a-departure-handed-down.md.
// Each echo carries for how long the earlier site may have run on after it, and timers use that up.
// It is then spent, and an operator may end it.

// Echo is the time in which an earlier site may have taken a step, and run on. The zero value is that of new work.
type Echo struct {
	MS uint64
	// UntilUnixMS is when that time ends, or 0 if it comes from a version that did not say.
	UntilUnixMS int64
}

type echoing interface {
	GetEchoMs() uint64
	GetEchoUntilUnixMs() int64
}

// EchoIn returns the echo of an entry, item, timer, commitment or outbox item.
func EchoIn(e echoing) Echo { return Echo{e.GetEchoMs(), e.GetEchoUntilUnixMs()} }

// spentMS is the length of an echo for which the earlier site had no time, unless it chose shorter waits.
const spentMS = 1

func (e Echo) spent() bool { return e.MS == spentMS }

// Join spans two echoes, since either site may have done the work.
func (e Echo) Join(other Echo) Echo {
	if e.MS == 0 || other.MS == 0 {
		return cmp.Or(e.after(0), other.after(0))
	}
	until := max(e.UntilUnixMS, other.UntilUnixMS)
	if e.spent() || other.spent() {
		return Echo{max(e.MS, other.MS), until}
	}
	length := func(e Echo) uint64 { return e.MS + uint64(until-cmp.Or(e.UntilUnixMS, until)) }
	return Echo{max(length(e), length(other)), until}
}

// after is what is left of an echo after a wait. Version 3 and earlier let theirs run out.
func (e Echo) after(waitMS int64) Echo {
	switch wait := uint64(max(waitMS, 0)); {
	case wait < e.MS:
		return Echo{e.MS - wait, e.UntilUnixMS}
	case e.MS == 0 || e.UntilUnixMS == 0:
		return Echo{}
	default:
		return Echo{spentMS, e.UntilUnixMS}
	}
}

// Fields returns the values for echo_ms and echo_until_unix_ms.
func (e Echo) Fields() (ms uint64, untilUnixMS int64) { return e.MS, e.UntilUnixMS }

// SetBy returns a timer as an entry sets it.
func SetBy(entry *tesselv1.Entry, timer *tesselv1.Timer) *tesselv1.SetTimer {
	set := &tesselv1.SetTimer{Timer: timer, SetAt: entry.Position}
	if entry.EchoMs > 0 && timer.Due != nil {
		wait := timer.Due.AsTime().UnixMilli() - entry.Time.AsTime().UnixMilli()
		set.EchoMs, set.EchoUntilUnixMs = EchoIn(entry).after(wait).Fields()
	}
	MarkUndated(set, entry, entry.Undated)
	return set
}

func (m *Machine) onOlderTractor(h *head) bool {
	holder := m.live[h.Run].GetHost()
	return m.follows(echoesAreDated) && holder.IsTractor() && holder.Version < 4
}

// undated holds for the echo of an older tractor, and of any host's step that follows from a commitment of one.
// A mirror has no clock to date it by, and keeps it as the holder has it.
func (c *common) undated(entry *tesselv1.Entry) bool {
	return c.follows(echoesAreDated) && !c.mirrors && entry.GetEchoMs() > 0 && entry.EchoUntilUnixMs == 0
}

// echoDate is the date of a step's echo for its timers and messages, which would run out without one.
// Its commitments stay as their holder has them, and a ruling brings a date for those.
func (c *common) echoDate(d *draft) int64 {
	if c.undated(d.entry) {
		return cmp.Or(d.taken.GetEchoUntilUnixMs(), c.latestEcho(d.head))
	}
	return d.entry.EchoUntilUnixMs
}

// latestEcho is the latest date that a subject's echo can have had. If none is known, it is that of a restore just now.
func (c *common) latestEcho(h *head) int64 {
	return cmp.Or(max(h.rare().LatestEchoUnixMs, c.restored.GetUntilUnixMs()), c.wallUnixMS+RestoreSlack.Milliseconds())
}

// setBy is SetBy for the shard's own row.
func (sc *timerStore) setBy(d *draft, timer *tesselv1.Timer) *tesselv1.SetTimer {
	entry := d.entry
	if sc.mirrors && d.live[entry.Run].GetHost().GetVersion() >= 4 {
		return HeldAs(entry, timer)
	}
	if sc.undated(entry) {
		entry = &tesselv1.Entry{Position: entry.Position, Time: entry.Time, EchoMs: entry.EchoMs, EchoUntilUnixMs: sc.echoDate(d)}
	}
	return SetBy(entry, timer)
}

// firedTimer is the inbox item for a timer. It bears the echo of one that an undated step may have set,
// since the holder's own copy may have none left.
func (sc *timerStore) firedTimer(h *head, name string, setAt uint64) *tesselv1.InboxItem {
	item, fired := sc.spare.posted.Timer()
	if fired.Name, fired.SetAt = name, setAt; setAt <= h.rare().OlderEchoAt {
		item.EchoMs, item.EchoUntilUnixMs = EchoIn(read[tesselv1.SetTimer](sc.view, timerKey(h.subject, name))).Fields()
	}
	return item
}

// fileEcho keeps the index of timers that are echoes. Either may be nil.
func (sc *timerStore) fileEcho(subject string, before, after *tesselv1.SetTimer) {
	key := func(set *tesselv1.SetTimer) rowKey {
		if set.GetEchoMs() == 0 || !sc.follows(echoesAreDated) {
			return nil
		}
		return echoTable.of(subject).last(set.Timer.Name)
	}
	sc.reindex(key(before), key(after), nil)
}

// RestoreSlack is for how long after a restore the earlier site is taken to have run on, since their clocks may differ.
const RestoreSlack = pb.RestoreSlack

// outlivedAt is spent for an echo in a loop of actions or messages, which has no waits to count:
// the restored site has run for as long as the earlier one may have. Without a date that cannot be told.
func (e Echo) outlivedAt(unixMS int64) bool {
	return e.MS > 0 && e.UntilUnixMS != 0 && unixMS >= e.UntilUnixMS-RestoreSlack.Milliseconds()+int64(e.MS)
}

// noteItemsEcho keeps the date of an echo that comes to a subject. One that has none is from a restore before now.
func (ib *inboxStore) noteItemsEcho(h *head, item *tesselv1.InboxItem) {
	if ib.follows(echoesAreDated) && item.EchoMs > 0 {
		h.rare().LatestEchoUnixMs = max(h.rare().LatestEchoUnixMs, cmp.Or(item.EchoUntilUnixMs, ib.wallUnixMS+RestoreSlack.Milliseconds()))
	}
}

// noteStepsEcho finds a date for an echo that came before the site kept any, so that its loop can be outlived.
func (m *Machine) noteStepsEcho(d *draft) {
	if m.undated(d.entry) && d.head.rare().LatestEchoUnixMs == 0 {
		d.head.rare().LatestEchoUnixMs = m.latestEcho(d.head)
	}
}

// rulingDate is no earlier than the date that any of a subject's commitments has, or had before an older tractor dropped it.
func (m *Machine) rulingDate(h *head) int64 {
	date := max(h.rare().LatestEchoUnixMs, m.restored.GetUntilUnixMs())
	m.commitments.unsettled(h, func(row *commitment.Record) bool {
		date = max(date, row.Commitment.EchoUntilUnixMs)
		return true
	})
	return date
}

func covers(ruling *tesselv1.EchoEnding, position uint64) bool {
	return ruling.Through == 0 || position <= ruling.Through
}

// Ended returns a timer as a ruling that ends its subject's echo leaves it, or nil if that changes nothing.
func Ended(set *tesselv1.SetTimer, ruling *tesselv1.EchoEnding) *tesselv1.SetTimer {
	if !EchoIn(set).spent() || !covers(ruling, set.SetAt) {
		return nil
	}
	return &tesselv1.SetTimer{Timer: set.Timer, SetAt: set.SetAt, Undated: set.Undated, WaitMs: set.WaitMs}
}

func harmlessEcho(c *tesselv1.Commitment) bool {
	return c.EchoMs > 0 && c.Promise.GetRepeat() == tesselv1.Repeat_HARMLESS
}

// EndedHarmless is Ended for an unsettled commitment. A harmless one takes no ruling of its own, and may be a round of a loop that has no timer.
// It goes by the ruling's date, so that the row and its holder's copy end together, though one may have lost its own.
func EndedHarmless(c *tesselv1.Commitment, ruling *tesselv1.EchoEnding) *tesselv1.Commitment {
	echo := Echo{c.EchoMs, max(c.EchoUntilUnixMs, ruling.EchoUntilUnixMs)}
	if !harmlessEcho(c) || !echo.spent() && !echo.outlivedAt(ruling.UnixMs) || !covers(ruling, c.OpenedAt) {
		return nil
	}
	c = commitment.Copy(c)
	c.EchoMs, c.EchoUntilUnixMs = 0, 0
	return c
}

// rulingMomentMS is for how long a ruling meets messages, since one that goes round is at no subject when that is ruled on.
// If it stood for good, it would cover work of which the operator has not heard yet.
const rulingMomentMS = 10_000

// endsOnArrival reports whether a ruling makes new work of a message. One that is sent again after a restore is in no loop.
func (m *Machine) endsOnArrival(h *head, outboxItem *pb.OutboxItem, echo Echo) bool {
	since := m.wallUnixMS - h.rare().EchoEndedUnixMs
	return h.rare().EchoEndedUnixMs != 0 && h.rare().EchoEndedIn == m.era() && 0 <= since && since < rulingMomentMS &&
		echo.outlivedAt(h.rare().EchoEndedUnixMs) && !m.recovery.resent(outboxItem)
}

// countEchoes says what a ruling would end, and what not. Inbox items come before it, so it meets what they leave behind.
func (m *Machine) countEchoes(h *head, ruling *tesselv1.EchoEnding) (ending, staying uint32) {
	count := func(isEcho, ends bool) bool {
		if ends {
			ending++
		} else if isEcho {
			staying++
		}
		return true
	}
	m.timers(h, func(set *tesselv1.SetTimer) bool { return count(set.EchoMs > 0, Ended(set, ruling) != nil) })
	m.commitments.unsettled(h, func(row *commitment.Record) bool {
		return count(harmlessEcho(row.Commitment), EndedHarmless(row.Commitment, ruling) != nil)
	})
	if h.InboxItems > 0 {
		m.scan(inboxKey(h.subject, h.InboxFloor+1), inboxTable.of(h.subject).end(), func(_, value []byte) bool {
			item := decode[tesselv1.InboxItem](value)
			return item.GetTimer() != nil || count(item.EchoMs > 0, EchoIn(item).spent()) // A timer is counted already.
		})
	}
	return ending, staying
}

// postEchoEnding has the ruling meet the subject's messages, and leaves it for its holder if there is anything else to end.
func (m *Machine) postEchoEnding(p *pb.Post) *pb.Result {
	asked := p.Item.GetEndEcho()
	refused := checkSubject(p.Subject)
	if !p.DryRun {
		refused = cmp.Or(refused, checkID("who ends the echo", asked.By), checkReason(asked.Reason))
	}
	if refused != nil {
		return refuse(refused)
	}
	h, result := m.head(p.Subject), &pb.Result{Verdict: pb.Verdict_ACCEPTED}
	if refused := h.checkExists(); refused != nil {
		return refuse(refused)
	}
	if h.Retired { // What it has parked never runs.
		return result
	}
	ruling := &tesselv1.EchoEnding{By: asked.By, Reason: asked.Reason, UnixMs: m.wallUnixMS, EchoUntilUnixMs: m.rulingDate(h)}
	result.EchoesEnding, result.EchoesStaying = m.countEchoes(h, ruling)
	// An older tractor would take the ruling, and do nothing.
	if m.onOlderTractor(h) {
		result.EchoesEnding, result.EchoesStaying = 0, result.EchoesStaying+result.EchoesEnding
	}
	if p.DryRun {
		return result
	}
	if result.EchoesStaying > 0 {
		ruling.Through = h.position // They may be spent by the time that the holder takes it.
	}
	if result.EchoesEnding > m.endingAlready(h, ruling) {
		m.inboxes.enqueue(h, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_EndEcho{EndEcho: ruling}})
	}
	h.rare().EchoEndedUnixMs, h.rare().EchoEndedIn = ruling.UnixMs, m.era()
	m.save(h)
	return result
}

// endingAlready keeps repeats of a ruling from filling an inbox. It counts what a like one ends that is last there.
// That cannot be replaced by a wider one, since a tractor may have taken it.
func (m *Machine) endingAlready(h *head, ruling *tesselv1.EchoEnding) (ending uint32) {
	last := read[tesselv1.InboxItem](m.view, inboxKey(h.subject, h.LastSequence)).GetEndEcho()
	if last != nil && last.Through == ruling.Through {
		ending, _ = m.countEchoes(h, last)
	}
	return ending
}

// commitEchoEnding leaves the timers' alarms alone, since some may have fired.
func (m *Machine) commitEchoEnding(d *draft) {
	if d.entry.EndsEcho == nil {
		return
	}
	for key, set := range rowsUnder[tesselv1.SetTimer](m.view, timerTable.of(d.head.subject)) {
		if ended := Ended(set, d.entry.EndsEcho); ended != nil {
			m.schedule.fileEcho(d.head.subject, set, ended)
			m.write(rowKey(key), ended)
		}
	}
	m.commitments.amendUnsettled(d.head, func(row *commitment.Record) bool {
		ended := EndedHarmless(row.Commitment, d.entry.EndsEcho)
		row.Commitment = cmp.Or(ended, row.Commitment)
		return ended != nil
	})
}

// EchoOf is the echo of a step that tells a subject of a commitment as a change leaves it. An operator who rules that
// the work was not done may vouch that nothing followed from it, but the ruling behind a handler's retry may be from before the backup.
func EchoOf(c *tesselv1.Commitment, change *tesselv1.CommitmentChange) Echo {
	if !change.GetHandlerRetried() && c.State == tesselv1.CommitmentState_CANCELLED && c.Settlement.GetBasis() == tesselv1.Basis_RULING && !c.Settlement.KeepsEcho {
		return Echo{}
	}
	return EchoIn(c)
}

// mayFollowEcho is false if checkEcho would find nothing.
func (d *draft) mayFollowEcho() bool {
	for _, e := range d.commitments.list {
		if e.after.Commitment.EchoMs > 0 {
			return true
		}
	}
	return d.taken != nil || d.entry.EndsEcho != nil || d.entry.Cause != nil
}

// checkEcho refuses a step that follows from an echo, and does not say so.
func (d *draft) checkEcho() *tesselv1.Refusal {
	least := d.taken.GetEchoMs()
	if d.entry.EndsEcho != nil && !proto.Equal(d.entry.EndsEcho, d.taken.GetEndEcho()) {
		return wrongState("only an operator's ruling ends an echo")
	}
	if fired := d.fired(); fired != nil {
		if set := d.timers.find(fired.Name).before; set.GetSetAt() == fired.SetAt {
			least = max(least, set.GetEchoMs())
		}
	}
	for _, change := range d.entry.Commitments {
		if change.GetSettle() != nil || change.GetOverdue() || change.GetHandlerRetried() {
			least = max(least, EchoOf(d.commitments.find(change.Id).after.Commitment, change).MS)
		}
	}
	if d.entry.EchoMs < least && !d.stale {
		return wrongState("the step may have been taken before a restore, and must have an echo of %d ms", least)
	}
	return nil
}
