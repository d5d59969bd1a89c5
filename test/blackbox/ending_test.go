//go:build long && linux

package blackbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// settle waits until the site has done all that it can, and then records how everything ended.
func (s *system) settle() {
	s.crane.calm.Store(true)
	defer s.crane.calm.Store(false)
	for _, at := range s.sites {
		s.expect("a site to be well", at.unwell)
	}
	for _, tr := range s.tractors {
		s.expect("a tractor to carry its subject", func() error { return s.bringAboard(tr) })
	}
	s.expect("all work to be done", func() error {
		for _, subject := range s.subjects {
			if err := s.collect(subject); err != nil {
				return err
			}
		}
		return s.unfinished()
	})
	var lookUps errgroup.Group
	lookUps.SetLimit(16)
	for _, q := range s.Requests {
		if q.Sequence == 0 && q.ID != "" {
			lookUps.Go(func() error { return s.await(func() error { return s.answerFrom(s.near(q.Subject), q, lastAsk) }) })
		}
	}
	if err := lookUps.Wait(); err != nil {
		s.t.Error(err)
	}
	for _, at := range s.sites { // This reader finds nearly all of the history sealed.
		s.Feeds = append(s.Feeds, &feed{Site: at.name})
	}
	for _, f := range s.Feeds {
		s.expect("a feed to catch up", func() error { return s.drainFeed(f) })
	}
	// A late attempt may have run since, so the endings are read after every other answer.
	for _, subject := range s.subjects {
		s.require("a subject's ending", func() error { return s.collect(subject) })
	}
	for _, at := range s.sites {
		s.require("a site's listings", func() error { return s.list(at) })
	}
}

// bringAboard is nil once a tractor carries its subject. Until then it asks for the move.
func (s *system) bringAboard(tr *tractor) error {
	err := s.carrying(tr)
	if err != nil {
		_ = s.move(&pb.MoveSubjectRequest{Subject: tr.subject, To: tr.name})
	}
	return err
}

// unfinished is nil once messages have arrived, timers have fired, inboxes are empty, nothing is parked, and all that is owed needs a ruling and has been told of its deadline.
func (s *system) unfinished() error {
	sent, heard := s.post()
	for way, texts := range sent {
		if len(heard[way]) < len(texts) {
			return fmt.Errorf("%v: %d of %d messages have arrived", way, len(heard[way]), len(texts))
		}
	}
	for subject, e := range s.Endings {
		if len(e.Description.Timers) > 0 {
			return fmt.Errorf("%s has timers: %v", subject, e.Description.Timers)
		}
		if e.Description.InboxCount > 0 {
			return fmt.Errorf("%s has an inbox: %v", subject, e.Description.Inbox[0])
		}
		if len(e.Description.Parked) > 0 || e.Description.UndeliveredCount > 0 {
			return fmt.Errorf("%s has parked %v, and undelivered %v", subject, e.Description.Parked, e.Description.Undelivered)
		}
		for _, c := range e.Commitments {
			if settled(c.State) {
				continue
			}
			if c.State == pb.CommitmentState_OPEN || !s.needsRuling(c) || c.Promise.Deadline != nil && !c.Overdue {
				return fmt.Errorf("unsettled: %v", c)
			}
		}
	}
	return nil
}

// needsRuling reports whether the docs leave a commitment in doubt to an operator.
func (s *system) needsRuling(c *pb.Commitment) bool {
	acted, jammed := s.crane.knows(c.IdempotencyKey)
	switch restored := c.EchoMs > 0; {
	case c.Promise.Repeat == pb.Repeat_HARMLESS:
		return c.CancelRequested
	case restored:
		// A check can only fulfil under a key that the runtime made, and only cancel under a chosen one.
		return jammed || c.Reopened || c.AwaitingKey || (c.Promise.Key != "") == acted
	default:
		return jammed && (c.Promise.Repeat == pb.Repeat_NEVER || c.CancelRequested)
	}
}

// answerFrom makes one attempt, and fails if its answer asks for another.
func (s *system) answerFrom(via *node, q request, v verb) error {
	if r := s.attempt(via, q, v, callLimit); r.Status == pb.Status_UNKNOWN || retryable(r) {
		return fmt.Errorf("no outcome for %s: %v", q.Tag, r)
	}
	return nil
}

func (s *system) attempt(via *node, q request, v verb, limit time.Duration) *pb.Receipt {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	start := s.now()
	r := via.call(ctx, q, v)
	note(s.recorder, &s.Attempts, attempt{s.since(start), q.Tag, via.name, v, r, q.leastWait(limit)})
	return r
}

func (s *system) collect(subject string) error {
	start := s.now()
	e, err := readWhole(s.near(subject).subjects, subject)
	if err == nil {
		s.Endings[subject] = e
		note(s.recorder, &s.Reads, read{span: s.since(start), Subject: subject, Head: e.Description.Position, Fresh: true})
	}
	return err
}

// readWhole reads all about a subject, and fails if it changed meanwhile.
func readWhole(api pb.SubjectsClient, subject string) (e ending, err error) {
	for more := true; more; {
		page, err := ask(api.ReadJournal, &pb.ReadJournalRequest{Subject: subject, After: uint64(len(e.Journal)), AnyHistory: true, Raw: true})
		if err != nil {
			return e, err
		}
		e.Journal, more = append(e.Journal, page.Entries...), len(page.Entries) > 0
	}
	err = errors.Join(pages(func(token string) (string, error) {
		page, err := ask(api.ListRejected, &pb.ListRejectedRequest{Subject: subject, PageToken: token})
		e.Rejected = append(e.Rejected, page.GetSteps()...)
		return page.GetNextPageToken(), err
	}), pages(func(token string) (string, error) {
		page, err := ask(api.ListCommitments, &pb.ListCommitmentsRequest{Subject: subject, PageToken: token, Limit: 100})
		e.Commitments = append(e.Commitments, page.GetCommitments()...)
		return page.GetNextPageToken(), err
	}))
	if err != nil {
		return e, err
	}
	if e.Description, err = ask(api.Describe, &pb.DescribeRequest{Subject: subject}); err != nil {
		return e, err
	}
	if e.Description.Position != uint64(len(e.Journal)) {
		return e, fmt.Errorf("%s is at %d, and %d entries were read", subject, e.Description.Position, len(e.Journal))
	}
	return e, nil
}

// list records a whole site's listings, taking each page from any server.
func (s *system) list(at *site) error {
	var subjects, ids []string
	err := errors.Join(pages(func(token string) (string, error) {
		page, err := ask(at.anyServer().subjects.ListSubjects, &pb.ListSubjectsRequest{PageToken: token, Limit: uint32(4 + *ballast/10)})
		for _, summary := range page.GetSubjects() {
			subjects = append(subjects, summary.Subject)
		}
		return page.GetNextPageToken(), err
	}), pages(func(token string) (string, error) {
		page, err := ask(at.anyServer().subjects.ListCommitments, &pb.ListCommitmentsRequest{PageToken: token, Limit: 300})
		for _, c := range page.GetCommitments() {
			ids = append(ids, c.Id)
		}
		return page.GetNextPageToken(), err
	}))
	if err == nil {
		s.Listed, s.ListedCommitments = append(s.Listed, slices.DeleteFunc(subjects, isBallast)...), append(s.ListedCommitments, ids...)
	}
	return err
}
