//go:build linux

package store

import (
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/gctune"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

var (
	benchSteps    = flag.Int("steps", 10_000_000, "steps that BenchmarkLayout saves")
	benchSubjects = flag.Int("subjects", 200_000, "subjects that it spreads them over")
	benchWork     = flag.String("work", "steps", "steps; ids, which the caller chose; commitments, each opened and settled; keys, each claimed; due, steps that set a due time beside two labels; or vehicles, which report in VDA 5050")
	benchEvent    = flag.Int("event", 200, "bytes in each event")
	benchBatch    = flag.Int("batch", 200, "steps in each batch")
	benchSeal     = flag.Bool("seal", true, "seal the entries, as one replica does")
	benchReads    = flag.Bool("reads", true, "go on to time reads and a copy")
)

// BenchmarkLayout fills a store on disk, and then reads it with nothing cached. Run it with -benchtime 1x.
func BenchmarkLayout(b *testing.B) {
	go gctune.Tune(b.Context())
	l := newLoad(b, *benchSubjects/benchShards)
	l.save(*benchSteps)
	if !*benchReads {
		return
	}
	l.timed("load", 2000, func(i int) { l.load(i%benchShards, l.random.IntN(l.perShard)) })
	l.timed("hot-history", 3, func(i int) { l.history(i, 0) })
	l.timed("cold-history", 500, func(i int) { l.history(i%benchShards, l.perShard-1-i/benchShards) })
	l.timed("feed", 1, func(int) {
		fed := 0
		_, err := l.shards[0].Feed(0, func([]byte, shard.Link) bool { fed++; return true })
		require.NoError(b, err)
		require.EqualValues(b, l.shards[0].Count(), fed)
	})
	target := openBench(b, b.TempDir())
	l.timed("copy", 1, func(int) {
		mark, stream, err := l.shards[0].Export()
		require.NoError(b, err)
		defer stream.Close()
		require.NoError(b, shardsOf(b, target)[0].Import(mark, stream))
	})
}

func openBench(b *testing.B, dir string) *Store {
	store, err := Open(Config{FS: vfs.Default, Dir: dir, Site: "site", CacheBytes: 2 << 30})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	return store
}

func shardsOf(b *testing.B, store *Store) (shards []*Shard) {
	for id := range uint32(benchShards) {
		opened, err := store.Shard(id)
		require.NoError(b, err)
		shards = append(shards, opened)
	}
	return shards
}

// save reports what a step costs, with the work behind it but without making it.
func (l *load) save(steps int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var waits []time.Duration
	var making, applying, sealing, sealingFor time.Duration
	start, cpu, written := time.Now(), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), l.proc("io", "wchar:")
	batches, lap := steps / *benchBatch, cpu
	var tenths []int
	for i := range batches {
		before := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
		// About Zipf's law with an exponent of 0.8.
		batch := l.batch(i%benchShards, *benchWork, func() int { return int(math.Pow(l.random.Float64(), 5) * float64(l.perShard)) })
		made, began := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID), time.Now()
		l.apply(i%benchShards, batch)
		making, applying = making+made-before, applying+cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)-made
		waits = append(waits, time.Since(began))
		if *benchSeal {
			before, began := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID), time.Now()
			l.seal(i % benchShards)
			sealing, sealingFor = sealing+cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)-before, sealingFor+time.Since(began)
		}
		if (i+1)%(batches/10) == 0 {
			now := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) - making
			tenths, lap = append(tenths, int(now-lap)/(steps/10)), now
		}
	}
	l.Log("cpu-ns/step in each tenth of the run:", tenths)
	l.ReportMetric(l.proc("status", "VmHWM:")/1024, "peak-MiB")
	l.reportSegments(sealing)
	require.NoError(l, l.store.Close())
	slices.Sort(waits)
	l.ReportMetric(float64(cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-cpu-making)/float64(steps), "cpu-ns/step")
	l.ReportMetric(float64(applying)/float64(steps), "apply-ns/step")
	l.ReportMetric(float64(steps)/(time.Since(start)-making-sealingFor).Seconds(), "steps/s")
	l.ReportMetric(float64(waits[len(waits)*999/1000].Microseconds()), "apply-p99.9-µs")
	l.ReportMetric((l.proc("io", "wchar:")-written)/float64(steps), "written-B/step")
	l.ReportMetric(float64(l.evict())/float64(l.steps), "disk-B/step")
}

// seal does what is due, once for each of the shard's checkpoints.
func (l *load) seal(shard int) {
	s := l.shards[shard]
	if s.Durable() == l.looked[shard] {
		return
	}
	l.looked[shard] = s.Durable()
	backlog, err := s.Backlog()
	require.NoError(l, err)
	if backlog.Freeable {
		require.NoError(l, s.Free())
	}
	sealThrough(l, s, backlog.Due, func(batch *pb.Batch) { l.apply(shard, batch) })
}

