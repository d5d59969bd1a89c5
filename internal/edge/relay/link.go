package relay

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// maxUnsent ends a link whose tractor has stopped reading.
const maxUnsent = 4 * uplink.MaxCalls

// link is one connection from one tractor.
type link struct {
	*Relay
	ctx  context.Context
	end  context.CancelCauseFunc
	wire *uplink.Wire
	// subject is guarded by Relay.mu, and account by the budget's lock.
	subject string
	account account
	// reported is the attachment that the fleet last heard of. It belongs to the relay's reporter.
	reported uint64
	code     announcedCode
	// quota is set once the link's tractor is known. joining is what an unfinished call has taken of it, and belongs to the receiver.
	quota   atomic.Pointer[quota]
	joining int
	// revocations is the list that the tractor was last given, and belongs to the receiver.
	revocations []byte
	uploads     uploadOrder

	mu              sync.Mutex
	tractor         *pb.TractorLink
	shard           uint32
	heardAt, usedAt time.Duration
	calls           int
	// refused is of uploads that were neither saved nor listed as rejected.
	refused refusals
	// askedMS is that of a heartbeat which has yet to be told the time, or 0.
	askedMS uint64
	// told is the last that the tractor was sent.
	told *pb.SiteHistory
	// spoke says that something was sent since the last beat, or a call began.
	spoke bool
	// questions holds those that the tractor has yet to answer, by their numbers.
	questions    map[uint64]func(has bool)
	lastQuestion uint64
}

