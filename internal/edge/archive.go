package edge

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/dedup"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// sweepBytes is how far below its limit a sweep takes the memory of requests.
	sweepBytes = limits.TractorRequestBytes / 4
	// sweepEvery is how often to look for ids and marks that are a day old.
	sweepEvery = 10 * time.Minute
)

// archive is the ledger's work with the request ids that are not in its memory.
type archive struct {
	seen *dedup.Set
	// pinned counts the requests on the host by id. Only the memory can stop those from running again, so their rows stay.
	pinned map[requestKey]int
	// sweptAt is the time of the last sweep, and sweptTo the bytes that it left.
	sweptAt time.Duration
	sweptTo int
	// learnt waits for the flusher. It is the answer to the stretch in learntOf.
	learnt   *pb.Recalled
	learntOf *pb.Recall
}

func markOf(name string, sequence uint64) dedup.Mark {
	return dedup.Mark{Fingerprint: shard.Fingerprint(name, sequence), Sequence: sequence}
}

// doubts reports whether a request may have run though the memory has no outcome for it.
func (l *ledger) doubts(name string, sequence uint64) bool {
	return l.unlearnt != nil || l.requests.passed(name, sequence) || l.seen.Has(markOf(name, sequence))
}

func (l *ledger) pin(req *tesselv1.SendRequest, by int) {
	if req.RequestId == "" {
		return
	}
	key := keyOf(req.RequestId, req.Sequence)
	if l.pinned[key] += by; l.pinned[key] == 0 {
		delete(l.pinned, key)
	}
}

type sweptRow struct {
	key requestKey
	requestRow
}

// oldRequests chooses the rows that are to leave the memory, if a sweep is due.
func (l *ledger) oldRequests(now time.Duration) (old []sweptRow, due bool) {
	full := l.requests.bytes > max(limits.TractorRequestBytes, l.sweptTo+sweepBytes)
	if !full && now-l.sweptAt < sweepEvery {
		return nil, false
	}
	for key, row := range l.requests.rows {
		if l.pinned[key] == 0 && (full || now-row.at > limits.RequestMemory) {
			old = append(old, sweptRow{key, row})
		}
	}
	slices.SortFunc(old, func(a, b sweptRow) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.position, b.position)) })
	l.sweptAt, l.sweptTo = now, l.requests.bytes
	for i, row := range old {
		if l.sweptTo <= limits.TractorRequestBytes-sweepBytes && now-row.at <= limits.RequestMemory {
			return old[:i], true
		}
		l.sweptTo -= row.bytes(row.key)
	}
	return old, true
}

// sweep moves old ids from the memory to the disk, with those that were learnt. It reports whether
// that changed the files, in which case it counts only once a checkpoint lists them.
func (l *ledger) sweep(ctx context.Context) (changed bool, err error) {
	now := l.Env.Clock.Uptime()
	l.mu.Lock()
	old, due := l.oldRequests(now)
	learnt, learntOf := l.learnt, l.learntOf
	l.mu.Unlock()
	if !due && learnt == nil {
		return false, nil
	}
	var marks []dedup.Mark
	for _, id := range learnt.GetIds() {
		marks = append(marks, markOf(id.Name, id.Sequence))
	}
	for i := range min(len(learnt.GetFingerprints()), len(learnt.GetSequences())) {
		marks = append(marks, dedup.Mark{Fingerprint: learnt.Fingerprints[i], Sequence: learnt.Sequences[i]})
	}
	for _, row := range old {
		marks = append(marks, markOf(row.key.name, row.sequence))
	}
	if changed, err = l.seen.Expire(now); err == nil {
		err = l.withRoom(ctx, func() error { return l.seen.Add(marks, now) })
	}
	if err != nil {
		return false, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(old)
	if learnt != nil {
		if l.learnt = nil; l.unlearnt == learntOf {
			l.unlearnt = learnt.Rest
		}
		l.changed.Fire()
	}
	return changed || len(old) > 0 || learnt != nil, nil
}

// forget drops the rows that have their marks, unless they have changed or come into use meanwhile.
func (l *ledger) forget(old []sweptRow) {
	for _, row := range old {
		if l.requests.rows[row.key] != row.requestRow || l.pinned[row.key] > 0 {
			continue
		}
		if row.decode(row.key).Receipt.Status != tesselv1.Status_REJECTED {
			l.forgotten = max(l.forgotten, row.position)
		}
		l.requests.remove(row.key)
	}
}
