//go:build long && linux

package blackbox

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

// unnamed starts the tag of a request that is sent without an id.
const unnamed = "unnamed"

// library is a Go client of every server.
func (s *system) library() *client.Client {
	var addresses []string
	for _, n := range s.servers {
		addresses = append(addresses, n.api)
	}
	library, err := client.New(addresses, client.WithCredential(s.credential(operator)), client.WithGivenAddressesOnly())
	must(err)
	return library
}

// useLibrary sends bursts through the Go client, so that steps are decided on others that are not yet saved.
func (s *system) useLibrary(ctx context.Context, rng *rand.Rand) {
	library := s.library()
	defer library.Close()
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { s.followWithLibrary(ctx, library, s.boxes[0]) })
	all.Go(func() { s.feedWithLibrary(ctx, library) })
	all.Go(func() { sendBallast(ctx, library) })
	c := caller{system: s, rng: rng, seen: map[string]uint64{}}
	for n := uint64(1); pause(ctx, between(rng, 100, 500)); {
		subject, deadline := pick(rng, s.subjects...), time.Now().Add(time.Duration(pick(rng, 20, 1000, 5000, 5000))*time.Millisecond)
		for range 1 + rng.IntN(30) {
			c.name = pick(rng, "library", unnamed)
			q := c.invent(n, subject)
			if n++; c.name == unnamed { // A final receipt does not name the id, so only its events can tie such a request to its entry.
				q.ID, q.Expected, q.Bug, q.QueueSeconds = "", nil, nil, 0
			}
			s.noteRequest(q)
			all.Add(1)
			s.sendAsync(library, q, q.message(), deadline, all.Done)
		}
	}
}

const (
	ballastPrefix = home + "/log/ballast-"
	// ballastSubjects is enough for the least cache_mib to make a store file its slips every few checkpoints.
	ballastSubjects = 30_000
)

func isBallast(subject string) bool { return strings.HasPrefix(subject, ballastPrefix) }

func sendBallast(ctx context.Context, library *client.Client) {
	noise := make([]byte, 3<<10)
	for began, sent := time.Now(), 0; *ballast > 0 && pause(ctx, 10*time.Millisecond); {
		for ; float64(sent) < time.Since(began).Seconds()*float64(*ballast); sent++ {
			_, _ = cryptorand.Read(noise)
			data := fmt.Appendf(nil, `{"events":[{"type":"ballast","data":"%s"}]}`, base64.StdEncoding.EncodeToString(noise))
			req := &pb.SendRequest{Subject: fmt.Sprint(ballastPrefix, sent%ballastSubjects), Command: "append", Data: data}
			library.SendAsync(req, time.Now().Add(time.Second), func(*pb.Receipt) {})
		}
	}
}

// sendAsync tries once more, as the docs advise, if the first try ends unknown.
func (s *system) sendAsync(library *client.Client, q request, req *pb.SendRequest, deadline time.Time, done func()) {
	start, limit := s.now(), time.Until(deadline)
	answered := func(r *pb.Receipt) {
		note(s.recorder, &s.Attempts, attempt{s.since(start), q.Tag, "the Go client", send, r, q.leastWait(limit)})
		start, limit = s.now(), 3*time.Second
	}
	library.SendAsync(req, deadline, func(r *pb.Receipt) {
		if answered(r); r.Status != pb.Status_UNKNOWN {
			done()
			return
		}
		library.SendAsync(client.Again(req, r), time.Now().Add(limit), func(r *pb.Receipt) {
			answered(r)
			done()
		})
	})
}

func (s *system) followWithLibrary(ctx context.Context, library *client.Client, subject string) {
	cursor := &pb.ReadJournalRequest{Subject: subject}
	for e, err := range library.Follow(ctx, &pb.ReadJournalRequest{Subject: subject}) {
		r := read{Via: "the Go client", Subject: subject}
		if err == nil {
			s.notePage(r, cursor, &pb.JournalPage{Entries: []*pb.JournalEntry{e}}, nil)
		} else if !over(ctx) {
			r.Code = fmt.Sprint(err)
			note(s.recorder, &s.Reads, r)
		}
	}
}

func (s *system) feedWithLibrary(ctx context.Context, library *client.Client) {
	f, start := &feed{Site: home}, s.now()
	note(s.recorder, &s.Feeds, f)
	for page, err := range library.Feed(ctx, &pb.FollowFeedRequest{Site: home}) {
		if err == nil {
			f.add(s.since(start), page)
		} else if !over(ctx) {
			f.Refusal = err.Error()
		}
	}
}

// over goes by the clock, since a call can notice its deadline just before the context does.
func over(ctx context.Context) bool {
	deadline, _ := ctx.Deadline()
	return !time.Now().Before(deadline)
}