// receive returns why the link ended.
func (l *link) receive() error {
	if err := l.wire.ReceiveGreeting(); err != nil {
		return err
	}
	var joiner uplink.Joiner
	for {
		up := new(pb.Up)
		err := l.wire.Receive(up)
		if err != nil {
			return err
		}
		if up.Answered != nil {
			l.answered(up.Answered)
		} else if up.Tag == 0 || up.Link != nil {
			err = l.heartbeat(up)
		}
		if up.Tag != 0 && err == nil {
			err = l.piece(&joiner, up)
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) heartbeat(up *pb.Up) error {
	l.mu.Lock()
	l.heardAt, l.askedMS = l.Clock.Uptime(), up.AskedMs
	earlier := l.tractor
	l.mu.Unlock()
	down := new(pb.Down)
	if up.Link != nil {
		if err := l.use(earlier, up.Link); err != nil {
			return err
		}
		if earlier.GetAttachment() != up.Link.Attachment {
			// The tractor has dropped the credit of any earlier use of this link.
			l.budget.want(&l.account, false)
		}
		if down.Leader = l.otherLeader(); up.WantsCredit {
			l.budget.hear(&l.account, up.Link.BacklogBytes)
		}
	} else {
		down.Server, down.Room = l.Roster.Name(), l.Roster.View().Heard[l.Roster.Name()].GetRoom()
	}
	l.budget.want(&l.account, up.WantsCredit)
	if down.Revocations = l.Keys.NewsAfter(l.revocations); down.Revocations != nil {
		l.revocations = down.Revocations
	}
	if up.Tag == 0 || down.Leader != "" || down.Revocations != nil {
		l.send(down)
	}
	return nil
}

// otherLeader returns the address of the shard's leader, or "" if that is this server or none.
func (l *link) otherLeader() string {
	routes := l.Roster.View().Routes
	if leader := routes.Leaders[l.shard]; leader >= 0 && leader != routes.Self {
		return routes.Servers[leader]
	}
	return ""
}

func (l *link) use(earlier, tractor *pb.TractorLink) error {
	if id, proved := pki.Caller(l.ctx); proved && (tractor.Name != id.Name || tractor.Subject != id.Subject) {
		return forbid(id, "stand for another tractor or subject")
	}
	shard, refused := l.shardOf(tractor.Subject)
	if err := subject.CheckLabel("tractor", tractor.Name); err != nil {
		return refusal.New(refusal.Invalid, "%v", err)
	}
	code := tractor.Code
	switch refused = cmp.Or(refused, l.code.take(tractor)); {
	case refused != nil:
		return refused
	case earlier == nil:
		l.index(l, tractor.Subject)
		l.join(tractor.Subject)
	case earlier.Subject != tractor.Subject:
		return refusal.New(refusal.Invalid, "a link serves one subject")
	}
	l.mu.Lock()
	now := l.heardAt
	fresh := earlier == nil || earlier.Attachment != tractor.Attachment || now-l.usedAt > unusedAfter
	l.tractor, l.shard, l.usedAt = tractor, shard, now
	l.mu.Unlock()
	if fresh {
		standing := l.standing(now)
		standing.Code = code
		l.Fleet.Introduce(standing, shard)
	}
	if fresh || earlier.Holds != tractor.Holds {
		l.attached.Ring()
	}
	return nil
}

// join counts the link against its tractor, once.
func (l *link) join(subject string) {
	if l.quota.Load() == nil {
		l.quota.Store(l.quotas.join(l, subject))
	}
}

func (l *link) leave() {
	if q := l.quota.Load(); q != nil {
		q.give(0, l.joining)
		q.leave(l)
	}
}

func (l *link) shardOf(id string) (uint32, *tesselv1.Refusal) {
	view := l.Roster.View()
	parsed, err := subject.Parse(id)
	switch {
	case err != nil:
		return 0, refusal.New(refusal.Invalid, "%v", err)
	case parsed.Site != view.Routes.Site:
		return 0, refusal.New(refusal.UnknownSite, "%s is not of this server's site, %s", id, view.Routes.Site)
	}
	return subject.Shard(id, view.Shards()), nil
}

func (l *link) piece(joiner *uplink.Joiner, up *pb.Up) error {
	l.mu.Lock()
	tractor, shard := l.tractor, l.shard
	l.mu.Unlock()
	if tractor == nil {
		return refusal.New(refusal.Invalid, "a tractor must say who it is before it calls")
	}
	q := l.quota.Load()
	call, size, err := joiner.Add(up)
	if err != nil {
		return refusal.New(refusal.Invalid, "%v", err)
	}
	if call == nil {
		if refused := q.take(0, len(up.Body)); refused != nil {
			return refused
		}
		l.joining += len(up.Body)
		// A large call on a slow link must not look like silence.
		l.send(new(pb.Down))
		return nil
	}
	if refused := q.take(1, size-l.joining); refused != nil {
		return refused
	}
	l.joining = 0
	l.mu.Lock()
	l.spoke = l.spoke || l.calls == 0
	l.calls++
	l.mu.Unlock()
	tag := up.Tag
	answer := func(down *pb.Down) {
		l.mu.Lock()
		l.calls--
		l.mu.Unlock()
		q.give(1, size)
		down.Tag = tag
		l.send(down)
	}
	if err = l.serve(call, caller{tractor.Name, tractor.Subject, shard, up.OnCredit}, answer); err != nil {
		q.give(1, size)
	}
	return err
}

// send never blocks.
func (l *link) send(down *pb.Down) {
	l.mu.Lock()
	l.spoke, down.UptimeMs = true, limits.Reading(l.heardAt)
	if now := l.Roster.View().Routes; now.SiteId != l.told.GetSiteId() || now.AbandonedUnixMs != l.told.GetAbandonedUnixMs() {
		l.told = &pb.SiteHistory{SiteId: now.SiteId, AbandonedUnixMs: now.AbandonedUnixMs}
		down.History = l.told
	}
	if l.askedMS != 0 {
		down.Time, l.askedMS = &pb.TimeWord{AskedMs: l.askedMS}, 0
		down.Time.ReachedUnixMs, down.Time.UnreachedUnixMs = env.BoundsOf(l.Clock).UnixMilli()
	}
	l.mu.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	waiting := l.wire.Send(down)
	if q := l.quota.Load(); waiting >= maxUnsent || q != nil && q.tooMuchUnsent(waiting > 0) {
		l.end(refusal.New(refusal.Overloaded, "the tractor does not read its link"))
	}
}

// standing returns nil unless the tractor uses this link.
func (l *link) standing(now time.Duration) *pb.TractorLink {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tractor == nil || now-l.usedAt > unusedAfter {
		return nil
	}
	standing := l.tractor.CloneVT()
	standing.UnheardMs = uint32(max(now-l.usedAt, 0).Milliseconds())
	standing.UploadRefused = l.refused.lasting(now)
	return standing
}

// beat is given the time at which each shard last had a leader.
func (l *link) beat(now time.Duration, ledAt []time.Duration) {
	// On a slow network, the tractor's heartbeats wait behind the frame that is coming.
	trickling := l.wire.Trickling()
	l.mu.Lock()
	if trickling {
		l.heardAt, l.usedAt = now, now
	}
	owed, dead, used := l.calls > 0 && !l.spoke, now-l.heardAt > deadAfter, l.tractor != nil && now-l.usedAt <= unusedAfter
	stranded := used && now-ledAt[l.shard] > strandedAfter
	l.spoke = false
	l.mu.Unlock()
	switch {
	case dead:
		l.end(errors.New("the tractor fell silent"))
	case stranded:
		l.end(refusal.New(refusal.Unavailable, "this server cannot reach the leader of the subject's shard"))
	case !used:
		l.budget.want(&l.account, false)
	}
	if owed && used || trickling {
		l.send(new(pb.Down))
		l.mu.Lock()
		l.spoke = false
		l.mu.Unlock()
	}
}
