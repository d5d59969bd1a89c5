package commitment

import "github.com/tessel-freight/tessel/api/tesselv1"

// The step that opens a commitment with a chosen key may release it early, while it still awaits the key. The call then waits for
// the grant, and the step that records its outcome records the grant too, which saves an entry.
//
// Only a claim's first grant, the one that found the key free, lets a call start before it is recorded. If that grant comes through the
// inbox instead, or the claim is denied, the release was never used. spec/early.pml is the model.

// ReleasesEarly is the first format that allows that.
const ReleasesEarly = 7

// ReleasedEarly reports whether a commitment may have been granted its key, and started, although no entry records the grant.
func ReleasedEarly(c *tesselv1.Commitment) bool { return c.GetAwaitingKey() && c.Release != nil }

func mayReleaseEarly(c *tesselv1.Commitment, entry *tesselv1.Entry) bool {
	return Claiming.Has(c) && c.OpenedAt == entry.Position && c.EchoMs == 0 && !c.Promise.GetStartsOffline()
}

// StartIn is Start, but also releases early what an entry opens.
func StartIn(entry *tesselv1.Entry, c *tesselv1.Commitment, admits func(*tesselv1.Commitment) bool) *Change {
	if !mayReleaseEarly(c, entry) {
		return Start(c, admits)
	}
	if c.CancelRequested || !admits(c) {
		return nil
	}
	return releasing(c.Id)
}

// provesUnused reports whether a verdict, which may be nil, shows that an early release was not used.
func provesUnused(verdict *tesselv1.KeyVerdict, c *tesselv1.Commitment) bool {
	return verdict.GetUnstarted() && ReleasedEarly(c) && verdict.Commitment == c.Id && c.EchoMs == 0 && c.Acceptance == nil
}

// BeforeVerdict hands back an early release that a verdict shows to be unused, whichever run has it.
func BeforeVerdict(c *tesselv1.Commitment, verdict *tesselv1.KeyVerdict) *Change {
	if !provesUnused(verdict, c) {
		return nil
	}
	return HandBack(c)
}
