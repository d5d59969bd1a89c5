package seeded

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// contents is one stopped replica.
type contents struct {
	server            string
	scarred           bool
	index, runningSum uint64
	// rows has the digest of each row that counts.
	rows map[string]uint64
}

// lastFlushes is far longer than a leader takes to flush what a follower has already acknowledged, which commits it.
const lastFlushes = 200 * time.Millisecond

// haltLogs leaves the network cut, with each shard's replicas at one place.
// Even an idle shard writes entries, which its replicas apply at different moments.
func (f *fleet) haltLogs(ctx context.Context, endings []*ending) error {
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	return syncx.Insist(ctx, catchUp, func() (err error) {
		f.network.Cut(fault.Anyone, fault.Anyone)
		time.Sleep(lastFlushes)
		for _, e := range endings {
			err = errors.Join(err, e.demandOnePlace())
		}
		if err != nil {
			f.network.Heal(fault.Anyone, fault.Anyone)
		}
		return err
	})
}

func (e *ending) demandOnePlace() error {
	for _, status := range e.status.Shards {
		var places []uint64
		for _, m := range e.machines {
			if slices.Contains(status.Replicas, m.cfg.Name) {
				committed, applied := m.progress(status.Shard)
				places = append(places, committed, applied)
			}
		}
		if least := slices.Min(places); least == 0 || least != slices.Max(places) {
			return fmt.Errorf("the replicas of shard %d never came to one place: they have committed and applied %v", status.Shard, places)
		}
	}
	return nil
}

func (m *machine) progress(shard uint32) (committed, applied uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.life == nil || m.life.server == nil {
		return 0, 0
	}
	return m.life.server.Progress(shard)
}

// compareRows demands the same rows of all replicas of each shard, after haltLogs. Those list the files of keys, by their hashes.
func (e *ending) compareRows() error {
	seen, compared := map[uint32][]contents{}, map[uint32]bool{}
	for _, m := range e.machines {
		if !m.stores() || !m.installed {
			continue
		}
		replicas, err := e.contentsOf(m)
		if err := m.unlessScarred(err); err != nil {
			return fmt.Errorf("the rows on %s: %w", m.cfg.Name, err)
		}
		for id, own := range replicas {
			for _, other := range seen[id] {
				if own.index != other.index && (own.scarred || other.scarred) {
					continue // Damage can stop a store's last flush.
				}
				if own.index != other.index || own.runningSum != other.runningSum {
					return fmt.Errorf("in shard %d, %s stopped at %d with the running checksum %x, and %s at %d with %x", id, own.server, own.index, own.runningSum, other.server, other.index, other.runningSum)
				}
				if compared[id] = true; !maps.Equal(own.rows, other.rows) {
					return fmt.Errorf("%s and %s have other rows in shard %d", own.server, other.server, id)
				}
			}
			seen[id] = append(seen[id], own)
		}
	}
	for _, status := range e.status.Shards {
		if !compared[status.Shard] {
			return fmt.Errorf("no two replicas of shard %d could be read, so no rows were compared", status.Shard)
		}
	}
	return nil
}

func (e *ending) contentsOf(m *machine) (map[uint32]contents, error) {
	stored, err := store.Open(store.Config{FS: m.last.memory, Dir: storeDir, SegmentDir: segmentDir, Site: e.name})
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	all := map[uint32]contents{}
	for _, status := range e.status.Shards {
		if !slices.Contains(status.Replicas, m.cfg.Name) {
			continue
		}
		replica, err := stored.Shard(status.Shard)
		if err != nil {
			return nil, err
		}
		c := contents{server: m.cfg.Name, scarred: m.scarred.Load(), rows: map[string]uint64{}}
		c.index, c.runningSum = replica.RunningSum()
		if err := replica.InspectLive(func(tables shard.Reader) error { return c.read(tables, e.subjects) }); err != nil {
			return nil, err
		}
		for i, info := range replica.Segments() {
			if info.OfKeys() && !replica.History().Replaced(info) && uint64(i) >= replica.Archived() {
				if _, err := stored.Fetch(store.Near, info); err != nil {
					return nil, err
				}
			}
		}
		all[status.Shard] = c
	}
	return all, nil
}

// read goes by the shard's own digest, which knows the rows that are discarded and may linger.
func (c contents) read(tables shard.Reader, subjects []*tesselv1.Description) error {
	var keys [][]byte
	for _, described := range subjects { // No scan comes upon these.
		keys = append(keys, append([]byte{shard.SubjectTable}, described.Subject...))
	}
	if err := tables.Scan(nil, []byte{0xff}, func(key, _ []byte) bool {
		keys = append(keys, slices.Clone(key))
		return true
	}); err != nil {
		return err
	}
	nothing := &pb.Bookmark{Row: []byte("z")}
	without, err := shard.Digest(tables, &pb.Slice{From: nothing, To: nothing})
	for _, key := range keys {
		with, failed := shard.Digest(tables, &pb.Slice{From: nothing, To: nothing, Keys: [][]byte{key}})
		if err = errors.Join(err, failed); with.Sum != without.Sum {
			c.rows[string(key)] = with.Sum
		}
	}
	return err
}
