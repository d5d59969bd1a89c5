package backup

import (
	"context"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// shelf is an archive whose listings leave out one name, and may be out of date when they end.
type shelf struct {
	archive.Store
	t         *testing.T
	now       time.Time
	hidden    string
	meanwhile func()
	hint      atomic.Int64
}

func newShelf(t *testing.T) *shelf {
	return &shelf{Store: fault.NewArchive(1), t: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
}

func (s *shelf) List(ctx context.Context, folder string) iter.Seq2[archive.Object, error] {
	return func(yield func(archive.Object, error) bool) {
		for object, err := range s.Store.List(ctx, folder) {
			if object.Name != s.hidden && !yield(object, err) {
				return
			}
		}
		if meanwhile := s.meanwhile; meanwhile != nil {
			s.meanwhile = nil
			meanwhile()
		}
	}
}

func (s *shelf) catalog() Catalog { return Catalog{Store: s, Cluster: "test", Site: "yard"} }

// begin stores the one part of a new series.
func (s *shelf) begin(continuous bool) *pb.BackupProgress {
	p := &pb.BackupProgress{SiteId: 7, Continuous: continuous, BeganUnixMs: s.now.UnixMilli(), Parts: []*pb.BackupPart{{Hash: []byte{1}}}, Marks: []*pb.CopyMark{{Index: 9, Term: 1}}}
	require.NoError(s.t, s.Put(s.t.Context(), s.partOf(p), archive.Bytes([]byte{1})))
	return p
}

func (s *shelf) partOf(p *pb.BackupProgress) string {
	return s.catalog().folder("parts/" + partName(seriesOf(p), p.Parts[0]))
}

func (s *shelf) has(name string) bool {
	_, err := s.Get(s.t.Context(), name, 0, 1)
	return err == nil
}

func (s *shelf) cutAfter(wait time.Duration, p *pb.BackupProgress) string {
	s.now = s.now.Add(wait)
	p.Cut = &pb.Cut{Taken: timestamppb.New(s.now)}
	name, _, err := s.catalog().publish(s.t.Context(), p, s.now, &s.hint)
	require.NoError(s.t, err)
	return name
}

func (s *shelf) pruneAfter(wait time.Duration, p *pb.BackupProgress) {
	s.cutAfter(wait, p)
	require.NoError(s.t, s.catalog().prune(s.t.Context(), p, s.now, &s.hint))
}

func TestABackupThatListingsLeaveOutKeepsItsParts(t *testing.T) {
	for _, continuous := range []bool{true, false} {
		s := newShelf(t)
		older := s.begin(continuous)
		name := s.cutAfter(time.Second, older)
		newer := s.begin(true)
		for range 2 {
			s.pruneAfter(2*abandonedAfter, newer)
			s.hidden = name
			s.pruneAfter(time.Second, newer)
			s.pruneAfter(keptFor, newer)
			s.hidden = ""
			require.True(t, s.has(s.partOf(older)), "continuous: %v", continuous)
		}
	}
}

func TestACutThatIsLeftOutAsAnotherOfItsSeriesExpiresKeepsItsParts(t *testing.T) {
	s := newShelf(t)
	oldest := s.begin(true)
	s.cutAfter(time.Second, oldest)
	name := s.cutAfter(5*time.Hour, oldest)
	s.cutAfter(time.Hour, s.begin(true))
	newest := s.begin(true)
	s.hidden = name
	s.pruneAfter(19*time.Hour, newest)
	s.pruneAfter(time.Minute, newest)
	s.hidden = ""
	s.pruneAfter(time.Hour, newest)
	require.True(t, s.has(s.partOf(oldest)))

	s.pruneAfter(4*time.Hour, newest)
	s.pruneAfter(time.Hour, newest)
	require.False(t, s.has(s.partOf(oldest)), "its last cut has expired")
}

func TestThePartsOfABackupThatNeverEndedGoAtLast(t *testing.T) {
	s := newShelf(t)
	killed, newer := s.begin(false), s.begin(true)
	s.pruneAfter(2*abandonedAfter, newer)
	s.pruneAfter(abandonedAfter, newer)
	require.False(t, s.has(s.partOf(killed)))
}

func TestAKilledBackupIsListedOrGoneWithinDays(t *testing.T) {
	s := newShelf(t)
	killed, newer := s.begin(false), s.begin(true)
	s.pruneAfter(keptFor, newer)
	s.pruneAfter(longNotice+keptFor, newer)
	list, err := s.catalog().List(t.Context())
	require.NoError(t, err)
	if s.has(s.partOf(killed)) {
		require.Contains(t, list.String(), seriesOf(killed).String(), "its parts stay unlisted")
	}
}

func TestASingleBackupIsListedAsUnfinishedUntilItEnds(t *testing.T) {
	s := newShelf(t)
	single := s.begin(false)
	s.begin(true)
	list, err := s.catalog().List(t.Context())
	require.NoError(t, err)
	require.Empty(t, list.Backups)
	require.Equal(t, []string{seriesOf(single).String()}, list.Unfinished)

	s.cutAfter(time.Second, single)
	list, err = s.catalog().List(t.Context())
	require.NoError(t, err)
	require.Len(t, list.Backups, 1)
	require.Empty(t, list.Unfinished)
}

func TestDeletingACutSparesThePartsOfOneThatAListingLeftOut(t *testing.T) {
	s := newShelf(t)
	older := s.begin(true)
	first := s.cutAfter(time.Second, older)
	second := s.cutAfter(time.Hour, older)
	s.cutAfter(time.Hour, s.begin(true))
	s.hidden, s.meanwhile = second, func() { s.hidden = "" }
	require.NoError(t, s.catalog().Delete(t.Context(), first))
	require.True(t, s.has(s.partOf(older)))
}

func TestAPrunerFromBeforeAnAbandonmentKeepsTheLastCutBeforeIt(t *testing.T) {
	s := newShelf(t)
	single, running := s.begin(false), s.begin(true)
	s.cutAfter(time.Second, single)
	last := s.cutAfter(time.Second, running)
	running.Marks = []*pb.CopyMark{{Index: 1 << 60, Term: 1 << 60}}
	s.cutAfter(time.Second, running)
	s.cutAfter(time.Second, running)
	s.meanwhile = func() {
		s.cutAfter(time.Second, running)
		s.pruneAfter(time.Second, running)
	}
	require.NoError(t, s.catalog().prune(t.Context(), single, s.now, &s.hint))
	require.True(t, s.has(s.catalog().folder("points/"+last)))
}
