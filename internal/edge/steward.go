package edge

import (
	"context"
	"errors"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// renewals is how often a lease is renewed in its own length.
	renewals = 30
	// quietPoll is how often to ask whether an earlier run's lease must still be waited for.
	quietPoll = 2 * time.Second
	// twinPoll is how often to look whether another run of this tractor has fallen
	// silent. One that is still heard after twinAfter is no earlier run, but a twin.
	twinPoll  = 250 * time.Millisecond
	twinAfter = 10 * time.Second
)

// steward does all of a tractor's business with its shard but the upload.
type steward struct {
	*Tractor
	session *uplink.Session
	// tidyDue says that the shard may be waiting for a run that has stopped. tidyRun is the run as of the last look.
	tidyDue bool
	tidyRun uint64
	// twinSince is when another run of this tractor was first found to hold the subject.
	twinSince, adoptedAt time.Time
}

// glance is the ledger at one moment.
type glance struct {
	confirmed, idle, ousted      bool
	run, begunAt, saved, stocked uint64
	leaseLeft                    time.Duration
}

func (l *ledger) glance() glance {
	l.mu.Lock()
	defer l.mu.Unlock()
	return glance{l.confirmed(), l.idle(), l.ousted, l.run, l.begunAt, l.saved, l.stocked, l.leaseUntil - l.Env.Clock.Uptime()}
}

func (s *steward) run(ctx context.Context, session *uplink.Session) {
	s.session, s.twinSince = session, time.Time{}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.ledger.stewardDue:
		case <-timer.C:
		}
		var err error
		pause := s.cfg.Lease / renewals
		if now := s.ledger.glance(); now.confirmed {
			pause, err = s.keep(ctx, now)
		} else if now.idle {
			pause, err = s.seek(ctx, now)
		}
		if err != nil {
			s.cfg.Log.Debug("asking the subject's shard", "error", err)
			pause = retryPause
		}
		timer.Reset(pause)
	}
}

// keep renews the lease and fetches the inbox. It returns when to come again, unless woken.
func (s *steward) keep(ctx context.Context, now glance) (time.Duration, error) {
	every := s.cfg.Lease / renewals
	pause := now.leaseLeft - (s.cfg.Lease - every)
	if pause <= 0 {
		if err := s.renew(ctx, now); err != nil {
			return 0, err
		}
		pause = every
	}
	asked, strict := s.cfg.Env.Clock.Uptime(), s.tidies(now)
	standing, err := s.look(ctx, now)
	switch {
	case err != nil:
		return 0, err
	case standing.Authority.GetHolder().GetId() != now.run:
		// This comes first, since the journal of a restored site is behind for good.
		return retryPause, s.renew(ctx, now)
	case standing.Position < now.saved && strict, standing.Authority.Stale:
		s.giveUpChain(now)
		return retryPause, nil
	case standing.Position < now.saved:
		s.tidyDue = true
		return 0, errors.New("the answer came from a replica that is behind")
	}
	readAt, err := load.WhenRead(s.cfg.Subject, standing.Inbox, asked, s.cfg.Env.Clock, func(q *pb.Query) (*pb.Answer, error) { return s.session.Query(ctx, q) })
	if err != nil {
		return 0, err
	}
	if early := s.ledger.stock(standing, readAt, now); early {
		pause = retryPause
	}
	s.stir()
	if standing.QuietMs > 0 {
		pause = min(pause, quietPoll)
	}
	return pause, nil
}

// giveUpChain is for one from before a forced recovery. Its steps are uploaded first, since they may extend what is left.
func (s *steward) giveUpChain(then glance) {
	l := s.ledger
	l.mu.Lock()
	lost := l.still(then) && l.head == l.saved
	if lost {
		l.lose(new(pb.Loss))
	} else if l.still(then) {
		l.windingUp = l.inTouch()
	}
	l.unlock()
	if lost {
		s.cfg.Log.Warn("the site has abandoned servers, and may have lost steps, so this tractor takes its subject up again")
		s.endRun()
	}
}

