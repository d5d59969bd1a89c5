package commitment

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// KnowsUptimes is the first format in which a tractor marks what it records while it does not know the time.
const KnowsUptimes = 7

// Age is the time between two moments, if they are of one boot. Either may be nil.
func Age(then, now *tesselv1.Uptime) (age time.Duration, known bool) {
	if then == nil || now == nil || then.Boot != now.Boot || then.Ms > now.Ms {
		return 0, false
	}
	return time.Duration(now.Ms-then.Ms) * time.Millisecond, true
}
