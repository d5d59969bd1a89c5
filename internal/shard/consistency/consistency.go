// Package consistency weighs a server's digests of its shards against those of the
// other replicas. Each server judges only itself.
package consistency

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// verdictsPerAbsence allows for a voter that fell silent just after it had digested the first.
const verdictsPerAbsence = 2

// keptDigests is how many of each replica's digests are kept for one that lags.
const keptDigests = 8

// Config is a jury's surroundings. Its functions are called one at a time, and must not block.
type Config struct {
	// Voters names a shard's other voters, and says whether this server is one. It knows of none while the replica starts or stops.
	Voters func(shard uint32) (others []string, votes bool)
	Silent func(server string) bool
	// Outvoted says that this server differs from two others, which agree.
	Outvoted func(shard uint32)
	// Disputed gives this server's dispute whenever that changes, or nil when it ends.
	Disputed func(shard uint32, dispute *pb.Dispute)
	// Agreed says that another replica, perhaps a copy, gave the same digest at an index.
	Agreed func(shard uint32, index uint64)
	// Weighed says that the others vouch for this server's latest digest, or that one differs and none vouches.
	Weighed func(shard uint32, vouched bool)
	// Unconfirmed says that all the voters have agreed on a slice, and that a copy needs them to agree on more.
	Unconfirmed func(shard uint32)
	// Confirmed says that they have agreed for a whole lap since this server last took a copy.
	Confirmed func(shard uint32)
	// Majority gives what this server's next digests are to have as MajorityAt.
	Majority func(shard uint32, index uint64)
	// Decided gives such an index for the site to save, since another replica may have missed the verdict. Verdict returns the last that it saved.
	Decided func(shard uint32, index uint64)
	Verdict func(shard uint32) uint64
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
	// own is this server's latest digest, of slice. It is judged again whenever another comes. unanimous says that all have agreed with it.
	own       *pb.Digest
	slice     *pb.Slice
	unanimous bool
	theirs    map[string][]*pb.Digest
	lap       uint64

	dispute *pb.Dispute
	// verdicts has the indexes that it has called decided since all three last agreed.
	verdicts []uint64
	// broken is what a digest in brokenLap said of a chain.
	broken    string
	brokenLap uint64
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

// Own takes this server's digest of a slice, and the lap of the comparison that it is from.
func (j *Jury) Own(digest *pb.Digest, slice *pb.Slice, lap uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	d := j.docket(digest.Shard)
	if !d.unanimous {
		d.agreedSince = 0
	}
	// After a lap, the broken chain has been compared again.
	if digest.Broken != "" || lap > d.brokenLap+1 || lap < d.brokenLap {
		d.broken, d.brokenLap = digest.Broken, lap
	}
	d.own, d.slice, d.lap, d.unanimous = digest, slice, lap, false
	j.judge(d)
}

// Resume takes a dispute from before a restart.
func (j *Jury) Resume(shard uint32, dispute *pb.Dispute) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.docket(shard).dispute = dispute
	j.report(shard)
}

// Theirs takes another server's digest.
func (j *Jury) Theirs(server string, digest *pb.Digest) {
	j.mu.Lock()
	defer j.mu.Unlock()
	d := j.docket(digest.Shard)
	kept := d.theirs[server]
	d.theirs[server] = append(kept[max(0, len(kept)-keptDigests):], digest)
	if digest.Index == d.own.GetIndex() {
		j.judge(d)
	}
}

// Copying says that this server is about to take another's state, as of an index. It reports false if a dispute forbids that.
func (j *Jury) Copying(shard uint32, index uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	d := j.docket(shard)
	if d.dispute != nil && !d.decidedElsewhere(j.cfg.Verdict(shard)) {
		return false
	}
	j.setDispute(shard, nil)
	d.copiedAt, d.agreedSince = index, 0
	return true
}

// decidedElsewhere reports whether two other voices have agreed since this server's last digest, with no dispute.
// Then this replica is not the only sound one, and it may be too far behind to digest the slice again.
func (d *docket) decidedElsewhere(savedVerdict uint64) bool {
	for _, kept := range d.theirs {
		last := kept[len(kept)-1]
		h := hearing{theirs: d.alongside(last)}
		var agreedAt uint64
		switch {
		case h.count(func(o *pb.Digest) bool { return !seconds(o, last) }) > 0:
		case h.count(independent) > 1:
			agreedAt = last.Index
		case independent(last): // The other has taken a copy since, which cannot become a voice without this one.
			agreedAt = max(last.MajorityAt, savedVerdict)
		}
		if agreedAt > max(d.own.GetIndex(), d.dispute.GetIndex()) {
			return true
		}
	}
	return false
}

// seconds reports whether a digest agrees with another, and has nothing amiss.
func seconds(d, other *pb.Digest) bool { return agree(d, other) && d.Dispute == nil && d.Broken == "" }

func independent(d *pb.Digest) bool { return !d.Copied && !d.Outvoted }

// Independent reports whether another server's replica is known to be neither a recent copy nor outvoted.
func (j *Jury) Independent(shard uint32, server string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	kept := j.docket(shard).theirs[server]
	return len(kept) > 0 && independent(kept[len(kept)-1])
}

