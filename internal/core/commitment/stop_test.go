package commitment_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

func TestWhichWorkIsStoppedAndUnderWhichRelease(t *testing.T) {
	type owed = tesselv1.Commitment
	earlier, present := &tesselv1.Release{Position: 3}, &tesselv1.Release{Position: 7}
	inDoubt := func(c *owed) { c.State, c.Acceptance = tesselv1.CommitmentState_IN_DOUBT, nil }
	heard := func(call *tesselv1.Release, inDoubt bool) *tesselv1.Stop {
		return &tesselv1.Stop{Answer: tesselv1.Stop_HEARD, Call: call, InDoubt: inDoubt}
	}
	for name, test := range map[string]struct {
		change func(*owed)
		names  *tesselv1.Release
	}{
		"accepted":                         {func(*owed) {}, present},
		"not cancelled":                    {func(c *owed) { c.CancelRequested = false }, nil},
		"during its call":                  {func(c *owed) { c.Acceptance = nil }, nil},
		"settled":                          {func(c *owed) { c.State = tesselv1.CommitmentState_FULFILLED }, nil},
		"in doubt":                         {inDoubt, present},
		"in doubt, and not long":           {func(c *owed) { inDoubt(c); c.ReportWithinMs = 0 }, nil},
		"in doubt of its key":              {func(c *owed) { inDoubt(c); c.AwaitingKey = true }, nil},
		"an echo whose key a rival may be": {func(c *owed) { inDoubt(c); c.EchoMs, c.Promise.Key = 1, "k" }, nil},
		"an echo that was accepted":        {func(c *owed) { c.EchoMs, c.Promise.Key = 1, "k" }, present},
		"unanswered":                       {func(c *owed) { c.Stop = &tesselv1.Stop{Call: present} }, present},
		"answered":                         {func(c *owed) { c.Stop = heard(present, false) }, nil},
		"answered, and then silent":        {func(c *owed) { c.Stop, c.State = heard(present, false), tesselv1.CommitmentState_IN_DOUBT }, nil},
		"answered before its acceptance":   {func(c *owed) { c.Stop = heard(present, true) }, present},
		"an earlier call is at work":       {func(c *owed) { c.Acceptance.Call = earlier }, earlier},
		"and then a later one":             {func(c *owed) { c.Stop = heard(earlier, false) }, present},
		"a check found some call at work":  {func(c *owed) { c.Acceptance.Call = new(tesselv1.Release) }, present},
	} {
		c := &owed{State: tesselv1.CommitmentState_OPEN, Promise: new(tesselv1.Promise), Release: present, ReportWithinMs: 1, Acceptance: new(tesselv1.Acceptance), CancelRequested: true}
		if test.change(c); assert.Equal(t, test.names != nil, commitment.StopDue(c), name) && test.names != nil {
			stop, named := commitment.NewStop(c, "host")
			assert.Same(t, test.names, named.Release, name)
			assert.True(t, commitment.StopSuffices(stop, c), name)
		}
	}
}
