package edge

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// retryPause spaces the attempts of what must wait for the site.
	retryPause = 100 * time.Millisecond
	// linkWait is how long a subject that cannot be restored on board waits for a link, before its requests are refused.
	linkWait = time.Second
)

// watchedShard is a host.Provisional.
type watchedShard struct {
	localShard
	*deaths
	*waits
}

var _ host.Provisional = watchedShard{}

// localShard is the cluster as a tractor's host sees it.
type localShard struct {
	*ledger
	uplink *uplink.Client
}

// Propose accepts commands once they are flushed to the spool.
func (s localShard) Propose(_ uint32, commands [][]byte, done func([]*pb.Result)) {
	pb.SubmitEach(commands, done, s.submit)
}

func (s localShard) submit(c *pb.Command, done func(*pb.Result)) {
	if snapshot := c.GetSnapshot().GetSnapshot(); snapshot != nil && s.keepReplay(snapshot) {
		done(pb.Accepted)
		return
	}
	s.mu.Lock()
	record, denied := s.admit(c)
	if denied == nil {
		s.write(record, done)
	}
	s.mu.Unlock()
	if denied != nil {
		done(denied)
	}
}

func deny(verdict pb.Verdict, code refusal.Code, format string, args ...any) *pb.Result {
	return &pb.Result{Verdict: verdict, Refusal: refusal.New(code, format, args...)}
}

func (l *ledger) admit(c *pb.Command) (_ *pb.SpoolRecord, denied *pb.Result) {
	switch {
	case c.GetPost().GetItem().GetReport() != nil:
		return &pb.SpoolRecord{Record: &pb.SpoolRecord_Report{Report: c.GetPost().Item.GetReport()}}, nil
	case !l.holds():
		return nil, deny(pb.Verdict_FENCED, refusal.Fenced, "%s does not hold %s", l.Name, l.Subject)
	case c.GetStep() != nil:
		return l.admitStep(c.GetStep())
	}
	snapshot := c.GetSnapshot().GetSnapshot()
	if !l.isOfHead(snapshot) {
		return nil, deny(pb.Verdict_REFUSED, refusal.WrongState, "only a snapshot of the newest entry is kept")
	}
	l.snapshot, l.resumed, l.tail = snapshot, nil, nil
	return &pb.SpoolRecord{Record: &pb.SpoolRecord_Snapshot{Snapshot: snapshot}}, nil
}

func (l *ledger) admitStep(submitted *pb.Step) (_ *pb.SpoolRecord, denied *pb.Result) {
	entry := new(tesselv1.Entry)
	if err := entry.UnmarshalVTUnsafe(submitted.Entry); err != nil || entry.Begin != nil {
		return nil, deny(pb.Verdict_FENCED, refusal.Fenced, "a tractor's host only goes on with an epoch that has begun")
	}
	step := &pb.SpooledStep{Position: entry.Position, PreviousHash: submitted.PreviousHash, Entry: submitted.Entry, Undated: entry.Undated != nil}
	if denied = l.checkRepeat(entry); denied == nil {
		denied = l.applyStep(step, entry)
	}
	if l.inboxBehind && l.mirror.InboxEmpty() {
		l.stewardDue.Ring()
	}
	return &pb.SpoolRecord{Record: &pb.SpoolRecord_Step{Step: step}}, denied
}

// checkRepeat does what the shard leaves to a tractor: it lets no request run twice.
func (l *ledger) checkRepeat(entry *tesselv1.Entry) *pb.Result {
	id := entry.Request.GetId()
	if id == nil {
		return nil
	}
	switch known := l.outcome(id.Name, id.Sequence); {
	case known == nil:
		return l.spare(entry)
	case entry.Takes == 0:
		receipt := repeat(known, id.Name, entry.Request.Digest)
		return &pb.Result{Verdict: pb.Verdict_DUPLICATE, Receipt: receipt, Refusal: receipt.Refusal}
	case known.Superseded || entry.Request.Refusal != nil:
		return nil
	default:
		// The host then takes it out of the inbox without running it.
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: shard.AnsweredAt(known.Receipt.Position)}
	}
}

