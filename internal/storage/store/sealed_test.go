package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func unpaced(int) error { return nil }

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// makeSegment makes the file of a segment from the entry log, or from the segments below.
func makeSegment(t testing.TB, s *Shard, of segment.Info, below []segment.Info) segment.Info {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	var files []segment.File
	for _, info := range below {
		file, err := s.store.Fetch(context.Background(), info)
		require.NoError(t, err)
		files = append(files, file.WithoutEntries())
	}
	var file segment.File
	var err error
	if len(files) > 0 {
		file, err = segment.Merge(files)
	} else {
		file, _, err = s.Build(of.After, of.Through, *buffer, unpaced)
		*buffer = file.Data
	}
	require.NoError(t, err)
	require.NoError(t, s.store.Segments().Keep(file))
	return file.Info
}

// sealThrough does as a leader does, and gives the batches to apply.
func sealThrough(t testing.TB, s *Shard, through uint64, apply func(*pb.Batch)) {
	next := segment.Info{After: s.History().Through(0), Through: through}
	for below := []segment.Info(nil); next.After < through || below != nil; below, next.After = s.History().Unindexed(), through {
		batch := st.Batch(0, 0)
		batch.Seal = Seal(makeSegment(t, s, next, below))
		apply(batch)
	}
}

func (r *rig) logged(batch *pb.Batch) {
	r.log = append(r.log, batch)
	r.replay(r.log)
}

// sealAll leaves nothing on the entry log.
func (r *rig) sealAll() {
	require.NoError(r, r.Flush())
	sealThrough(r, r.Shard, r.Count(), r.logged)
	require.NoError(r, r.Flush())
	require.NoError(r, r.Free())
	require.Equal(r, r.Count(), r.Freed())
}

func (r *rig) readFrom(other *rig) {
	r.store.SetSources(func(segment.Info) []segment.Source { return []segment.Source{other.store.Segments()} })
}

// leader proposes a command again with what it lacks, and counts how often.
type leader struct {
	*rig
	supplied int
}

func (l *leader) Do(batch *pb.Batch, repeat bool) *pb.Result {
	result := l.rig.Do(batch, repeat)
	for ; len(result.Lacks) > 0; result = l.rig.Do(batch, repeat) {
		batch, l.supplied = batch.CloneVT(), l.supplied+1
		require.Less(l, len(batch.Excerpts), 4)
		for _, lack := range result.Lacks {
			excerpt, err := l.Excerpt(context.Background(), lack)
			require.NoError(l, err)
			batch.Excerpts = append(batch.Excerpts, excerpt)
		}
	}
	return result
}

// One follower never frees its entry log, and the other has no segment while it applies.
func TestReplicasAgreeWhicheverEntriesTheyHave(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l, whole, bare := &leader{rig: openRig(t, vfs.NewMem(), tight)}, open(t, vfs.NewMem()), open(t, vfs.NewMem())
			world := st.NewWorld(t, l, seed)
			for range 12 {
				world.Run(25)
				l.sealAll()
				mark, content := l.export()
				require.NoError(t, bare.Import(mark, bytes.NewReader(content)))
				world.Run(15)
				whole.replay(l.log)
				bare.replay(l.log)
				bare.readFrom(l.rig)
				whole.requireSame(l.rig)
				bare.requireSame(l.rig)
				bare.store.SetSources(func(segment.Info) []segment.Source { return nil })
			}
			world.Drain()
			require.Positive(t, l.supplied)
			require.Equal(t, l.Segments(), bare.Segments())
		})
	}
}

func upload(previous chain.Hash, steps []*pb.Command, snapshot *tesselv1.Snapshot) *pb.Batch {
	u := &pb.Upload{Subject: job, PreviousHash: previous[:], Anchored: true, Snapshot: snapshot}
	for _, step := range steps {
		u.Entries = append(u.Entries, step.GetStep().Entry)
	}
	return st.Batch(0, 0, &pb.Command{Command: &pb.Command_Upload{Upload: u}})
}