// stir has the host see to its inbox and to commitments that wait for a release.
func (s *steward) stir() {
	s.ledger.mu.Lock()
	release := s.ledger.takeReleaseWish()
	s.ledger.mu.Unlock()
	if s.host.Wake(s.cfg.Subject); release {
		s.host.Resume(s.cfg.Subject)
	}
}

// renew is the only source of a lease. It is also how an idle tractor learns that it was taken over.
func (s *steward) renew(ctx context.Context, then glance) error {
	l, asked := s.ledger, s.cfg.Env.Clock.Uptime()
	result, err := s.session.Command(ctx, &pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: then.run, Subject: s.cfg.Subject}}})
	if err != nil {
		return err
	}
	l.mu.Lock()
	lost := false
	switch {
	case !l.still(then):
	case result.Verdict == pb.Verdict_ACCEPTED:
		l.leaseUntil = asked + s.cfg.Lease
		l.changed.Fire()
	case l.head == l.saved:
		lost = true
		l.lose(&pb.Loss{Ousted: l.lostToTwin(result, l.mirror.Epoch()), LostEpoch: l.lostToRestore(result, l.mirror.Epoch())})
	default:
		// Only the upload can tell which of the steps were saved in time.
		l.leaseUntil = 0
	}
	l.unlock()
	if lost {
		s.cfg.Log.Warn("this tractor's subject was taken over", "reason", result.Refusal)
		s.endRun()
	}
	return nil
}

// lostToTwin reports whether a denial says that another run of this tractor has the subject, or took it from this one. Only then must this one stand by.
// After a takeover the shard keeps it out, and a later holder of its name may well be its own earlier self.
// So is one with an earlier epoch, to which a forced recovery has gone back.
func (l *ledger) lostToTwin(denied *pb.Result, epoch uint64) bool {
	return denied.Holder == l.Name && denied.Epoch >= epoch || denied.Rebooted
}

// still reports whether the epoch of an earlier glance goes on.
func (l *ledger) still(then glance) bool {
	return l.confirmed() && l.run == then.run && l.begunAt == then.begunAt
}

// tidies reports whether the next look lists the tractor's runs. That look is never stale.
func (s *steward) tidies(now glance) bool { return s.tidyDue || s.tidyRun != now.run }

// look asks how the tractor stands, and confirms the fence for its runs that have stopped.
func (s *steward) look(ctx context.Context, now glance) (*pb.Standing, error) {
	ask := &pb.GetStanding{Subject: s.cfg.Subject, InboxAfter: now.stocked}
	tidy := s.tidies(now)
	if tidy {
		ask.Tractor = s.cfg.Name
	}
	asked := s.cfg.Env.Clock.Uptime()
	answer, err := s.session.Query(ctx, &pb.Query{Query: &pb.Query_Standing{Standing: ask}, Relaxed: !tidy})
	standing := answer.GetStanding()
	if err != nil || standing == nil {
		return nil, errors.Join(err, errors.New("the shard did not say how the tractor stands"))
	}
	s.ledger.hearTime(standing, asked)
	s.ledger.noteHistory(standing)
	s.ledger.noteFormat(standing.SiteFormat)
	s.ledger.keyRules.Store(standing.KeyRules)
	s.tidyDue = false
	for _, run := range standing.Runs {
		if run.Id == now.run || run.Id == standing.Authority.GetHolder().GetId() || !s.ledger.vouchesFor(run.Host) {
			continue
		}
		if run.Host.Boot == s.self.Boot && s.host.Stats().Actions > 0 {
			// Its successor would make a check, which could close the key of the call that is under way.
			s.tidyDue = true
			continue
		}
		fence := &pb.Fence{Run: run.Id, Reason: "the run of " + s.cfg.Name + " has stopped", Stopped: true}
		if _, err := s.session.Command(ctx, &pb.Command{Command: &pb.Command_Fence{Fence: fence}}); err != nil {
			s.tidyDue = true
			return nil, err
		}
	}
	s.tidyRun = now.run
	return standing, nil
}

