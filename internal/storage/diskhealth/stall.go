package diskhealth

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/slowness"
)

const (
	// sampleEvery is how often the flush under way is looked at.
	sampleEvery = 50 * time.Millisecond
	// reportedFrom is the shortest wait that other servers are told of.
	reportedFrom = 32 * time.Millisecond
	// reportedFor is how long they are told of it.
	reportedFor = time.Second

	// A wait counts against a disk from slowWait, if it is also worseBy times what most other servers report.
	slowWait = 128 * time.Millisecond
	worseBy  = 8
	// One such wait of stalledWait condemns the disk, and so do shorter ones that add up to maxDebt.
	stalledWait = 500 * time.Millisecond
	maxDebt     = time.Second
	// hungWait condemns it in any call, since a shard may be waiting for that. It allows for the flush of a large file.
	hungWait = 5 * time.Second
)

// stallJudge decides whether a disk is so much slower than the others that its
// server should give up its work. Its time is counted in samples.
type stallJudge struct {
	debt      time.Duration
	probation slowness.Probation
	// oldestCall is at most the age of the oldest call under way.
	oldestCall time.Duration

	// lag is what other servers are told, and lagAge how long ago it was last reached.
	lag, lagAge time.Duration
}

// sample takes the age of the flush under way, whether any call lingers, and the lags that other servers report.
func (j *stallJudge) sample(wait time.Duration, lingering bool, others []time.Duration) {
	j.noteLag(wait)
	if j.oldestCall += sampleEvery; !lingering {
		j.oldestCall = 0
	}
	var usual time.Duration
	if len(others) > 0 {
		usual = slices.Sorted(slices.Values(others))[len(others)/2]
	}
	hung := j.oldestCall >= max(hungWait, worseBy*usual)
	if wait < slowWait || len(others) == 0 || wait < worseBy*usual {
		j.debt = max(j.debt-sampleEvery/4, 0)
		j.probation.Pass(sampleEvery, hung)
		return
	}
	j.debt = min(j.debt+sampleEvery, maxDebt)
	j.probation.Pass(sampleEvery, hung || j.stalled() || wait >= stalledWait || j.debt == maxDebt)
}

func (j *stallJudge) stalled() bool { return j.probation.Holds() }

// noteLag rounds down to a power of two, because each change is news to the whole site.
func (j *stallJudge) noteLag(wait time.Duration) {
	var rounded time.Duration
	if wait >= reportedFrom {
		rounded = time.Millisecond << (bits.Len64(uint64(wait.Milliseconds())) - 1)
	}
	if j.lagAge += sampleEvery; rounded >= j.lag || j.lagAge >= reportedFor {
		j.lag, j.lagAge = rounded, 0
	}
}