func TestAnUploadThatIsRepeatedAfterItWasSealedIsNotRejected(t *testing.T) {
	l, whole, w := &leader{rig: open(t, vfs.NewMem())}, open(t, vfs.NewMem()), newWriter(job)
	var steps []*pb.Command
	var third *tesselv1.Snapshot
	for i := range 8 {
		if steps = append(steps, w.step([]byte{byte(i)}, nil)); w.position == 3 {
			third = &tesselv1.Snapshot{Position: 3, Hash: bytes.Clone(w.hash[:]), Checksum: chain.Checksum(nil)}
		}
	}
	require.Same(t, pb.Accepted, l.Do(upload(chain.Origin(job), steps[:5], nil), false))
	l.sealAll()

	require.Same(t, pb.Accepted, l.Do(upload(chain.Origin(job), steps, third), false))
	require.EqualValues(t, 8, l.position())
	require.EqualValues(t, 3, l.Query(st.Load(job)).GetImage().Snapshot.GetPosition())

	other := newWriter(job)
	forked := []*pb.Command{other.step([]byte{0}, nil), other.step([]byte("another"), nil)}
	result := l.Do(upload(chain.Origin(job), forked, nil), false)
	require.True(t, result.Listed)
	require.EqualValues(t, 1, result.SavedEntries)

	whole.replay(l.log)
	whole.requireSame(l.rig)
}

func TestJournalsAndFeedsAreTheSameFromSegments(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &feedModel{random: rand.New(rand.NewPCG(seed, 8)), counts: []int{0}}
			for i := range 40 {
				m.writers = append(m.writers, newWriter(fmt.Sprint("site/job/", i)))
			}
			r, follower := openRig(t, vfs.NewMem(), tight), open(t, vfs.NewMem())
			for round := range 80 {
				m.grow()
				r.replay(m.log)
				require.NoError(t, r.Flush())
				// Some segments end within a checkpoint.
				sealThrough(t, r.Shard, r.Count()-m.random.Uint64N(min(r.Count(), 3)+1), func(batch *pb.Batch) {
					m.log, m.counts = append(m.log, batch), append(m.counts, len(m.entries))
					r.replay(m.log)
				})
				require.NoError(t, r.Free())
				m.check(r, m.random.IntN(len(m.entries)+1), 1+m.random.IntN(300))
				if round%7 == 0 {
					follower.replay(m.log)
					require.NoError(t, follower.Flush())
				}
			}
			require.Greater(t, r.History().Through(2), uint64(0), "an index of indexes")
			require.Greater(t, r.Freed(), r.Count()/2)
			m.check(r, 0, math.MaxInt)
			follower.replay(m.log)
			follower.requireSame(r)
			for _, w := range m.writers {
				read := st.Journal(&tesselv1.ReadJournalRequest{Subject: w.subject, After: m.random.Uint64N(w.position + 1), Limit: 20})
				require.Equal(t, pb.Encode(follower.Query(read)), pb.Encode(r.Query(read)))
			}
			// Its checkpoints fell elsewhere.
			for _, info := range r.Segments() {
				require.Equal(t, info, makeSegment(t, follower.Shard, info, belowOf(r.History(), info)))
			}
			// Without its indexes, history is only slower to read.
			for _, info := range r.Segments() {
				if info.Level > 0 && m.random.IntN(3) > 0 {
					require.NoError(t, r.store.Segments().Remove(info))
				}
			}
			follower.requireSame(r)
		})
	}
}

func belowOf(list segment.List, info segment.Info) []segment.Info {
	if info.Level == 0 {
		return nil
	}
	return list.Below(info)
}

