package feed

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/feed/gather"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// history is a shard that has one subject of each kind, and no longer changes.
type history []shard.Link

func kindOf(number int) string { return []string{"a", "ab", "b"}[number%3] }

func (history) Expiry() *pb.ExpiryRow { return nil }

func (h history) Count() uint64 { return uint64(len(h)) }

func (h history) Feed(after uint64, visit func([]byte, shard.Link) bool) (uint64, error) {
	for n := after; n < h.Count(); n++ {
		if !visit([]byte("s/"+kindOf(int(n))+"/a"), h[n]) {
			break
		}
	}
	return h.Count(), nil
}

// fakeSite counts the bytes that its shards have given.
type fakeSite struct {
	Site
	shards []history
	given  atomic.Int64
}

// newSite puts each entry's shard in its epoch, and its number in its position.
func newSite(seed uint64, size int, counts ...int) *fakeSite {
	s := &fakeSite{Site: Site{Cluster: "c", Name: "s", Shards: len(counts)}, shards: make([]history, len(counts))}
	s.Query = s.query
	for i, count := range counts {
		for n := range count {
			raw := pb.Encode(&tesselv1.Entry{Epoch: uint64(i), Position: uint64(n), Run: seed, Events: []*tesselv1.Event{{Data: make([]byte, size)}}})
			s.shards[i] = append(s.shards[i], shard.Link{Hash: chain.Next(chain.Hash{}, raw), Entry: raw})
		}
	}
	return s
}

func (s *fakeSite) query(ctx context.Context, id uint32, q *pb.Query) (*pb.Answer, error) {
	if !syncx.Sleep(ctx, time.Duration(id+q.WaitMs)*time.Millisecond) {
		return nil, ctx.Err()
	}
	part, err := gather.Read(s.shards[id], q.GetFeed())
	s.given.Add(int64(part.SizeVT()))
	return &pb.Answer{Answer: &pb.Answer_Feed{Feed: part}}, err
}

var errEnough = errors.New("enough")

func (s *fakeSite) firstPage(req *tesselv1.FollowFeedRequest) (first *tesselv1.FeedPage, err error) {
	err = s.Follow(context.Background(), req, func(page *tesselv1.FeedPage) error {
		first = page
		return errEnough
	})
	if errors.Is(err, errEnough) {
		return first, nil
	}
	return nil, err
}

func TestAFeedThatIsBrokenOffAnywhereGivesEachEntryOnce(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			s := newSite(seed, random.IntN(20_000), 0, 1, random.IntN(200), random.IntN(200), random.IntN(200), 3)
			kinds := [][]string{nil, {"a"}, {"b", "ab"}, {"none"}}[seed%4]
			req, got := &tesselv1.FollowFeedRequest{Kinds: kinds, UntilCaughtUp: true}, make([][]int, s.Shards)
			for err := errEnough; err != nil; {
				require.ErrorIs(t, err, errEnough)
				req.Limit = uint32(random.IntN(30))
				err = s.Follow(t.Context(), req.CloneVT(), func(page *tesselv1.FeedPage) error {
					if random.IntN(4) == 0 {
						return errEnough
					}
					require.True(t, req.Limit == 0 || len(page.Entries) <= int(req.Limit))
					require.Equal(t, page.CaughtUp, page.Behind == 0)
					for _, e := range page.Entries {
						got[e.Entry.Epoch] = append(got[e.Entry.Epoch], int(e.Entry.Position))
					}
					req.Cursor = page.Cursor
					return nil
				})
			}
			for i, h := range s.shards {
				var want []int
				for n := range h {
					if kinds == nil || slices.Contains(kinds, kindOf(n)) {
						want = append(want, n)
					}
				}
				require.Equal(t, want, got[i], "seed %d, shard %d", seed, i)
			}
		})
	}
}