// seek takes the subject up if it is new, is offered, or was left by an earlier run of this tractor.
func (s *steward) seek(ctx context.Context, now glance) (time.Duration, error) {
	s.session.Announce()
	standing, err := s.look(ctx, now)
	if err != nil {
		return 0, err
	}
	authority := standing.Authority
	holder := authority.GetHolder().GetHost()
	if !holder.IsTractor() && authority.GetEpoch() > 0 {
		if err := s.checkNeeds(ctx); err != nil {
			return 0, err
		}
	}
	switch {
	case holder == nil && s.code.cannotRead() != "":
		return s.cfg.Lease / renewals, nil
	case holder == nil && (authority.GetPinnedTo() == s.cfg.Name || authority.GetEpoch() == 0 && authority.GetPinnedTo() == ""):
	case !holder.IsTractor() || holder.Name != s.cfg.Name:
		s.twinSince = time.Time{}
		return s.cfg.Lease / renewals, nil
	case now.ousted:
		s.cfg.Log.Warn("this tractor stands by, since another run of its name took its subject; if that one is gone, take the subject over and undock it")
		s.twinSince = time.Time{}
		return s.cfg.Lease / renewals, nil
	case !standing.HolderSilent && !s.ledger.vouchesFor(holder):
		s.watchTwin()
		return twinPoll, nil
	}
	s.twinSince = time.Time{}
	return retryPause, s.takeUp(ctx, authority)
}

func (s *steward) watchTwin() {
	if s.twinSince.IsZero() {
		s.twinSince = time.Now()
	}
	if time.Since(s.twinSince) < twinAfter {
		return
	}
	s.cfg.Log.Error("another process runs as this tractor and holds its subject, so this one stands by")
	s.ledger.mu.Lock()
	s.ledger.lose(&pb.Loss{Ousted: true})
	s.ledger.unlock()
	s.endRun()
}

func (s *steward) takeUp(ctx context.Context, seen *pb.Authority) error {
	// A claim that keeps being denied must not become a busy loop.
	syncx.Sleep(ctx, retryPause-time.Since(s.adoptedAt))
	s.adoptedAt = time.Now()
	answer, err := s.session.Query(ctx, &pb.Query{Query: &pb.Query_Base{Base: s.ledger.askBase()}})
	if err != nil {
		return err
	}
	base := answer.GetBase()
	if found := base.GetImage().GetAuthority(); found == nil || found.Epoch != seen.GetEpoch() || found.PinnedTo != seen.GetPinnedTo() {
		return errors.New("the subject has changed hands meanwhile")
	}
	if err := s.completeTail(ctx, base.Image); err != nil {
		return err
	}
	if err := s.ledger.adopt(base); err != nil {
		return err
	}
	s.session.Announce()
	return nil
}

// completeTail reads the rest of an image's tail, and leaves its entries encoded.
func (s *steward) completeTail(ctx context.Context, image *pb.Image) error {
	from := image.Snapshot.GetPosition()
	for from+uint64(len(image.Tail)) < image.Position {
		ask := &tesselv1.ReadJournalRequest{Subject: s.cfg.Subject, After: from + uint64(len(image.Tail))}
		answer, err := s.session.Query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: ask}})
		if len(answer.GetJournal().GetEntries()) == 0 {
			return errors.Join(err, errors.New("the shard did not give the rest of the journal"))
		}
		image.Tail = append(image.Tail, answer.GetJournal().Entries...)
	}
	image.Tail = image.Tail[:image.Position-from]
	for i, linked := range image.Tail {
		image.Tail[i] = &tesselv1.JournalEntry{Raw: pb.Encode(linked.Entry)}
	}
	return nil
}