// outcome is what the tractor remembers of an id, or nil. A step that is not saved may yet leave the id to other content.
func (l *ledger) outcome(name string, sequence uint64) *pb.Outcome {
	known := l.requests.outcome(name, sequence)
	if known.GetReceipt().GetPosition() > l.saved {
		known.Undecided = true
	}
	return known
}

// repeat answers a request whose id is known.
func repeat(known *pb.Outcome, name string, digest uint64) *tesselv1.Receipt {
	switch {
	case known.Superseded:
		return refusal.Receipt(refusal.New(refusal.Superseded, "the request's lane has gone on to a later request, or its step was lost with abandoned servers"))
	case known.Digest != digest:
		return refusal.Receipt(shard.Conflict(known, name, digest))
	}
	return known.Receipt
}

// Query answers from the tractor's own copy. Only an inquiry, and a restore that passes over the newest snapshot, may need the site.
func (s localShard) Query(ctx context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
	if q.GetAtWork() != nil {
		return s.askIfLinked(ctx, q)
	}
	if q.GetLoad().GetChangesOnly() {
		return s.askForChanges(ctx, q)
	}
	var older *tesselv1.Snapshot
	if q.GetLoad().GetSnapshotBefore() != 0 {
		// With no link, the spool may still have the whole journal.
		answer, err := s.askIfLinked(ctx, q)
		if refusal.Is(err, refusal.Expired) {
			answer, err = s.askForBeginning(ctx, q)
		}
		if err != nil && !refusal.Is(err, refusal.Offline) {
			return nil, err
		}
		older = answer.GetImage().GetSnapshot()
		if own := s.keptReplay(); own.GetPosition() > older.GetPosition() && own.Position < q.GetLoad().SnapshotBefore {
			older = own
		}
	} else if q.GetLoad() != nil {
		s.resumeReplay()
	}
	for {
		answer, err := s.answerHost(q, older)
		if answer != nil || err != nil {
			return answer, err
		}
		own := s.ownChain()
		if entries, _ := own.entries(q.GetJournal(), q.GetJournal().After, own.flushed); len(entries) > 0 {
			return &pb.Answer{Answer: &pb.Answer_Journal{Journal: &tesselv1.JournalPage{Entries: entries}}}, nil
		}
		if answer, err = s.askIfLinked(ctx, q); err != nil || len(answer.GetJournal().GetEntries()) > 0 {
			return answer, err
		}
		syncx.Sleep(ctx, retryPause)
	}
}

var errJournalAshore = refusal.New(refusal.Offline, "this tractor cannot use its subject's snapshot, and needs a link to fetch the journal")

// askForBeginning is for one that is not before the spool's snapshot. After a takeover it may be of another chain.
func (s localShard) askForBeginning(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	q = q.CloneVT()
	q.GetLoad().SnapshotBefore = pb.BeforeAll
	answer, err := s.askIfLinked(ctx, q)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && !s.inTail(answer.GetImage().GetSnapshot()) {
		return nil, refusal.New(refusal.Unavailable, "the site's history of %s is not this tractor's", s.Subject)
	}
	return answer, err
}

// askForChanges fails with no link, even on a site whose format records none.
func (s localShard) askForChanges(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	if s.Format() < shard.NamesMakers {
		q = &pb.Query{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: q.Subject(), FromHead: true}}}
	}
	return s.askIfLinked(ctx, q)
}

// askIfLinked is askSite for a tractor that may have just started, and so waits a little for a link.
func (s localShard) askIfLinked(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	answer, err := s.ask(ctx, q, func(ctx context.Context) *uplink.Session {
		ctx, cancel := context.WithTimeout(ctx, linkWait)
		defer cancel()
		return s.uplink.Await(ctx)
	})
	if refusal.Is(err, refusal.Offline) {
		return nil, errJournalAshore
	}
	return answer, err
}

func (s localShard) askSite(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	return s.ask(ctx, q, s.uplink.Await)
}

