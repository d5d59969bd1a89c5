package seeded

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// contents is one stopped replica.
type contents struct {
	server       string
	index, trail uint64
	// rows has the digest of each row that counts.
	rows map[string]uint64
}

// compareRows demands the same rows of replicas that have applied the same. Those list the files of keys, by their hashes.
func (e *ending) compareRows() error {
	seen, pairs := map[uint32][]contents{}, 0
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
				if own.index != other.index && own.trail != other.trail {
					continue // One stopped a moment later.
				}
				if pairs++; !maps.Equal(own.rows, other.rows) {
					return fmt.Errorf("%s and %s have other rows in shard %d", own.server, other.server, id)
				}
			}
			seen[id] = append(seen[id], own)
		}
	}
	if pairs == 0 {
		return errors.New("no two replicas stopped at one place, so no rows were compared")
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
		c := contents{server: m.cfg.Name, rows: map[string]uint64{}}
		c.index, c.trail = replica.Trail()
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
