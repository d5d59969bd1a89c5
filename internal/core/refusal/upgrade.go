package refusal

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// AwaitsFinish refuses a feature of this version on a site that still keeps to the last.
func AwaitsFinish(feature string) *tesselv1.Refusal {
	return New(WrongState, "%s needs version %d, and %s", feature, version.Current, awaitsFinish)
}

const awaitsFinish = "waits until the site's upgrade is finished with `tessel upgrade finish`"

// LongActionAwaitsFinish keeps a long action from hosts of the last release, which would take its acceptance for success.
var LongActionAwaitsFinish = AwaitsFinish("a long action")

// LongActionAwaits does so after the finish.
func LongActionAwaits(host string) *tesselv1.Refusal {
	return New(WrongState, "a long action needs version %d, and %s runs version %d; upgrade it, or take its subject over", version.Current, host, version.Previous)
}

// IsAwaitingFinish reports whether AwaitsFinish made the refusal in err.
func IsAwaitingFinish(err error) bool {
	return Is(err, WrongState) && strings.HasSuffix(From(err).Reason, awaitsFinish)
}

// FinishBlocked refuses to finish an upgrade.
func FinishBlocked(blockers ...string) *tesselv1.Refusal {
	return New(WrongState, "the upgrade cannot be finished yet: %s", strings.Join(blockers, "; "))
}