// Running takes another server's boot. What it digested in an earlier one says nothing of what it has read from its disk since.
func (j *Jury) Running(server string, boot uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.boots[server] != boot {
		j.boots[server] = boot
		for _, d := range j.shards {
			delete(d.theirs, server)
			d.verdicts = nil
		}
	}
}

// OthersAgree reports whether a shard's other voters agreed at the last slice that they digested, or there are not two.
func (j *Jury) OthersAgree(shard uint32) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	others, _ := j.cfg.Voters(shard)
	if len(others) < 2 {
		return true
	}
	d := j.docket(shard)
	for _, first := range slices.Backward(d.theirs[others[0]]) {
		h := hearing{own: first, theirs: d.alongside(first), voters: others}
		if !slices.ContainsFunc(others, func(server string) bool { return h.theirs[server] == nil }) {
			return h.unanimous()
		}
	}
	return false
}

// Forget drops all that is known of a shard that has left this server.
func (j *Jury) Forget(shard uint32) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.setDispute(shard, nil)
	delete(j.shards, shard)
	j.report(shard)
}

// alongside returns the other servers' digests that can be compared with one.
func (d *docket) alongside(one *pb.Digest) map[string]*pb.Digest {
	found := map[string]*pb.Digest{}
	for server, kept := range d.theirs {
		if i := slices.IndexFunc(kept, func(o *pb.Digest) bool { return o.Index == one.Index && o.Format == one.Format }); i >= 0 {
			found[server] = kept[i]
		}
	}
	return found
}

func (j *Jury) judge(d *docket) {
	if d.own.GetIndex() <= d.copiedAt { // It has none, or one of the state that a copy replaces.
		return
	}
	shard := d.own.Shard
	voters, votes := j.cfg.Voters(shard)
	if !votes && len(voters) == 0 || d.own.Index < d.dispute.GetIndex() {
		return
	}
	h := hearing{slice: d.slice, own: d.own, theirs: d.alongside(d.own), voters: voters}
	disputed := d.dispute != nil
	if disputed {
		d.agreedSince, d.verdicts = 0, nil // Its slice is out of turn.
	}
	switch {
	case h.outvoted():
		j.cfg.Outvoted(shard)
		j.setDispute(shard, nil)
	case d.own.Outvoted || !votes:
		j.setDispute(shard, nil)
	default:
		j.setDispute(shard, h.dispute(d.dispute))
	}
	j.report(shard)
	j.weigh(d, h)
	if d.dispute == nil && independent(d.own) && h.count(func(o *pb.Digest) bool { return seconds(o, d.own) && independent(o) }) > 0 {
		j.cfg.Majority(shard, d.own.Index)
		if disputed || slices.ContainsFunc(voters, j.cfg.Silent) {
			j.announceVerdict(d)
		}
	}
	if h.unanimous() && !d.unanimous {
		d.unanimous, d.verdicts = true, nil
		j.countAgreement(d)
	}
	if d.unanimous && (d.own.Copied || h.count((*pb.Digest).GetCopied) > 0) {
		j.cfg.Unconfirmed(shard)
	}
}

// announceVerdict does so only a few times, since each makes a new site map.
func (j *Jury) announceVerdict(d *docket) {
	if len(d.verdicts) < verdictsPerAbsence && !slices.Contains(d.verdicts, d.own.Index) {
		d.verdicts = append(d.verdicts, d.own.Index)
		j.cfg.Decided(d.own.Shard, d.own.Index)
	}
}

// weigh takes the word of a copy, or of a copy's possible source, only once no other voter is left to contradict it.
func (j *Jury) weigh(d *docket, h hearing) {
	awaited := func(voter string) bool { return h.theirs[voter] == nil && !j.cfg.Silent(voter) }
	switch shard := d.own.Shard; {
	case d.dispute != nil || !h.agreed() && len(h.theirs) > 0:
		j.cfg.Weighed(shard, false)
	case h.inMajority() || h.agreed() && !slices.ContainsFunc(h.voters, awaited):
		j.cfg.Weighed(shard, true)
	}
	if h.agreed() {
		j.cfg.Agreed(d.own.Shard, d.own.Index)
	}
}

// countAgreement asks for a whole lap, since a row that changed after it was written is copied too, and is in no running checksum.
func (j *Jury) countAgreement(d *docket) {
	switch {
	case d.agreedSince == 0 || d.lap < d.agreedSince:
		d.agreedSince = d.lap
	case d.lap > d.agreedSince+1 && d.own.Copied:
		j.cfg.Confirmed(d.own.Shard)
	}
}

func (j *Jury) setDispute(shard uint32, dispute *pb.Dispute) {
	if d := j.docket(shard); !proto.Equal(d.dispute, dispute) {
		d.dispute = dispute
		j.cfg.Disputed(shard, dispute)
		j.report(shard)
	}
}

func (d *docket) finding() string {
	switch {
	case d == nil:
		return ""
	case d.dispute != nil:
		rivals := cmp.Or(strings.Join(d.dispute.Rivals, " and "), "another server")
		return pb.DisputeFinding + rivals + ": they differ and no majority says which is right, so the shard is stopped"
	}
	return d.broken
}

func (j *Jury) report(shard uint32) {
	finding := j.shards[shard].finding()
	if j.found[shard] == finding {
		return
	}
	if j.found[shard] = finding; finding == "" {
		delete(j.found, shard)
	}
	j.cfg.Found(maps.Clone(j.found))
}
