//go:build long && linux

package blackbox

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

func links(entries []*pb.JournalEntry) []link {
	var all []link
	for _, e := range entries {
		all = append(all, link{e.Entry.GetPosition(), hex.EncodeToString(e.Hash)})
	}
	return all
}

// notePage records a page, and moves the reader's cursor past it.
func (s *system) notePage(r read, cursor *pb.ReadJournalRequest, page *pb.JournalPage, err error) {
	r.Subject, r.After, r.End = cursor.Subject, cursor.After, s.now()
	if err != nil {
		if r.Code = codeOf(err); r.Code == "wrong_cursor" || r.Code == "not_found" && cursor.After > 0 {
			note(s.recorder, &s.Reads, r)
		}
		return
	}
	r.Head, r.Links, r.Provisional, r.Withdrawn = page.Head, links(page.Entries), links(page.Provisional), page.Withdrawn
	note(s.recorder, &s.Reads, r)
	if n := len(page.Entries); n > 0 {
		cursor.After, cursor.AfterHash = page.Entries[n-1].Entry.GetPosition(), page.Entries[n-1].Hash
	}
}

// browse reads pages and descriptions, each from another server.
func (s *system) browse(ctx context.Context, rng *rand.Rand) {
	var cursors []*pb.ReadJournalRequest
	for _, subject := range s.subjects {
		cursors = append(cursors, &pb.ReadJournalRequest{Subject: subject})
	}
	for pause(ctx, between(rng, 10, 50)) {
		cursor := pick(rng, cursors...)
		via := s.towards(rng, cursor.Subject)
		r := read{span: span{Start: s.now()}, Via: via.name, Fresh: true}
		if rng.IntN(2) == 0 {
			page, err := ask(via.subjects.ReadJournal, cursor)
			s.notePage(r, cursor, page, err)
		} else if d, err := ask(via.subjects.Describe, &pb.DescribeRequest{Subject: cursor.Subject}); err == nil {
			recent := &pb.ReadJournalRequest{Subject: cursor.Subject, After: d.Position - uint64(len(d.Recent))}
			s.notePage(r, recent, &pb.JournalPage{Head: d.Position, Entries: d.Recent}, nil)
			for _, c := range d.Owes {
				note(s.recorder, &s.Sights, sight{span: s.since(r.Start), Subject: d.Subject, ID: c.Id, Commitment: c})
			}
		}
	}
}

// follow keeps a stream open, and resumes it elsewhere when it breaks. On board it takes provisional entries too.
func (s *system) follow(ctx context.Context, rng *rand.Rand, subject string, onBoard bool, vias ...*node) {
	cursor := &pb.ReadJournalRequest{Subject: subject, Provisional: onBoard}
	for pause(ctx, 100*time.Millisecond) {
		via := pick(rng, vias...)
		limited, cancel := context.WithTimeout(ctx, between(rng, 2000, 20000))
		r := read{span: span{Start: s.now()}, Via: via.name, Fresh: !onBoard, Stream: 1 + rng.Int64N(1<<62)}
		stream, err := via.subjects.FollowJournal(limited, cursor)
		for err == nil {
			var page *pb.JournalPage
			page, err = stream.Recv()
			s.notePage(r, cursor, page, err)
		}
		cancel()
	}
}

// look records how one commitment stands.
func (s *system) look(subject, id string, byCrane bool) {
	start := s.now()
	c, err := ask(s.near(subject).subjects.GetCommitment, &pb.GetCommitmentRequest{Subject: subject, Id: id})
	if err == nil || codeOf(err) == "not_found" {
		note(s.recorder, &s.Sights, sight{s.since(start), subject, id, c, byCrane})
	}
}
