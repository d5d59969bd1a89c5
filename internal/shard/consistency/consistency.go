// Package consistency weighs a server's digests of its shards against those of the
// other replicas. Each server judges only itself.
package consistency

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// keptDigests is how many of each replica's digests are kept for one that lags.
const keptDigests = 8

// Config is a jury's surroundings. Its functions are called one at a time, and must not block.
type Config struct {
	// Others names a shard's other two replicas.
	Others func(shard uint32) []string
	// Outvoted says that this server differs from both others, which agree.
	Outvoted func(shard uint32)
	// Disputed comes in its place if one of those may only be repeating the other, so that it is one against one.
	Disputed func(shard uint32)
	// Confirmed says that all three have agreed for a whole lap since this server last took a copy.
	Confirmed func(shard uint32)
	// Weighed says whether this server's latest digest agrees with another's, as soon as it does, or it is known that none will.
	Weighed func(shard uint32, agreed bool)
	// Found gives all that is amiss and cannot be mended, by shard, whenever that changes.
	Found func(map[uint32]string)
}

// Jury is safe for concurrent use.
type Jury struct {
	cfg Config

	mu     sync.Mutex
	shards map[uint32]*docket
	found  map[uint32]string
	boots  map[string]uint64
}

type docket struct {
	// own is nil once it has been judged.
	own      *pb.Digest
	theirs   map[string][]*pb.Digest
	lap      uint64
	foundLap uint64
	// copiedAt is the index of the last copy. All three have agreed at each later slice since some time in
	// agreedSince, a lap. That is never lap 0, which a replica also gives until it has met a bookmark.
	copiedAt, agreedSince uint64
}

// New returns a jury that has heard nothing.
func New(cfg Config) *Jury {
	return &Jury{cfg: cfg, shards: map[uint32]*docket{}, found: map[uint32]string{}, boots: map[string]uint64{}}
}

func (j *Jury) docket(shard uint32) *docket {
	if j.shards[shard] == nil {
		j.shards[shard] = &docket{theirs: map[string][]*pb.Digest{}}
	}
	return j.shards[shard]
}

// Own takes this server's digest, and the lap of the comparison that it is from.
func (j *Jury) Own(digest *pb.Digest, lap uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	d := j.docket(digest.Shard)
	j.judge(d, true)
	// By then the place of a finding has been compared again.
	if lap > d.foundLap+1 || lap < d.foundLap {
		j.find(digest.Shard, "")
	}
	d.own, d.lap = digest, lap
	j.judge(d, false)
}

// Theirs takes another server's digest.
func (j *Jury) Theirs(server string, digest *pb.Digest) {
	j.mu.Lock()
	defer j.mu.Unlock()
	d := j.docket(digest.Shard)
	kept := d.theirs[server]
	d.theirs[server] = append(kept[max(0, len(kept)-keptDigests):], digest)
	j.judge(d, false)
}

// Copying says that this server is about to take another's state, as of an index.
func (j *Jury) Copying(shard uint32, index uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	d := j.docket(shard)
	d.copiedAt, d.agreedSince = index, 0
}

// Running takes another server's boot. What it digested in an earlier one says nothing of what it has read from its disk since.
func (j *Jury) Running(server string, boot uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.boots[server] != boot {
		j.boots[server] = boot
		for _, d := range j.shards {
			delete(d.theirs, server)
		}
	}
}

// OthersAgree reports whether a shard's other two replicas agreed at the last slice that both digested, or there are not two.
func (j *Jury) OthersAgree(shard uint32) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	others, theirs := j.cfg.Others(shard), j.docket(shard).theirs
	if len(others) < 2 {
		return true
	}
	for _, a := range slices.Backward(theirs[others[0]]) {
		for _, b := range theirs[others[1]] {
			if a.Index == b.Index && a.Format == b.Format {
				return agree(a, b)
			}
		}
	}
	return false
}

// Forget drops all that is known of a shard that has left this server.
func (j *Jury) Forget(shard uint32) {
	j.mu.Lock()
	defer j.mu.Unlock()
	delete(j.shards, shard)
	j.find(shard, "")
}

// judge waits for both other digests, unless it is the last chance.
func (j *Jury) judge(d *docket, lastChance bool) {
	own := d.own
	if own == nil {
		return
	}
	sameSlice := func(o *pb.Digest) bool { return o.Index == own.Index && o.Format == own.Format }
	var theirs []*pb.Digest
	var differing []string
	for _, server := range j.cfg.Others(own.Shard) {
		if i := slices.IndexFunc(d.theirs[server], sameSlice); i >= 0 {
			if theirs = append(theirs, d.theirs[server][i]); !agree(own, d.theirs[server][i]) {
				differing = append(differing, server)
			}
		}
	}
	// While a replica moves, one that the map no longer names may be the only other that is up to date.
	agreed := false
	for _, kept := range d.theirs {
		agreed = agreed || slices.ContainsFunc(kept, func(o *pb.Digest) bool { return sameSlice(o) && agree(own, o) })
	}
	if agreed {
		j.cfg.Weighed(own.Shard, true)
	}
	if len(theirs) < 2 && !lastChance {
		return
	}
	if !agreed && len(differing) > 0 {
		defer j.cfg.Weighed(own.Shard, false)
	}
	j.countAgreement(d, len(theirs) == 2 && len(differing) == 0)
	finding := own.Broken
	switch d.own = nil; {
	case len(differing) == 2 && agree(theirs[0], theirs[1]) && theirs[0].Broken == "":
		// A broken chain needs no vote.
		if own.Broken == "" && (theirs[0].Copied || theirs[1].Copied) {
			j.cfg.Disputed(own.Shard)
		} else {
			j.cfg.Outvoted(own.Shard)
		}
		return
	case finding == "" && len(differing) > 0 && len(differing) == len(theirs):
		finding = fmt.Sprintf("its replica differs from that on %s at entry %d of the log, and no majority says which is right", strings.Join(differing, " and "), own.Index)
	}
	if finding != "" {
		d.foundLap = d.lap
		j.find(own.Shard, finding)
	}
}

// countAgreement asks for a whole lap, since a row that changed after it was written is copied too, and is in no trail.
func (j *Jury) countAgreement(d *docket, unanimous bool) {
	switch {
	case !unanimous || d.own.Index <= d.copiedAt:
		d.agreedSince = 0
	case d.agreedSince == 0 || d.lap < d.agreedSince:
		d.agreedSince = d.lap
	case d.lap > d.agreedSince+1 && d.own.Copied:
		j.cfg.Confirmed(d.own.Shard)
	}
}

func agree(a, b *pb.Digest) bool { return a.Sum == b.Sum && a.Broken == b.Broken }

func (j *Jury) find(shard uint32, finding string) {
	if j.found[shard] == finding {
		return
	}
	if j.found[shard] = finding; finding == "" {
		delete(j.found, shard)
	}
	j.cfg.Found(maps.Clone(j.found))
}
