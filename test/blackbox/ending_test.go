//go:build long && linux

package blackbox

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// settle waits until the site has done all that it can, and then records how everything ended.
func (s *site) settle() {
	s.expect("the site to be well", s.unwell)
	for _, tr := range s.tractors {
		s.expect("a tractor to carry its subject", func() error {
			err := s.carrying(tr)
			if err != nil {
				_ = s.move(&pb.MoveSubjectRequest{Subject: tr.subject, To: tr.name})
			}
			return err
		})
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
		if q.Sequence == 0 {
			lookUps.Go(func() error { return s.await(func() error { return s.lookUpAtLast(q) }) })
		}
	}
	if err := lookUps.Wait(); err != nil {
		s.t.Error(err)
	}
	// A late attempt may have run since, so the endings are read after every other answer.
	for _, subject := range s.subjects {
		s.require("a subject's ending", func() error { return s.collect(subject) })
	}
}

// unfinished is nil once inboxes are empty, and all that is owed is jammed and has been told of its deadline.
func (s *site) unfinished() error {
	for subject, e := range s.Endings {
		if e.Description.InboxCount > 0 {
			return fmt.Errorf("%s has an inbox: %v", subject, e.Description.Inbox[0])
		}
		for _, c := range e.Commitments {
			if settled(c.State) {
				continue
			}
			if c.State == pb.CommitmentState_OPEN || !s.crane.isJammed(c.IdempotencyKey) || c.Promise.Deadline != nil && !c.Overdue {
				return fmt.Errorf("unsettled: %v", c)
			}
		}
	}
	return nil
}

func (c *crane) isJammed(key string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.jammed[key]
}

func (s *site) lookUpAtLast(q request) error {
	via, start := s.anyServer(), s.now()
	r := receiptOf(ask(via.subjects.GetOutcome, &pb.GetOutcomeRequest{Subject: q.Subject, RequestId: q.ID}))
	if r.Status == pb.Status_UNKNOWN || retryable(r) {
		return fmt.Errorf("no outcome for %s: %v", q.Tag, r)
	}
	note(s.recorder, &s.Attempts, attempt{s.since(start), q.Tag, via.name, lastAsk, r})
	return nil
}

// collect reads a subject whole, and fails if it changed meanwhile.
func (s *site) collect(subject string) error {
	api := s.anyServer().subjects
	var e ending
	for more := true; more; {
		page, err := ask(api.ReadJournal, &pb.ReadJournalRequest{Subject: subject, After: uint64(len(e.Journal)), Raw: true})
		if err != nil {
			return err
		}
		e.Journal, more = append(e.Journal, page.Entries...), len(page.Entries) > 0
	}
	for token, more := "", true; more; more = token != "" {
		page, err := ask(api.ListRejected, &pb.ListRejectedRequest{Subject: subject, PageToken: token})
		if err != nil {
			return err
		}
		e.Rejected, token = append(e.Rejected, page.Steps...), page.NextPageToken
	}
	for token, more := "", true; more; more = token != "" {
		page, err := ask(api.ListCommitments, &pb.ListCommitmentsRequest{Subject: subject, PageToken: token, Limit: 100})
		if err != nil {
			return err
		}
		e.Commitments, token = append(e.Commitments, page.Commitments...), page.NextPageToken
	}
	var err error
	if e.Description, err = ask(api.Describe, &pb.DescribeRequest{Subject: subject}); err != nil {
		return err
	}
	if e.Description.Position != uint64(len(e.Journal)) {
		return fmt.Errorf("%s is at %d, and %d entries were read", subject, e.Description.Position, len(e.Journal))
	}
	s.Endings[subject] = e
	return nil
}