// ask tries again for as long as link gives a session.
func (s localShard) ask(ctx context.Context, q *pb.Query, link func(context.Context) *uplink.Session) (*pb.Answer, error) {
	for session := link(ctx); session != nil; session = link(ctx) {
		if answer, err := session.Query(ctx, q); err == nil || !refusal.From(err).Retryable() {
			return answer, err
		}
		syncx.Sleep(ctx, retryPause)
	}
	return nil, uplink.Offline()
}

// answerHost returns nothing for entries that only the site has.
func (l *ledger) answerHost(q *pb.Query, older *tesselv1.Snapshot) (*pb.Answer, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch ask := q.GetOutcome(); {
	case ask != nil:
		known := l.outcome(ask.RequestId, ask.Sequence)
		if !l.onDisk(known) {
			// The host would answer at once. Without it, a retry waits for the step in flight.
			known = nil
		}
		return &pb.Answer{Answer: &pb.Answer_Outcome{Outcome: known}}, nil
	case !l.holds():
		// The host gives up a subject that some other run holds.
		return &pb.Answer{Answer: &pb.Answer_Image{Image: &pb.Image{Position: l.head, Authority: &pb.Authority{Holder: new(pb.Run)}}}}, nil
	case q.GetLoad() != nil:
		image := l.image()
		if q.GetLoad().SnapshotBefore != 0 {
			image.Snapshot, image.Tail = older, nil
		}
		return &pb.Answer{Answer: &pb.Answer_Image{Image: image}}, nil
	case q.GetInbox() != nil:
		page := &pb.Inbox{Items: l.mirror.Inbox(q.GetInbox().After).Items, ReadAtUnixMs: l.inboxTime()}
		return &pb.Answer{Answer: &pb.Answer_Inbox{Inbox: page}}, nil
	case q.GetCommitment() != nil:
		return &pb.Answer{Answer: &pb.Answer_Commitment{Commitment: l.mirror.Commitment(q.GetCommitment().Id)}}, nil
	case q.GetJournal() == nil:
		return nil, refusal.New(refusal.Invalid, "a tractor's host cannot ask that")
	case q.GetJournal().After >= l.snapshot.GetPosition():
		return &pb.Answer{Answer: &pb.Answer_Journal{Journal: &tesselv1.JournalPage{Entries: l.tailAfter(q.GetJournal().After)}}}, nil
	}
	return nil, nil
}

func (l *ledger) image() *pb.Image {
	image, stock := l.mirror.Export()
	image.Snapshot, image.Tail, image.Inbox = l.snapshot, l.tailAfter(l.snapshot.GetPosition()), &pb.Inbox{Items: stock.Items, ReadAtUnixMs: l.inboxTime()}
	image.QuietMs = uint64(max(l.quietUntil-l.Env.Clock.Uptime(), 0).Milliseconds())
	return image
}

// tailAfter returns the entries after a position that is not before the snapshot.
func (l *ledger) tailAfter(position uint64) (entries []*tesselv1.JournalEntry) {
	hashes := l.tailHashes()
	for i := position - l.snapshot.GetPosition(); i < uint64(len(l.tail)); i++ {
		entry := new(tesselv1.Entry)
		_ = entry.UnmarshalVT(l.tail[i]) // It was decoded when it was checked.
		entries = append(entries, &tesselv1.JournalEntry{Entry: entry, Hash: hashes[i+1][:]})
	}
	return entries
}

// MayRelease implements host.Provisional.
func (s localShard) MayRelease() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	may := s.inTouch() && s.mayStart() && !s.stopping
	s.releaseWanted = s.releaseWanted || !may
	return may
}

// AwaitStart implements host.Provisional.
func (s localShard) AwaitStart(ctx context.Context, c *tesselv1.Commitment) bool {
	release := c.Release
	return s.await(ctx, func() bool {
		may := s.mayStart() && release.Position <= s.saved || c.Promise.StartsOffline && s.holds() && release.Position <= s.flushed
		return may && release.Run == s.run && release.Position > s.begunAt
	})
}

// await returns true once ready does, which runs under the lock, and false if ctx ends first.
func (l *ledger) await(ctx context.Context, ready func() bool) bool {
	for ctx.Err() == nil {
		changed := l.changed.Next()
		l.mu.Lock()
		ok := ready()
		l.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}