func (l *load) reportSegments(cpu time.Duration) {
	var sealed uint64
	for _, s := range l.shards {
		sealed += s.History().Through(0)
	}
	if sealed > 0 {
		l.ReportMetric(float64(l.store.Segments().Bytes())/float64(sealed), "segment-B/entry")
		l.ReportMetric(float64(cpu)/float64(sealed), "sealing-ns/entry")
	}
	l.ReportMetric(float64(l.eventBytes)/float64(l.steps), "event-B")
}

// timed reports the time of one operation on a store with nothing cached, and then of the same again.
func (l *load) timed(name string, count int, do func(i int)) {
	require.NoError(l, l.store.Close())
	l.evict()
	l.store = openBench(l.B, l.dir)
	l.shards = shardsOf(l.B, l.store)
	for _, caches := range []string{"uncached", "cached"} {
		start := time.Now()
		l.random = rand.New(rand.NewPCG(1, 2))
		for i := range count {
			do(i)
		}
		l.ReportMetric(float64(time.Since(start).Microseconds())/float64(count), name+"-"+caches+"-µs")
	}
}

func (l *load) load(shard, subject int) {
	require.NotNil(l, l.shards[shard].Query(st.Load(benchSubject(shard, subject))).GetImage())
}

func (l *load) history(shard, subject int) {
	q := &tesselv1.ReadJournalRequest{Subject: benchSubject(shard, subject)}
	for q.After < l.tip(shard, subject).position {
		page := l.shards[shard].Query(&pb.Query{Query: &pb.Query_Journal{Journal: q}}).GetJournal()
		require.NotEmpty(l, page.GetEntries())
		q.After += uint64(len(page.Entries))
	}
}

// evict takes the store's files out of the page cache, and returns their size.
func (l *load) evict() (size int64) {
	require.NoError(l, filepath.WalkDir(l.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		require.NoError(l, err)
		defer file.Close()
		end, err := file.Seek(0, io.SeekEnd)
		require.NoError(l, err)
		size += end
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}))
	return size
}

func (l *load) proc(file, label string) float64 {
	content, err := os.ReadFile(fmt.Sprint("/proc/self/", file))
	require.NoError(l, err)
	fields := strings.Fields(string(content))
	number, err := strconv.ParseFloat(fields[slices.Index(fields, label)+1], 64)
	require.NoError(l, err)
	return number
}

func cpuTime(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now)
	return time.Duration(now.Nano())
}

// BenchmarkSealingKeys gives one replica's time for each key, from its claim to its file. Half of each generation meets a checkpoint.
func BenchmarkSealingKeys(b *testing.B) {
	const batches, each = 128, 256
	store := openBench(b, b.TempDir())
	s, err := store.Shard(0)
	require.NoError(b, err)
	random, index := rand.New(rand.NewPCG(1, 1)), uint64(0)
	apply := func(command *pb.Command) {
		batch := st.Batch(0, 0, command)
		if f := s.FindInMemory(batch.Commands[0]); f != nil {
			batch.Findings = []*pb.Finding{f}
		}
		index++
		_, err := s.Apply([]*pb.Batch{batch}, Mark{Index: index, Term: 1})
		require.NoError(b, err)
	}
	step := func(step *pb.KeyStep) { apply(&pb.Command{Command: &pb.Command_KeyStep{KeyStep: step}}) }
	cut := func() {
		step(&pb.KeyStep{Step: &pb.KeyStep_Cut{Cut: &pb.KeyCut{Generation: s.KeyGenerations().Open, Id: index + 1}}})
	}
	cut()
	step(&pb.KeyStep{Step: &pb.KeyStep_Shed{Shed: true}})
	var buffer []byte
	var claiming, saving, building time.Duration
	timed := func(sum *time.Duration, work func()) {
		began := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		work()
		*sum += cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) - began
	}
	for b.Loop() {
		for i := range batches {
			claims := make([]shard.LoneClaim, each)
			for j := range claims {
				claims[j] = shard.LoneClaim{From: benchSubject(0, j), Key: fmt.Sprint(random.Uint64()), Commitment: fmt.Sprint("9e3779b97f4a7c15-", random.Uint64())}
			}
			if timed(&claiming, func() { apply(st.Claims(claims...)) }); i == batches/2 {
				timed(&saving, func() { require.NoError(b, s.Flush()) })
			}
		}
		cut()
		timed(&building, func() {
			files, err := s.BuildKeys(&buffer, unpaced, store.Segments().Keep)
			require.NoError(b, err)
			s.ExpectDigests(files.Digests...)
			step(files.Seal())
		})
	}
	for name, sum := range map[string]time.Duration{"claim": claiming, "checkpoint": saving, "seal": building} {
		b.ReportMetric(float64(sum)/float64(b.N*batches*each), name+"-ns/key")
	}
}
