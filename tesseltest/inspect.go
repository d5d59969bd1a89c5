package tesseltest

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Send runs a command and returns its reply. A refusal fails the test; to
// expect one, pass the site to the command's own Send.
func Send[C, R any](s *Site, command *tessel.CommandType[C, R], subject string, payload C, options ...tessel.SendOption) R {
	s.t.Helper()
	reply, _, err := command.Send(s.t.Context(), s, subject, payload, options...)
	if err != nil {
		s.t.Fatalf("tesseltest: %q to %s: %v", command.Name(), subject, err)
	}
	return reply
}

// State returns a subject's saved state. Like the calls below, it includes the provisional steps of a silent tractor.
func State[S any](s *Site, kind *tessel.Kind[S], subject string) S {
	s.t.Helper()
	s.mustHost(subject)
	state, _, err := kind.Load(s.t.Context(), journals{cluster: s.cluster}, subject)
	s.must(err)
	return state
}

// Events returns a subject's events of one type, oldest first.
func Events[E any](s *Site, event *tessel.EventType[E], subject string) []E {
	s.t.Helper()
	var all []E
	for _, entry := range s.Journal(subject) {
		events, err := event.Decode(entry)
		s.must(err)
		all = append(all, events...)
	}
	return all
}

// Journal returns all of a subject's entries.
func (s *Site) Journal(subject string) []*tessel.Entry {
	s.t.Helper()
	s.mustHost(subject)
	var entries []*tessel.Entry
	for {
		request := &tesselv1.ReadJournalRequest{Subject: subject, After: uint64(len(entries))}
		page, err := journals{cluster: s.cluster}.ReadJournal(s.t.Context(), request)
		s.must(err)
		if len(page.Entries) == 0 {
			return entries
		}
		for _, linked := range page.Entries {
			entries = append(entries, linked.Entry)
		}
	}
}

// journals is the one call of the public API that Kind.Load uses.
type journals struct {
	tesselv1.SubjectsClient
	cluster *cluster
}

func (j journals) API() tesselv1.SubjectsClient { return j }

func (j journals) ReadJournal(_ context.Context, request *tesselv1.ReadJournalRequest, _ ...grpc.CallOption) (*tesselv1.JournalPage, error) {
	answer, err := j.cluster.query(&pb.Query{Query: &pb.Query_Journal{Journal: request}})
	return answer.GetJournal(), err
}