func TestLiveStateGrowsOnlyByTheNamesOfSegments(t *testing.T) {
	r, writers := openRig(t, vfs.NewMem(), tight), []*writer{newWriter(job), newWriter("site/job/2")}
	sizeAfter := func(rounds int) (size int) {
		for range rounds {
			// Enough chunks to fill rows of the index.
			for range stretchChunks + 2 {
				r.record(writers[0], 1, 1000)
				r.record(writers[1], 1, 10)
				require.NoError(t, r.Flush())
			}
			r.sealAll()
		}
		_, content := r.export()
		return len(content) - 70*len(r.Segments())
	}
	young := sizeAfter(1)
	require.Less(t, sizeAfter(9), young+500)
	entryLogs := 0
	for name := range r.files() {
		if strings.HasPrefix(name, entryLogsDir) && strings.HasSuffix(name, ".tape") {
			entryLogs++
		}
	}
	require.LessOrEqual(t, entryLogs, 1, "%v", r.files())
}

func TestTheTapeIsKeptUntilItsSegmentIsHereAndItsSealIsDurable(t *testing.T) {
	r, follower, w := open(t, vfs.NewMem()), open(t, vfs.NewMem()), newWriter(job)
	r.record(w, 5, 100)
	require.NoError(t, r.Flush())
	sealThrough(t, r.Shard, 5, r.logged)
	require.NoError(t, r.Free())
	require.Zero(t, r.Freed(), "a crash would forget the seal")

	follower.replay(r.log)
	require.NoError(t, follower.Flush())
	require.NoError(t, follower.Free())
	require.Zero(t, follower.Freed(), "its tape is its only copy")
	makeSegment(t, follower.Shard, r.Segments()[0], nil)
	require.NoError(t, follower.Free())
	require.EqualValues(t, 5, follower.Freed())
}

func TestACopyTakesNoEntriesFromAReplica(t *testing.T) {
	r, follower, w := open(t, vfs.NewMem()), open(t, vfs.NewMem()), newWriter(job)
	r.record(w, 3, 100)
	follower.replay(r.log)
	for range 4 {
		r.record(w, 2, 100)
		r.sealAll()
	}
	follower.readFrom(r)
	mark, content := r.export()
	require.NoError(t, follower.Import(mark, bytes.NewReader(content)))
	require.ElementsMatch(t, r.Segments()[:2], follower.store.Segments().Of(shardID))
}

// The follower has the first three of a segment's five entries, and no server supplies the segment.
func TestACopyKeepsWhatAReplicaHadOfASegmentThatIsLost(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r, follower, w := open(t, vfs.NewMem()), open(t, disk), newWriter(job)
	r.record(w, 3, 100)
	follower.replay(r.log)
	r.record(w, 2, 100)
	r.sealAll()
	mark, content := r.export()
	require.NoError(t, follower.Import(mark, bytes.NewReader(content)))

	whole, err := r.store.Fetch(t.Context(), r.Segments()[0])
	require.NoError(t, err)
	entries := func(file segment.File) (all []string) {
		require.NoError(t, file.Entries(nil, func(_ []byte, entry segment.Entry) bool {
			all = append(all, string(entry.Entry))
			return true
		}))
		return all
	}
	remnants := func(disk vfs.FS) (files []segment.File) {
		names, err := disk.List(dir + "/segments")
		require.NoError(t, err)
		for _, name := range names {
			if part, ok := segment.ParseRemnant(name); ok {
				file, err := disk.Open(dir + "/segments/" + name)
				require.NoError(t, err)
				data, err := io.ReadAll(file)
				require.NoError(t, errors.Join(err, file.Close(), part.Check(data)))
				files = append(files, segment.File{Info: part.Info, Data: data})
			}
		}
		return files
	}
	left := disk.CrashClone(vfs.CrashCloneCfg{})
	require.Len(t, remnants(left), 1)
	require.Equal(t, entries(whole)[:3], entries(remnants(left)[0]))

	require.NoError(t, open(t, left).store.Segments().Keep(whole))
	require.Empty(t, remnants(left), "the segment has turned up")
}

func TestASealThatDoesNotFollowIsIgnored(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.record(newWriter(job), 9, 10)
	require.NoError(t, r.Flush())
	sealThrough(t, r.Shard, 5, r.logged)
	first := r.Segments()[0]
	for _, stale := range []segment.Info{first, {After: 0, Through: 7, Bytes: 1}, {After: 6, Through: 9, Bytes: 1}, {Level: 1, Through: 9, Bytes: 1}, {Level: 2, Through: 5, Bytes: 1}} {
		batch := st.Batch(0, 0)
		batch.Seal = Seal(stale)
		r.logged(batch)
	}
	require.Equal(t, []segment.Info{first}, r.Segments())
}

