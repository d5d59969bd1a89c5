package commitment_test

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// long returns a commitment as if its present release, at a position, were of a long action.
func long(c *tesselv1.Commitment, position uint64) *tesselv1.Commitment {
	c.ReportWithinMs, c.Release.Position = 1000, position
	return c
}

func TestWhichCallsAReportSpeaksFor(t *testing.T) {
	const strays, renews, settles = commitment.Strays, commitment.Renews, commitment.Settles
	repeated := func(p *tesselv1.Promise) *tesselv1.Commitment {
		return long(after(p, "release", "doubt", "release"), 9)
	}
	for name, row := range map[string]struct {
		c                     *tesselv1.Commitment
		working, done, failed commitment.Bearing
	}{
		"its release":            {long(after(plain, "release"), 7), renews, settles, settles},
		"in doubt":               {long(after(plain, "release", "doubt"), 7), renews, settles, settles},
		"settled":                {long(after(plain, "release", "fulfil"), 7), commitment.Outlasts, commitment.Agrees, commitment.Disagrees},
		"not long":               {after(plain, "release"), strays, strays, strays},
		"not released":           {restored(after(plain)), strays, strays, strays},
		"handed back":            {long(after(plain, "release", "hand back", "release"), 9), strays, strays, strays},
		"under a fresh key":      {long(after(deduplicated, "release", "doubt", "fresh key", "release", "doubt", "release"), 9), strays, strays, strays},
		"deduplicated repeat":    {repeated(deduplicated), renews, settles, settles},
		"harmless repeat":        {repeated(harmless), strays, settles, strays},
		"restored repeat":        {restored(repeated(harmless)), strays, strays, strays},
		"restored, deduplicated": {restored(repeated(deduplicated)), renews, settles, strays},
		"restored":               {restored(long(after(plain, "release"), 7)), renews, settles, strays},
		"restored, chosen key":   {restored(long(after(keyed, "grant", "release"), 7)), renews, settles, settles},
	} {
		for state, want := range map[tesselv1.CommitmentState]commitment.Bearing{tesselv1.CommitmentState_OPEN: row.working, fulfilled: row.done, cancelled: row.failed} {
			report := &tesselv1.OutsideReport{Token: &tesselv1.Token{Release: theRelease}, State: state}
			assert.Equal(t, want, commitment.BearingOf(row.c, report, commitment.KnowsLongActions), "%s, %v", name, state)
			if name == "harmless repeat" {
				want = map[tesselv1.CommitmentState]commitment.Bearing{tesselv1.CommitmentState_OPEN: renews, fulfilled: settles, cancelled: settles}[state]
			}
			assert.Equal(t, want, commitment.BearingOf(row.c, report, commitment.HearsEarlierCalls), "%s, %v, in format 6", name, state)
		}
	}
}

func TestOnlyItsOwnUntrustedFailurePutsAcceptedWorkInDoubt(t *testing.T) {
	accepted := func(c *tesselv1.Commitment, position uint64) *tesselv1.Commitment {
		c.Acceptance = &tesselv1.Acceptance{ReportBy: timestamppb.New(time.UnixMilli(1000))}
		return long(c, position)
	}
	for name, row := range map[string]struct {
		c      *tesselv1.Commitment
		doubts bool
	}{
		"restored":               {restored(accepted(after(plain, "release"), 7)), true},
		"restored, deduplicated": {restored(accepted(after(deduplicated, "release", "doubt", "release"), 9)), true},
		"no loss":                {accepted(after(plain, "release"), 7), false},
		"chosen key":             {restored(accepted(after(keyed, "grant", "release"), 7)), false},
		"harmless":               {restored(accepted(after(harmless, "release", "doubt", "release"), 9)), false},
		"another release":        {restored(accepted(after(plain, "release"), 9)), false},
		"another key":            {restored(accepted(after(plain, "release", "doubt", "fresh key", "release"), 7)), false},
	} {
		for _, state := range []tesselv1.CommitmentState{tesselv1.CommitmentState_OPEN, fulfilled, cancelled} {
			for _, format := range []uint32{commitment.DoubtsFailedEchoes - 1, commitment.DoubtsFailedEchoes} {
				report := &tesselv1.OutsideReport{Token: &tesselv1.Token{Release: theRelease}, State: state}
				want := row.doubts && state == cancelled && format == commitment.DoubtsFailedEchoes
				assert.Equal(t, want, commitment.OnShownFailure(row.c, report, format) != nil, "%s, %v, format %d", name, state, format)

				taken := &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: commitment.FromOutside(id, report)}}
				step := commitment.Step{Entry: new(tesselv1.Entry), Taken: taken, Format: format}
				assert.Equal(t, want, step.Forbids(&commitment.Record{Commitment: row.c}, commitment.Doubt(id, "why")) == "", "%s, %v, format %d", name, state, format)
			}
		}
	}
}

func TestAnEarlierHarmlessCallFailsItsCommitmentUnlessALaterOneIsAtWork(t *testing.T) {
	const format = commitment.HearsEarlierCalls
	c := long(after(harmless, "release", "doubt", "release", "doubt"), 9)
	report := func(call *tesselv1.Release, state tesselv1.CommitmentState) *tesselv1.OutsideReport {
		return &tesselv1.OutsideReport{Token: &tesselv1.Token{Release: call}, State: state}
	}
	working := func(call *tesselv1.Release) func() *commitment.Change {
		return func() *commitment.Change {
			return commitment.OnOutsideReport(c, report(call, tesselv1.CommitmentState_OPEN), format)
		}
	}
	for i, step := range []struct {
		change func() *commitment.Change
		want   commitment.Bearing
	}{
		{func() *commitment.Change { return commitment.OnAtWork(c, new(tesselv1.Acceptance), format) }, commitment.Settles},
		{working(theRelease), commitment.Settles},
		{working(c.Release), commitment.Strays},
		{working(theRelease), commitment.Strays},
	} {
		c = commitment.Fold(c, job, step.change(), new(tesselv1.Entry))
		require.True(t, commitment.Accepted.Has(c), i)
		require.Equal(t, step.want, commitment.BearingOf(c, report(theRelease, cancelled), format), i)
	}
}

func TestARefusalAfterAnAcceptanceFreesNoKey(t *testing.T) {
	c := after(keyed, "grant", "release", "fail")
	require.True(t, stepBy(owner).FreesKey(c, changes["fail"]))
	c.Acceptance = new(tesselv1.Acceptance)
	require.False(t, stepBy(owner).FreesKey(c, changes["fail"]))
}

func TestOnlyAWholeTokenNamesACall(t *testing.T) {
	c := long(after(plain, "release", "doubt", "fresh key", "release"), 9)
	text := commitment.TokenOf(c)
	owner, named, token, err := commitment.ParseToken(text)
	require.NoError(t, err)
	require.Equal(t, []any{job, id, uint32(1), true}, []any{owner, named, token.FreshKeys, commitment.SameRelease(token.Release, c.Release)})
	for i := range len(text) {
		for _, damaged := range []string{text[:i], text[:i] + text[i+1:]} {
			_, _, _, err := commitment.ParseToken(damaged)
			require.Error(t, err, damaged)
		}
	}
}

// A host allocates one for each change. The order of the message's small fields decides how much is padding.
func TestACommitmentStaysInItsSizeClass(t *testing.T) {
	require.LessOrEqual(t, unsafe.Sizeof(tesselv1.Commitment{}), uintptr(320))
}