func TestAReaderThatStopsHoldsOnlyAFewParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 10_000
		s, pages := newSite(1, size, slices.Repeat([]int{100}, 40)...), 0
		err := s.Follow(t.Context(), new(tesselv1.FollowFeedRequest), func(*tesselv1.FeedPage) error {
			if pages++; pages == 1 {
				return nil
			}
			time.Sleep(time.Hour)
			return errEnough
		})
		require.ErrorIs(t, err, errEnough)
		require.InDelta(t, partsAtOnce*gather.PartBytes, s.given.Load(), 2*partsAtOnce*size)
	})
}

func TestAQuietFeedSendsAPageEachSecondUntilAShardFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began, pages := newSite(1, 1, 5, 5), time.Now(), 0
		s.Query = func(ctx context.Context, id uint32, q *pb.Query) (*pb.Answer, error) {
			if id == 1 && time.Since(began) > 4*time.Second {
				time.Sleep(100 * time.Millisecond)
				return nil, refusal.New(refusal.Unavailable, "away")
			}
			return s.query(ctx, id, q)
		}
		err := s.Follow(t.Context(), &tesselv1.FollowFeedRequest{FromNow: true}, func(page *tesselv1.FeedPage) error {
			pages++
			require.True(t, page.CaughtUp && len(page.Entries) == 0)
			return nil
		})
		require.ErrorContains(t, err, "away")
		require.Equal(t, 5, pages)
	})
}

func TestACursorIsTakenOnlyByItsOwnHistory(t *testing.T) {
	own := newSite(1, 1, 5, 5)
	page, err := own.firstPage(&tesselv1.FollowFeedRequest{FromNow: true})
	require.NoError(t, err)
	resume := &tesselv1.FollowFeedRequest{Cursor: page.Cursor, FromNow: true}
	page, err = newSite(1, 1, 5, 7).firstPage(resume)
	require.NoError(t, err)
	require.EqualValues(t, 2, page.Behind)

	otherCluster, otherSite := newSite(1, 1, 5, 5), newSite(1, 1, 5, 5)
	otherCluster.Cluster, otherSite.Name = "d", "t"
	for _, other := range []*fakeSite{otherCluster, otherSite, newSite(1, 1, 5, 5, 5), newSite(1, 1, 5, 4), newSite(1, 1, 0, 5), newSite(2, 1, 9, 9)} {
		_, err := other.firstPage(resume)
		require.True(t, refusal.Is(err, refusal.WrongCursor), "%v", err)
	}
	for i := range resume.Cursor {
		for _, garbled := range []string{resume.Cursor[:i] + "!", resume.Cursor[:max(1, i)], resume.Cursor[:i] + resume.Cursor[i+1:]} {
			_, err := own.firstPage(&tesselv1.FollowFeedRequest{Cursor: garbled})
			require.True(t, refusal.Is(err, refusal.Invalid), "%v", err)
		}
	}
	_, err = own.parseCursor(sealed(append([]byte{9}, make([]byte, identityBytes)...)))
	require.ErrorContains(t, err, "has format 9")
}

func sealed(raw []byte) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(raw, chain.Checksum(raw)))
}

func TestBadKindsAreRefused(t *testing.T) {
	for _, kinds := range [][]string{{""}, {"a/b"}, slices.Repeat([]string{"a"}, maxKinds+1)} {
		_, err := newSite(1, 1, 1).firstPage(&tesselv1.FollowFeedRequest{Kinds: kinds})
		require.True(t, refusal.Is(err, refusal.Invalid), fmt.Sprint(kinds, err))
	}
}

func FuzzCursor(f *testing.F) {
	s := Site{Name: "s", Shards: 2}
	f.Add(make([]byte, 2*(1+checkBytes)))
	f.Add([]byte{0x80})
	f.Fuzz(func(t *testing.T, body []byte) {
		places, err := s.parseCursor(sealed(append(binary.BigEndian.AppendUint64([]byte{cursorFormat}, s.identity()), body...)))
		if err == nil {
			again, err := s.parseCursor(s.cursor(places))
			require.NoError(t, err)
			require.Equal(t, places, again)
		}
	})
}