// A leader picks a segment's end, and then its start. An earlier leader's seal may be applied in between.
func TestASegmentThatASealHasOvertakenIsNoDamage(t *testing.T) {
	r, w := open(t, vfs.NewMem()), newWriter(job)
	for range 5 {
		r.record(w, 1, 1)
	}
	require.NoError(t, r.Flush())
	for _, after := range []uint64{3, 2} {
		_, _, err := r.Build(after, 2, nil, unpaced)
		require.NoError(t, r.store.failure())
		require.ErrorIs(t, err, ErrNotOnEntryLog)
	}
}

func (r *rig) snapshot(w *writer) { r.snapshotBy(w, shard.BatchFormat) }

func (r *rig) snapshotBy(w *writer, version uint32) {
	snapshot := &tesselv1.Snapshot{Position: w.position, Hash: bytes.Clone(w.hash[:]), Checksum: chain.Checksum(nil), TesselVersion: version}
	require.Same(r, pb.Accepted, r.Do(st.Batch(0, 0, st.Snapshot(w.subject, snapshot)), false))
}

func (r *rig) dropAll() {
	for _, info := range r.Segments() {
		require.NoError(r, r.DropSegment(context.Background(), info))
	}
}

func TestALoadNeedsNoSegmentThatWasDropped(t *testing.T) {
	r, w, quiet := open(t, vfs.NewMem()), newWriter(job), newWriter("site/job/quiet")
	r.record(quiet, 3, 10)
	for round := range 10 {
		if r.record(w, 4, 20_000); round == 6 {
			r.snapshot(w)
			r.record(w, 1, 10)
		}
		r.sealAll()
	}
	loads := func(r *rig) [][]byte {
		return [][]byte{pb.Encode(r.Query(st.Load(job))), pb.Encode(r.Query(st.Load(quiet.subject)))}
	}
	before, copied := loads(r), open(t, vfs.NewMem())
	r.dropAll()
	require.Zero(t, r.store.Segments().Bytes())
	mark, content := r.export()
	require.NoError(t, copied.Import(mark, bytes.NewReader(content)))
	for _, each := range []*rig{r, copied} {
		require.Equal(t, before, loads(each))
		require.Len(t, each.Query(st.Describe(job)).GetDescription().Recent, 10)
		old := each.Query(st.Journal(&tesselv1.ReadJournalRequest{Subject: job})).GetRefusal()
		require.EqualValues(t, refusal.Unavailable, old.GetCode())
		_, err := each.Feed(0, func([]byte, shard.Link) bool { return true })
		require.True(t, refusal.Is(err, refusal.Unavailable))
	}

	// The next snapshot ends that tail, and a description does without the entries before it.
	r.record(w, 1, 10)
	r.snapshot(w)
	r.sealAll()
	r.dropAll()
	r.record(w, 2, 10)
	require.Len(t, r.Query(st.Describe(job)).GetDescription().Recent, 2)
	_, content = r.export()
	require.Less(t, len(content), 20_000)

	// A subject that has fallen silent loses its tail too.
	r.snapshot(quiet)
	r.sealAll()
	r.dropAll()
	from, to := positionKey(nil, tailArea, shardID, quiet.subject, 0), positionKey(nil, tailArea, shardID, quiet.subject, math.MaxUint64)
	r.scanKeys(from, to, func(key []byte) { t.Errorf("%q is kept", key) })
}

