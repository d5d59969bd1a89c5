package test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

const (
	trafficSubjects   = 24
	writersPerSubject = 2
	commitmentEvery   = 8
	writerPause       = 20 * time.Millisecond
	readerPause       = 2 * time.Millisecond
)

// traffic writes to and reads from a site until it is judged.
type traffic struct {
	*site
	subjects []*witness
	reads    [devcluster.Size]atomic.Int64

	stopWriting, stopReading context.CancelFunc
	writers, readers         sync.WaitGroup
}

// witness is all that was seen of one subject from outside.
type witness struct {
	subject string

	mu sync.Mutex
	// receipts is keyed by the type of the event that was sent, which is unique.
	receipts map[string]*tesselv1.Receipt
	// newest is the highest position that any writer or reader has been told.
	newest   uint64
	hashes   map[uint64][]byte
	followed []*tesselv1.JournalEntry
}

func (w *witness) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *witness) saved() (count int) {
	w.locked(func() { count = len(w.receipts) })
	return count
}

func (s *site) startTraffic() *traffic {
	tr := &traffic{site: s}
	var writing, reading context.Context
	writing, tr.stopWriting = context.WithCancel(s.t.Context())
	reading, tr.stopReading = context.WithCancel(s.t.Context())
	s.t.Cleanup(func() {
		tr.writers.Wait()
		tr.readers.Wait()
	})
	for i := range trafficSubjects {
		w := &witness{subject: fmt.Sprintf("%s/log/tractor-%d", devcluster.Site, i), receipts: map[string]*tesselv1.Receipt{}, hashes: map[uint64][]byte{}}
		tr.subjects = append(tr.subjects, w)
		for writer := range writersPerSubject {
			tr.writers.Go(func() { tr.write(writing, w, writer) })
		}
		tr.readers.Go(func() { tr.follow(reading, w) })
	}
	for i := range s.Servers {
		tr.readers.Go(func() { tr.read(reading, i) })
	}
	tr.awaitSaves()
	tr.awaitReads()
	return tr
}

// write leaves retries to the client, so every request must end as saved.
// Writer 0 names its requests, and the others use the client's lanes.
func (tr *traffic) write(writing context.Context, w *witness, writer int) {
	for n := 0; writing.Err() == nil; n++ {
		token, owed := fmt.Sprintf("e%d-%d", writer, n), ""
		if n%commitmentEvery == 0 {
			owed = `{"target":"crane","data":{}}`
		}
		request := appendRequest(w.subject, fmt.Sprintf(`{"events":[{"type":%q}],"commitments":[%s]}`, token, owed))
		if writer == 0 {
			request.RequestId = strconv.Itoa(n)
		}
		ctx, cancel := context.WithTimeout(tr.t.Context(), 2*patience)
		receipt, err := tr.client.Send(ctx, request)
		cancel()
		if tr.t.Context().Err() != nil || !assert.NoError(tr.t, err, "%s %s", w.subject, token) {
			return
		}
		w.locked(func() { w.receipts[token], w.newest = receipt, max(w.newest, receipt.Position) })
		time.Sleep(writerPause)
	}
}

// read asks one server only. It may fail to answer, but never with less than anyone has seen.
func (tr *traffic) read(ctx context.Context, server int) {
	for ctx.Err() == nil {
		// A fresh connection each round finds a restarted server without gRPC's long back-off.
		conn, err := tr.Servers[server].Dial()
		if !assert.NoError(tr.t, err) {
			return
		}
		for _, w := range tr.subjects {
			if tr.readHead(ctx, tesselv1.NewSubjectsClient(conn), w, tr.Servers[server].Name) {
				tr.reads[server].Add(1)
			}
			time.Sleep(readerPause)
		}
		conn.Close()
	}
}

func (tr *traffic) readHead(ctx context.Context, api tesselv1.SubjectsClient, w *witness, server string) bool {
	var known uint64
	w.locked(func() { known = w.newest })
	head, err := paging.Call(ctx, patience, api.Describe, &tesselv1.DescribeRequest{Subject: w.subject})
	if err != nil {
		assert.False(tr.t, known > 0 && notFound(err), "%s has forgotten %s", server, w.subject)
		return false
	}
	assert.GreaterOrEqual(tr.t, head.Position, known, "a read of %s through %s went backwards", w.subject, server)
	w.locked(func() {
		if earlier, seen := w.hashes[head.Position]; seen {
			assert.Equal(tr.t, earlier, head.Hash, "%s changed at position %d", w.subject, head.Position)
		}
		w.hashes[head.Position], w.newest = head.Hash, max(w.newest, head.Position)
	})
	return true
}

func (tr *traffic) follow(ctx context.Context, w *witness) {
	for entry, err := range tr.client.Follow(ctx, &tesselv1.ReadJournalRequest{Subject: w.subject}) {
		if ctx.Err() != nil || !assert.NoError(tr.t, err, "following %s", w.subject) {
			return
		}
		w.locked(func() { w.followed, w.newest = append(w.followed, entry), max(w.newest, entry.Entry.Position) })
	}
}

// awaitSaves waits until every subject has saved a request that was sent after now.
func (tr *traffic) awaitSaves() {
	tr.t.Helper()
	goals := map[*witness]int{}
	for _, w := range tr.subjects {
		goals[w] = w.saved() + writersPerSubject + 1
	}
	for w, goal := range goals {
		await(tr.t, w.subject+" saves again", func() bool { return tr.t.Failed() || w.saved() >= goal })
	}
	require.False(tr.t, tr.t.Failed())
}

// awaitReads waits until every server has answered a round of reads.
func (tr *traffic) awaitReads() {
	tr.t.Helper()
	for i, server := range tr.Servers {
		goal := tr.reads[i].Load() + trafficSubjects
		await(tr.t, server.Name+" answers reads again", func() bool {
			require.NoError(tr.t, server.Obituary())
			return tr.reads[i].Load() >= goal
		})
	}
}

// holdCalls silences the crane and lets calls pile up, so that a fault finds them under way.
func (tr *traffic) holdCalls() {
	tr.crane.Hold()
	goal := len(tr.crane.Records()) + trafficSubjects
	await(tr.t, "calls are under way", func() bool { return len(tr.crane.Records()) >= goal })
}
