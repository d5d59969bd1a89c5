package refusal

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// AwaitsFinish refuses a feature that a version brought, on a site that still keeps to an earlier one.
func AwaitsFinish(feature string, since uint32) *tesselv1.Refusal {
	return New(WrongState, "%s needs version %d, and %s", feature, since, awaitsFinish)
}

const awaitsFinish = "waits until the site's upgrade is finished with `tessel upgrade finish`"

// AwaitsTractor refuses it after the finish, for a subject whose tractor runs an earlier one.
func AwaitsTractor(feature string, since uint32, tractor string, runs uint32) *tesselv1.Refusal {
	return New(WrongState, "%s needs version %d, and %s runs version %d; upgrade it, or take its subject over", feature, since, tractor, runs)
}

// IsAwaitingFinish reports whether AwaitsFinish made the refusal in err.
func IsAwaitingFinish(err error) bool {
	return Is(err, WrongState) && strings.HasSuffix(From(err).Reason, awaitsFinish)
}

// AwaitsServer is a client's refusal of a feature that every server in its reach would ignore.
func AwaitsServer(feature string, since uint32) *tesselv1.Refusal {
	return New(WrongState, "%s needs version %d, which no server in reach runs; upgrade one, or use the site's own release", feature, since)
}

// FinishBlocked refuses to finish an upgrade.
func FinishBlocked(blockers ...string) *tesselv1.Refusal {
	return New(WrongState, "the upgrade cannot be finished yet: %s", strings.Join(blockers, "; "))
}
