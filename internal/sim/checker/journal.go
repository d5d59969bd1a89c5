package checker

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// journal is the state of the walk through one subject's audited journal.
type journal struct {
	auditor  *auditor // the one part that holds it
	complete bool
	began    record.Time // when the newest page was asked for

	// The newest entry.
	position, epoch, run uint64
	hash                 [sha256.Size]byte
	handedOver, retired  bool
	// host began its epoch.
	host string
	// wasOnBoard says that a tractor began some epoch.
	wasOnBoard bool

	tally       record.Tally
	wrongReply  bool // one wrong state makes every later reply wrong, so only the first counts
	nextSync    int
	commitments map[string]*commitment
	// refusals holds each entry that refuses a request, by its position.
	refusals map[uint64]refusal
	// bare finds the steps that have no event or commitment to tag, by their receipts.
	bare map[uint64]record.StepID
	// told has the messages that it sent, by receiver, and heard those that it applied, by sender.
	told, heard map[string][]message
	timers      map[string]timer
	// asked and taken have the questions that it sent and received, by id.
	asked, taken map[string]*question
}

// refusal is an entry that refuses a request.
type refusal struct {
	code string
	// id is the one that the caller chose, or "" if the runtime gave the request one.
	id string
	// claimed says that it is known or taken to be some step's.
	claimed bool
	// heardBy is the step whose caller was told of it, or nil.
	heardBy *record.StepID
}

// auditor walks the journals of one part.
type auditor struct {
	sha     hash.Hash
	scratch []byte
	entry   tesselv1.Entry
}

func (c *checker) audit(rec *record.Record, part record.Part) error {
	if part.Role != record.Journals {
		return nil
	}
	a := &auditor{sha: sha256.New()}
	torn, err := rec.Scan(part, func(item record.Item) error {
		page, ok := item.(*record.Journal)
		if !ok {
			return errors.New("a part of journals may hold only journal pages")
		}
		return c.with(page.Subject, func(s *subject) error { return s.auditPage(a, page) })
	})
	if torn {
		c.lacks("the part %q was cut short", part.Name)
	}
	return err
}

func (s *subject) auditPage(a *auditor, page *record.Journal) error {
	j := &s.journal
	if j.auditor == nil {
		j.auditor, j.hash = a, sha256.Sum256([]byte(s.id))
		s.sortSyncs()
		s.indexBareSteps()
	}
	if j.auditor != a {
		return fmt.Errorf("the journal of %s is in two parts", s.id)
	}
	if page.Began == 0 {
		return errUntimed
	}
	j.began, j.complete = page.Began, page.Complete
	for _, link := range page.Entries {
		if len(link.Raw) == 0 {
			return fmt.Errorf("the journal of %s was read without its raw entries", s.id)
		}
		e := &a.entry
		e.Reset()
		if err := e.UnmarshalVTUnsafe(link.Raw); err != nil {
			s.broke(Chain, "an entry cannot be decoded", found("the entry after position %d: %v", j.position, err))
			continue
		}
		s.checkChain(e, link)
		s.checkWriter(e)
		j.position, j.epoch, j.run, j.handedOver = e.Position, e.Epoch, e.Run, e.HandOver != nil
		if e.Begin != nil {
			j.host, j.wasOnBoard = strings.Clone(e.Begin.Host.GetName()), j.wasOnBoard || e.Begin.Host.IsTractor()
		}
		if e.Cause == nil {
			s.checkStep(e)
		} else {
			s.checkCaused(e)
		}
		s.foldMessages(e)
		s.foldTimers(e)
		s.foldQuestions(e)
		s.checkSyncs(link.Hash)
		s.foldCommitments(e)
		s.checkRetirement(e)
		s.checkSeen(e, link.Hash)
	}
	return nil
}

func (s *subject) checkChain(e *tesselv1.Entry, link record.Link) {
	j, a := &s.journal, s.journal.auditor
	if e.Position != j.position+1 {
		s.broke(Chain, "a journal's positions do not count up by one", found("position %d follows position %d", e.Position, j.position))
	}
	a.sha.Reset()
	a.sha.Write(j.hash[:])
	a.sha.Write(link.Raw)
	if a.scratch = a.sha.Sum(a.scratch[:0]); !bytes.Equal(a.scratch, link.Hash) {
		s.broke(Chain, "an entry's hash does not follow from the one before",
			found("position %d has the hash %.8x, but its bytes and the hash %.8x before it give %.8x", e.Position, link.Hash, j.hash[:], a.scratch))
	}
	copy(j.hash[:], link.Hash)
}

func (s *subject) checkWriter(e *tesselv1.Entry) {
	j := &s.journal
	var problem string
	switch {
	case e.Epoch < j.epoch:
		problem = "an entry from a fenced epoch is in the journal"
	case e.Epoch == 0:
		problem = "an entry has no epoch"
	case e.Epoch > j.epoch && e.Begin.GetHost() == nil:
		problem = "an epoch has no entry that begins it and names its host"
	case e.Epoch > j.epoch:
		return
	case e.Begin != nil:
		problem = "an epoch was begun twice"
	case e.Run != j.run:
		problem = "two runs wrote in one epoch"
	case j.handedOver:
		problem = "a host wrote after it had handed the subject over"
	default:
		return
	}
	const wrote = "position %d was written by run %x in epoch %d%s"
	var history []Fact
	if j.position > 0 {
		history = append(history, found(wrote, j.position, j.run, j.epoch, when(j.handedOver, ", and hands the subject over")))
	}
	s.broke(OneWriter, problem, append(history, found(wrote, e.Position, e.Run, e.Epoch, when(e.Begin != nil, ", and begins that epoch")))...)
}

// checkFenceHeld finds a fenced host that went on writing before its successor
// began. The journal alone shows nothing wrong then.
func (s *subject) checkFenceHeld(w *written, st *step) {
	c := s.checker
	for _, o := range s.ousters {
		if w.Epoch <= o.Epoch && st.meant > o.At.Add(c.Skew) {
			s.broke(OneWriter, "an epoch went on writing after it was taken over",
				s.story(w.id, st, c.seen(o.At, "an operator is told: epoch %d is taken over", o.Epoch), w.fact())...)
			return
		}
	}
}

// checkReply compares an entry's reply with the state that the journal's events add up to.
func (s *subject) checkReply(e *tesselv1.Entry) {
	j, a := &s.journal, s.journal.auditor
	if a.scratch = j.tally.AppendReply(a.scratch[:0]); !j.wrongReply && !bytes.Equal(a.scratch, e.Request.GetData()) {
		j.wrongReply = true
		s.broke(TrueResults, "a subject's state differs from its journal",
			found("the %d event(s) up to position %d add up to the reply %x", j.tally.Count, e.Position, a.scratch),
			found("position %d, in epoch %d, replies %x", e.Position, e.Epoch, e.Request.GetData()))
	}
}
