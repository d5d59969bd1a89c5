package test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// appendToAll passes over a subject that is given nil. It returns the servers' CPU for each subject.
func (s *site) appendToAll(subjects int, of func(i int) *tesselv1.Append) time.Duration {
	const inFlight = 4000
	var unsaved atomic.Int64
	slots, cpu := make(chan struct{}, inFlight), s.cpu()
	for i := range subjects {
		command := of(i)
		if command == nil {
			continue
		}
		slots <- struct{}{}
		request := &tesselv1.SendRequest{Subject: fmt.Sprint("yard/log/job-", i), Command: "append.proto", Data: pb.Encode(command)}
		s.client.SendAsync(request, time.Now().Add(patience), func(receipt *tesselv1.Receipt) {
			if receipt.Status != tesselv1.Status_SAVED {
				unsaved.Add(1)
			}
			<-slots
		})
	}
	for range inFlight {
		slots <- struct{}{}
	}
	require.Zero(s.t, unsaved.Load())
	return (s.cpu() - cpu) / time.Duration(subjects)
}

// BenchmarkListings times listings whose answers are as long on a small site as on a large one. Run it on Linux, with -benchtime 1x.
//
// Every job has two labels, and was due a while ago. Nine in ten have gone on since, and the rest are late. One in twenty owes a crane something.
// Of the 1,000 jobs of the vessel aurora 100 are late, and crane 14 has 100 things to do.
func BenchmarkListings(b *testing.B) {
	for _, subjects := range []int{200_000, 2_000_000} {
		b.Run(fmt.Sprint(subjects), func(b *testing.B) {
			s := startSiteWith(b, map[string]config.Target{"crane": {URL: config.CounterURL}})
			random, began, event := rand.New(rand.NewPCG(1, 2)), time.Now(), []*tesselv1.Event{{Type: "moved"}}
			vessels, apart := rand.NewZipf(random, 1.1, 1, 300), subjects/1000
			isLate := func(i int) bool { return i%(10*apart) == 0 || i%10 == 1 }
			s.appendToAll(subjects, func(i int) *tesselv1.Append {
				job := &tesselv1.Append{Events: event, Labels: map[string]string{"vessel": fmt.Sprint(vessels.Uint64()), "terminal": "yard"}}
				job.Due = &tesselv1.Due{By: timestamppb.New(began.Add(-time.Duration(random.IntN(86_400)) * time.Second)), Reason: "waiting for a tractor"}
				crane := fmt.Sprint("crane-", 100+random.IntN(40))
				if i%apart == 0 {
					job.Labels["vessel"] = "aurora"
				}
				if i%(10*apart) == 0 {
					crane = "crane-14"
				}
				if i%20 == 0 {
					job.Commitments = []*tesselv1.Call{{Target: "crane", Destination: crane, EarliestStart: timestamppb.New(began.Add(24 * time.Hour))}}
				}
				return job
			})
			s.appendToAll(subjects, func(i int) *tesselv1.Append {
				if isLate(i) {
					return &tesselv1.Append{Events: event}
				}
				return &tesselv1.Append{Events: event, Due: new(tesselv1.Due)}
			})
			s.timeListings(b, whileLate)
			s.appendToAll(subjects, func(i int) *tesselv1.Append {
				if !isLate(i) {
					return nil
				}
				return &tesselv1.Append{Due: new(tesselv1.Due)}
			})
			// This passes all the rows that were deleted, as does the count that each leader makes every second.
			s.timeListings(b, []listing{{"none-late-http", 0, "/v1/subjects?late=true"}})
			plain := s.appendToAll(200_000, func(int) *tesselv1.Append { return &tesselv1.Append{Events: event} })
			due := s.appendToAll(200_000, func(int) *tesselv1.Append {
				return &tesselv1.Append{Events: event, Due: &tesselv1.Due{By: timestamppb.New(time.Now().Add(time.Hour)), Reason: "on its way"}}
			})
			b.ReportMetric(float64(plain.Microseconds()), "plain-step-cpu-µs")
			b.ReportMetric(float64(due.Microseconds()), "due-step-cpu-µs")
		})
	}
}

// A listing is a command line, or the path of a call by HTTP.
type listing struct {
	name  string
	items int
	asks  string
}

var whileLate = []listing{
	{"label", 1000, "subject list --label vessel=aurora"},
	{"two-labels", 1000, "subject list --label terminal=yard --label vessel=aurora"},
	{"label-late", 100, "subject list --label vessel=aurora --late --all-sites"},
	{"label-late-http", 100, "/v1/subjects?labels=vessel=aurora&late=true"},
	{"worst-50-http", 50, "/v1/subjects?late=true&limit=50"},
	{"destination", 100, "commitment list --destination crane-14"},
	{"destination-http", 100, "/v1/commitments?destination=crane-14"},
	{"unindexed", 0, "commitment list --state open --action none"},
}

func (s *site) timeListings(b *testing.B, listings []listing) {
	overHTTP := func(path string) func() string {
		return func() string {
			response, err := http.Get("http://" + s.Servers[0].API + path) //nolint:noctx // The benchmark has its own limit.
			require.NoError(b, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(b, err)
			return string(body)
		}
	}
	byCommand := func(line string) func() string {
		return func() string {
			var out strings.Builder
			require.Zero(b, cli.Run(b.Context(), append(strings.Fields(line), "--server", strings.Join(s.Addresses(), ",")), nil, &out, &out), "%s: %s", line, &out)
			return out.String()
		}
	}
	for _, listing := range listings {
		read := byCommand(listing.asks)
		if strings.HasPrefix(listing.asks, "/") {
			read = overHTTP(listing.asks)
		}
		var took []time.Duration
		for range 11 {
			began := time.Now()
			answer := read()
			took = append(took, time.Since(began))
			require.Equal(b, listing.items, strings.Count(answer, "yard/log/job-"), listing.name)
		}
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2].Seconds()*1000, listing.name+"-ms")
		b.ReportMetric(took[len(took)-1].Seconds()*1000, listing.name+"-slowest-ms")
	}
}
