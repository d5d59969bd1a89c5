package tesseltest

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Silence takes the tractor of a subject offline. Until then each counts as heard. As on a real tractor:
//
//   - Its requests run on board, and are provisional. The site's reading calls show the subject as the tractor has it.
//   - Its timers and deadlines fire on board. Rulings and parked work wait for the link, and so do messages to and from it.
//   - No new action starts, unless it is declared StartsOffline. One that is under way can end.
//     One that was put off can start, and so can one that waited for another or for its time.
//   - After a whole lease a server runs the subject, as after [Site.TakeOver], until the tractor is heard.
func (s *Site) Silence(subject string) {
	s.t.Helper()
	if s.fleet.of(subject).silent {
		return
	}
	if !s.fleet.of(subject).ashore() {
		s.keepReleases(subject)
		s.must(s.cluster.goOffline(subject))
	}
	s.fleet.change(subject, func(t *tractor) { t.silent, t.leaseEnd = true, s.Now().Add(s.lease) })
	s.settle()
}

// keepReleases has a subject keep the releases of what it has put off, and take others ahead, as a tractor does. This host would hand them back between tries.
func (s *Site) keepReleases(subject string) {
	s.t.Helper()
	for _, id := range s.outside.keepReleases(subject) {
		c := &Commitment{s, subject, id}
		s.await("an action to be tried again", func() bool { return s.outside.keeps(id) || !c.isDue() })
	}
	if slices.ContainsFunc(s.image(subject).GetCommitments(), func(c *tesselv1.Commitment) bool { return !mayBegin(c, s.Now()) }) {
		s.fleet.change(subject, func(t *tractor) { t.stocking = true })
		s.resume(subject)
		s.settle()
		s.fleet.change(subject, func(t *tractor) { t.stocking = false })
	}
}

// Hear undoes Silence. The tractor's steps are saved, unless it has lost its subject, and then all that waited goes on.
func (s *Site) Hear(subject string) {
	s.t.Helper()
	was := s.fleet.of(subject)
	if was.offline() {
		s.must(s.cluster.upload(subject))
	}
	s.fleet.change(subject, func(t *tractor) { *t = tractor{takenOver: t.takenOver} })
	for _, report := range was.reports {
		s.postReport(subject, report)
	}
	s.outside.hear(subject)
	s.resume(subject)
	s.settle()
}

// SetLease is the setting `lease` of the tractors that fall silent from now on. It is 30 minutes by default.
func (s *Site) SetLease(span time.Duration) { s.lease = span }

// TakeOver has a server decide for a subject from now on, so its on-board actions wait. Until then each subject counts as on board.
// Its calls under way are in doubt until its tractor reports on them, and the steps that a silent tractor has not synced are rejected.
func (s *Site) TakeOver(subject string) {
	s.t.Helper()
	was := s.fleet.of(subject)
	if !was.silent && !was.ashore() {
		s.keepReleases(subject)
	}
	s.bringAshore(subject, "the test took it over")
	s.fleet.change(subject, func(t *tractor) { t.takenOver = true })
	s.resume(subject)
	if s.settle(); !was.silent {
		s.Hear(subject)
	}
}

// bringAshore ends the epoch of a subject's tractor, if that holds it.
func (s *Site) bringAshore(subject, why string) {
	s.t.Helper()
	if s.fleet.of(subject).ashore() {
		return
	}
	lost, err := s.cluster.reject(subject)
	s.must(err)
	s.outside.leaveOnBoard(subject)
	image := s.image(subject)
	s.fleet.change(subject, func(t *tractor) {
		t.lapsed = true
		for _, c := range image.Commitments {
			if commitment.Released.Has(c) {
				t.hadReleases = t.silent
			}
			t.reports = append(t.reports, reportsIn(lost, c)...)
		}
	})
	takeover := &pb.Takeover{Subject: subject, Epoch: image.Authority.GetEpoch(), Reason: why, Stopped: true}
	if takeover.Epoch > 0 {
		s.must(s.cluster.command(&pb.Command{Command: &pb.Command_Takeover{Takeover: takeover}}))
	}
	if len(lost) > 0 || takeover.Epoch > 0 {
		s.cluster.dropView(subject)
	}
}

// reportsIn finds what rejected entries say of a call that was made.
func reportsIn(lost []*tesselv1.Entry, c *tesselv1.Commitment) (reports []*tesselv1.Report) {
	for _, entry := range lost {
		for _, change := range entry.Commitments {
			report, _ := commitment.Step{Entry: entry}.Salvage(&commitment.Record{Commitment: c}, change)
			if change.Id == c.Id && report != nil && !report.GetUnstarted() {
				reports = append(reports, report)
			}
		}
	}
	return reports
}

func (s *Site) image(subject string) *pb.Image {
	s.t.Helper()
	answer, err := s.cluster.query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: subject}}})
	s.must(err)
	return answer.GetImage()
}

// resume has the host look at a subject whose tractor stands otherwise.
func (s *Site) resume(subject string) {
	s.t.Helper()
	if s.image(subject).GetPosition() > 0 {
		s.cluster.host.Wake(subject)
		s.cluster.host.Resume(subject)
	}
}

// nextLapse returns the first end of a silent tractor's lease that is still to come, or else limit.
func (s *Site) nextLapse(limit time.Time) time.Time {
	ends := []time.Time{limit}
	for _, subject := range s.fleet.where(func(t tractor) bool { return t.leaseEnd.After(s.Now()) }) {
		ends = append(ends, s.fleet.of(subject).leaseEnd)
	}
	return slices.MinFunc(ends, time.Time.Compare)
}

// lapseLeases sees to the leases that have ended since a time.
func (s *Site) lapseLeases(since time.Time) {
	s.t.Helper()
	for _, subject := range s.fleet.where(func(t tractor) bool { return t.leaseEnd.After(since) && !t.leaseEnd.After(s.Now()) }) {
		s.bringAshore(subject, "the lease of its tractor lapsed")
		s.resume(subject)
	}
}