func TestALoadThatPassesOverAnEarlierTractorsSnapshotsNeedsNoSegment(t *testing.T) {
	for _, hadExact := range []bool{true, false} {
		r, w, from := open(t, vfs.NewMem()), newWriter(job), uint64(0)
		if r.record(w, 3, 10); hadExact {
			r.snapshot(w)
			from = w.position
		}
		for range 4 {
			r.record(w, 4, 1000)
			r.snapshotBy(w, 0)
			r.sealAll()
			r.dropAll()
		}
		image := r.Query(st.Load(job)).GetImage()
		for image.GetSnapshot() != nil && image.Snapshot.TesselVersion == 0 {
			image = r.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: job, SnapshotBefore: image.Snapshot.Position}}}).GetImage()
		}
		require.Len(t, image.GetTail(), int(w.position-from))

		// An exact snapshot ends that tail, even where one of the tractor's is.
		r.snapshot(w)
		require.NotZero(t, r.Query(st.Load(job)).GetImage().GetSnapshot().GetTesselVersion())
		r.record(w, 1, 10)
		r.sealAll()
		r.dropAll()
		first, last := positionKey(nil, tailArea, shardID, job, 0), positionKey(nil, tailArea, shardID, job, w.position)
		r.scanKeys(first, last, func(key []byte) { t.Errorf("%q is kept", key) })
	}
}

func TestACrashAtAnyWriteOfSealingLosesNothing(t *testing.T) {
	var crashes []*vfs.MemFS
	var running atomic.Bool
	var mu sync.Mutex
	fs, archive := vfs.NewCrashableMem(), open(t, vfs.NewMem())
	r := openRig(t, errorfs.Wrap(lockedLinks{fs, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if running.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, crash(fs, len(crashes)%3*50))
		}
		return nil
	})), tight)
	running.Store(true)
	w := newWriter(job)
	for range 2 {
		r.record(w, 5, 2500)
		r.sealAll()
	}
	// From here on it counts on the archive.
	mu.Lock()
	local := len(crashes)
	mu.Unlock()
	for _, info := range r.Segments() {
		file, err := r.store.Fetch(t.Context(), info)
		require.NoError(t, err)
		require.NoError(t, archive.store.Segments().Install(info, file.Data))
	}
	r.readFrom(archive)
	r.dropAll()
	mu.Lock()
	running.Store(false)
	mu.Unlock()
	require.Greater(t, local, 50)
	require.Greater(t, len(crashes), local+10)
	for i, disk := range crashes {
		survivor := openRig(t, disk, tight)
		survivor.replay(r.log)
		require.Len(t, survivor.Query(st.Load(job)).GetImage().GetTail(), 10)
		if i >= local {
			survivor.readFrom(archive)
		}
		survivor.requireSame(r)
	}
}

// distant takes as long for each read as an object store may.
type distant struct{ segment.Source }

func (d distant) ReadAt(ctx context.Context, info segment.Info, p []byte, at int64) error {
	time.Sleep(30 * time.Millisecond)
	return d.Source.ReadAt(ctx, info, p, at)
}

func TestAJournalThatIsSpreadOverDistantSegmentsComesInTimelyPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, far, w := open(t, vfs.NewMem()), open(t, vfs.NewMem()), newWriter(job)
		for range 100 {
			r.record(w, 1, 1)
			r.sealAll()
		}
		r.snapshot(w) // Entries past the newest snapshot stay in the live state.
		for _, info := range r.Segments() {
			data, err := r.store.Segments().Verified(t.Context(), info)
			require.NoError(t, errors.Join(err, far.store.Segments().Install(info, data)))
		}
		r.dropAll()
		r.store.SetSources(func(segment.Info) []segment.Source { return []segment.Source{distant{far.store.Segments()}} })
		read := &tesselv1.ReadJournalRequest{Subject: job}
		for read.After < w.position {
			began := time.Now()
			answer := r.Query(st.Journal(read))
			require.Less(t, time.Since(began), 2*time.Second, "a caller waits 3 s")
			require.NotEmpty(t, answer.GetJournal().GetEntries(), "%v", answer)
			for _, linked := range answer.GetJournal().Entries {
				read.After, read.AfterHash = read.After+1, linked.Hash
				require.Equal(t, read.After, linked.Entry.Position)
			}
		}
		require.Equal(t, w.hash[:], read.AfterHash)
	})
}
