//go:build linux

package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/gctune"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// BenchmarkStorm has one replica apply and checkpoint the backlogs of 800 tractors. Run it with -benchtime 1x.
func BenchmarkStorm(b *testing.B) {
	go gctune.Tune(b.Context())
	var pool lane.Pool
	pool.Finish(pool.TakeIn(0, 0), &tesselv1.Receipt{ProvisionalRun: 1})
	for _, ids := range []struct {
		name string
		next func() *tesselv1.RequestID
	}{
		{"lanes", func() *tesselv1.RequestID { return &tesselv1.RequestID{Name: lane.NewNameIn(0), Sequence: 1} }},
		{"blocks", func() *tesselv1.RequestID { return &tesselv1.RequestID{Name: pool.TakeIn(0, 0).Name} }},
		{"none", func() *tesselv1.RequestID { return nil }},
	} {
		b.Run(ids.name, func(b *testing.B) { newLoad(b, 0).storm(ids.next) })
	}
}

func (l *load) storm(nextID func() *tesselv1.RequestID) {
	const tractors, uploads, perUpload = 800, 30, 100
	var batches []*pb.Batch
	for tractor := range tractors {
		name := benchSubject(0, tractor)
		tip := benchTip{hash: chain.Origin(name)}
		for range uploads {
			u := &pb.Upload{Subject: name, PreviousHash: new(tip.hash)[:], Anchored: true}
			for range perUpload {
				tip.position++
				_, _ = l.noise.Read(l.entry.Events[0].Data)
				entry := &tesselv1.Entry{Position: tip.position, Epoch: 1, Run: uint64(tractor + 1), Time: l.entry.Time, Events: l.entry.Events}
				if entry.Request = (&tesselv1.Handled{Id: nextID(), Command: "append", Digest: l.random.Uint64()}); tip.position == 1 {
					entry.Begin = &tesselv1.Begin{Host: &tesselv1.Host{Name: "t", Class: tesselv1.HostClass_TRACTOR}}
				}
				u.Entries = append(u.Entries, pb.Encode(entry))
				tip.hash = chain.Next(tip.hash, u.Entries[len(u.Entries)-1])
			}
			batches = append(batches, st.Batch(0, 0, &pb.Command{Command: &pb.Command_Upload{Upload: u}}))
		}
	}
	cpu, written := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), l.proc("io", "wchar:")
	for i, batch := range batches {
		l.steps += perUpload
		l.apply(i/uploads%benchShards, batch)
	}
	require.NoError(l, l.store.Close())
	l.ReportMetric(float64(cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-cpu)/float64(l.steps), "cpu-ns/step")
	l.ReportMetric((l.proc("io", "wchar:")-written)/float64(l.steps), "written-B/step")
}
