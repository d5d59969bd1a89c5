package commitment

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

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

// A deadline or an earliest start that is named while a tractor's time is in doubt may be meant as "in ten minutes", and a link
// must not cut that short. A latest start is left alone, since one that meant a fixed time must never be passed.
// See journal/times-set-after-a-reboot.md.

// MarkUndated marks a promise that an undated entry makes, if it has such a time to come.
func MarkUndated(p *tesselv1.Promise, entry *tesselv1.Entry) {
	made := entry.Time.AsTime().UnixMilli()
	if isAfter(p.Deadline, made) || isAfter(p.EarliestStart, made) {
		p.Undated = &tesselv1.UndatedTimes{Made: entry.Undated, MadeUnixMs: made}
	}
}

func isAfter(at *timestamppb.Timestamp, unixMS int64) bool {
	return at != nil && at.AsTime().UnixMilli() > unixMS
}

// IsUndated reports whether a commitment has that mark.
func IsUndated(c *tesselv1.Commitment) bool { return c.GetPromise().GetUndated() != nil }

// Date takes the mark off a commitment that was made no later than a time.
func Date(c *tesselv1.Commitment, made time.Time) *Change {
	return &Change{Id: c.Id, Change: &tesselv1.CommitmentChange_DatedUnixMs{DatedUnixMs: made.UnixMilli() + 1}}
}

func (Step) guardDating(r *Record, _ *Change) string {
	return unless(IsUndated(r.Commitment), "its times are dated already")
}

func moveTimes(c *tesselv1.Commitment, change *Change) {
	p := c.Promise.CloneVT()
	thought := p.Undated.GetMadeUnixMs()
	for _, at := range []**timestamppb.Timestamp{&p.Deadline, &p.EarliestStart} {
		if !isAfter(*at, thought) {
			continue
		}
		moved := (*at).AsTime().Add(time.UnixMilli(change.GetDatedUnixMs()).Sub(time.UnixMilli(thought)))
		if later := timestamppb.New(moved); later.IsValid() && moved.After((*at).AsTime()) {
			*at = later
		}
	}
	c.Promise, p.Undated = p, nil
}
