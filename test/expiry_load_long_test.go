//go:build long && linux

package test

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/crane"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// export follows a site's feed, and keeps what a replay gives at each position.
type export struct {
	*site
	stop func()

	mu       sync.Mutex
	journals map[string][]replayed
	// states has each commitment's.
	states map[string]tesselv1.CommitmentState
}

// replayed is a log's state after an entry.
type replayed struct {
	events      int
	lastEventAt uint64
	hash        []byte
	time        time.Time
}

func (r replayed) state() string {
	return fmt.Sprintf(`{"events":%d,"last_event_at":%d}`, r.events, r.lastEventAt)
}

func (s *site) startExport() *export {
	following := syncx.NewGroup()
	e := &export{site: s, stop: following.Stop, journals: map[string][]replayed{}, states: map[string]tesselv1.CommitmentState{}}
	s.t.Cleanup(following.Stop)
	following.Go(func(ctx context.Context) {
		for cursor := ""; syncx.Sleep(ctx, 100*time.Millisecond); {
			// A frozen server would hold a stream for good.
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			feed, err := s.client.API().FollowFeed(ctx, &tesselv1.FollowFeedRequest{Cursor: cursor})
			for err == nil {
				var page *tesselv1.FeedPage
				if page, err = feed.Recv(); err == nil {
					cursor = page.Cursor
					e.add(page.Entries)
				}
			}
			if cancel(); !assert.False(s.t, refusal.Is(err, refusal.Expired), "the export fell behind: %v", err) {
				return
			}
		}
	})
	return e
}

func (e *export) add(entries []*tesselv1.FeedEntry) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, fed := range entries {
		journal, entry, next := e.journals[fed.Subject], fed.Entry, replayed{}
		if assert.EqualValues(e.t, len(journal)+1, entry.Position, fed.Subject); len(journal) > 0 {
			next = journal[len(journal)-1]
		}
		if next.hash, next.time = fed.Hash, entry.Time.AsTime(); len(entry.Events) > 0 {
			next.events, next.lastEventAt = next.events+len(entry.Events), entry.Position
		}
		e.journals[fed.Subject] = append(journal, next)
		for _, change := range entry.Commitments {
			if change.GetOpen() != nil {
				e.states[change.Id] = tesselv1.CommitmentState_OPEN
			} else if settled := change.GetSettle(); settled != nil {
				e.states[change.Id] = settled.State
			}
		}
	}
}

func (e *export) positions() map[string]uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	positions := map[string]uint64{}
	for subject, journal := range e.journals {
		positions[subject] = uint64(len(journal))
	}
	return positions
}

func (e *export) count() (entries uint64) {
	for _, position := range e.positions() {
		entries += position
	}
	return entries
}

// at waits for that position.
func (e *export) at(subject string, position uint64) (found replayed) {
	await(e.t, fmt.Sprint("the export has entry ", position, " of ", subject), func() bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		journal := e.journals[subject]
		if position > 0 && position <= uint64(len(journal)) {
			found = journal[position-1]
		}
		return position <= uint64(len(journal))
	})
	return found
}

// requireKept demands every step that was acknowledged, and that every commitment is settled as the crane has it.
func (e *export) requireKept(load *expiryLoad, calls map[string]crane.Record) {
	for subject, events := range load.events {
		require.Equal(e.t, events, e.at(subject, e.describe(subject).Position).events, subject)
	}
	counts, moved := map[tesselv1.CommitmentState]int{}, 0
	await(e.t, "the export has every settlement", func() bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		clear(counts)
		for _, state := range e.states {
			counts[state]++
		}
		return counts[tesselv1.CommitmentState_OPEN] == 0
	})
	for key, record := range calls {
		if record.Moved || record.Jammed {
			moved++
		}
		require.LessOrEqual(e.t, record.Calls, 1, key)
	}
	e.t.Logf("%d entries, and these commitments: %v", e.count(), counts)
	require.Equal(e.t, moved, counts[tesselv1.CommitmentState_FULFILLED])
	require.GreaterOrEqual(e.t, counts[tesselv1.CommitmentState_FULFILLED]+counts[tesselv1.CommitmentState_CANCELLED], load.commitments)
}

// expiryLoad is steps with an event that does not compress. A few subjects are far busier than the rest, and some sleep for many periods.
type expiryLoad struct {
	stop func()

	mu          sync.Mutex
	events      map[string]int
	commitments int
}

func (s *site) startExpiryLoad(rate int) *expiryLoad {
	const callers, subjects = 8, 2000
	sending := syncx.NewGroup()
	l := &expiryLoad{stop: sending.Stop, events: map[string]int{}}
	s.t.Cleanup(sending.Stop)
	for caller := range callers {
		sending.Go(func(ctx context.Context) {
			noise := rand.NewChaCha8([32]byte{byte(caller)})
			zipf, data := rand.NewZipf(rand.New(noise), 1.2, 1, subjects), make([]byte, 768)
			for n := 0; syncx.Sleep(ctx, time.Second*callers/time.Duration(rate)); n++ {
				_, _ = noise.Read(data)
				subject, owed := logSubject(zipf.Uint64()), ""
				if n%100 == 0 {
					owed = fmt.Sprintf(`{"target":"crane","key":"box-%d-%d"}`, caller, n)
				} else if n%10 == 0 {
					owed = `{"target":"crane"}`
				}
				step := fmt.Sprintf(`{"events":[{"type":"moved","data":%q}],"commitments":[%s]}`, base64.StdEncoding.EncodeToString(data), owed)
				receipt, err := s.client.Send(s.t.Context(), appendRequest(subject, step))
				if !assert.NoError(s.t, err) {
					return
				}
				l.mu.Lock()
				l.events[subject]++
				l.commitments += len(receipt.Commitments)
				l.mu.Unlock()
			}
		})
	}
	return l
}
