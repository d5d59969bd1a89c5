// Package gatewaytest has a site in memory, for tests of gateways and clients.
package gatewaytest

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Shards is how many a Site has.
const Shards = 6

// Site saves each request as one event and replies with its data. It remembers every request id.
type Site struct {
	mu          sync.Mutex
	journals    map[string][]*tesselv1.JournalEntry
	receipts    map[requestKey]*tesselv1.Receipt
	commitments []*tesselv1.Commitment
	grown       chan struct{}
}

type requestKey struct {
	subject, name string
	sequence      uint64
}

// NewSite returns an empty site.
func NewSite() *Site {
	return &Site{
		journals: map[string][]*tesselv1.JournalEntry{},
		receipts: map[requestKey]*tesselv1.Receipt{},
		grown:    make(chan struct{}),
	}
}

// Run saves a request, unless its id is known.
func (s *Site) Run(req *tesselv1.SendRequest) *tesselv1.Receipt {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := requestKey{req.Subject, req.RequestId, req.Sequence}
	if s.receipts[key] == nil {
		journal := s.journals[req.Subject]
		entry := &tesselv1.Entry{
			Position: uint64(len(journal) + 1), Epoch: 1,
			Request: &tesselv1.Handled{Data: req.Data}, Events: []*tesselv1.Event{{Type: req.Command, Data: req.Data}},
		}
		hash := chain.Origin(entry.String())
		s.journals[req.Subject] = append(journal, &tesselv1.JournalEntry{Entry: entry, Hash: hash[:]})
		s.receipts[key] = entry.Receipt()
		close(s.grown)
		s.grown = make(chan struct{})
	}
	return s.receipts[key]
}

// Length is how many entries a journal has.
func (s *Site) Length(subject string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.journals[subject])
}

// Put adds a commitment, or replaces the one with its id.
func (s *Site) Put(c *tesselv1.Commitment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commitments = append(slices.DeleteFunc(s.commitments, func(old *tesselv1.Commitment) bool { return old.Id == c.Id }), c)
}

// Query answers as a shard would.
func (s *Site) Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
	answer, grown, err := s.read(shard, q)
	if err != nil || q.WaitMs == 0 || len(answer.GetJournal().GetEntries()) > 0 {
		return answer, err
	}
	select {
	case <-grown:
	case <-time.After(time.Duration(q.WaitMs) * time.Millisecond):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	answer, _, err = s.read(shard, q)
	return answer, err
}

func (s *Site) read(shard uint32, q *pb.Query) (_ *pb.Answer, grown <-chan struct{}, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := new(pb.Answer)
	switch q := q.Query.(type) {
	case *pb.Query_Describe:
		id := q.Describe.Subject
		answer.Answer = &pb.Answer_Description{Description: &tesselv1.Description{Subject: id, Shard: shard, Position: uint64(len(s.journals[id]))}}
	case *pb.Query_Outcome:
		receipt := s.receipts[requestKey{q.Outcome.Subject, q.Outcome.RequestId, q.Outcome.Sequence}]
		answer.Answer = &pb.Answer_Outcome{Outcome: &pb.Outcome{Receipt: receipt}}
	case *pb.Query_Journal:
		page := &pb.Answer_Journal{}
		page.Journal, err = s.page(q.Journal)
		answer.Answer = page
	case *pb.Query_Commitment:
		i := slices.IndexFunc(s.commitments, func(c *tesselv1.Commitment) bool { return c.Id == q.Commitment.Id })
		if i < 0 {
			return nil, nil, refusal.New(refusal.NotFound, "no such commitment")
		}
		answer.Answer = &pb.Answer_Commitment{Commitment: s.commitments[i]}
	case *pb.Query_Commitments:
		answer.Answer = &pb.Answer_Commitments{Commitments: s.list(shard, q.Commitments)}
	}
	return answer, s.grown, err
}

func (s *Site) page(req *tesselv1.ReadJournalRequest) (*tesselv1.JournalPage, error) {
	journal := s.journals[req.Subject]
	page := &tesselv1.JournalPage{Head: uint64(len(journal))}
	if req.FromHead {
		return page, nil
	}
	if req.After > page.Head || (len(req.AfterHash) > 0 && req.After > 0 && !slices.Equal(journal[req.After-1].Hash, req.AfterHash)) {
		return nil, refusal.New(refusal.WrongCursor, "the cursor is not in this journal")
	}
	page.Entries = journal[req.After:min(page.Head, req.After+uint64(cmp.Or(req.Limit, 100)))]
	return page, nil
}

func (s *Site) list(shard uint32, req *tesselv1.ListCommitmentsRequest) *tesselv1.CommitmentPage {
	page := new(tesselv1.CommitmentPage)
	from, _ := strconv.Atoi(req.PageToken)
	for i, c := range s.commitments[from:] {
		if subject.Shard(c.Subject, Shards) != shard || cmp.Or(req.Subject, c.Subject) != c.Subject {
			continue
		}
		if site, _, _ := strings.Cut(c.Subject, "/"); req.Key != "" && subject.FullKey(site, req.Key) != c.IdempotencyKey {
			continue
		}
		if len(page.Commitments) == int(req.Limit) {
			page.NextPageToken = strconv.Itoa(from + i)
			break
		}
		page.Commitments = append(page.Commitments, c)
	}
	return page
}
