package commitment_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const (
	job, id         = "site/job/1", "c"
	owner, stranger = 1, 2

	fulfilled = tesselv1.CommitmentState_FULFILLED
	cancelled = tesselv1.CommitmentState_CANCELLED

	byReport  = tesselv1.Basis_REPORT
	byLookup  = tesselv1.Basis_LOOKUP
	byClosing = tesselv1.Basis_KEY_CLOSED
	byRuling  = tesselv1.Basis_RULING
	unstarted = tesselv1.Basis_UNSTARTED
)

func entryBy(run uint64) *tesselv1.Entry { return &tesselv1.Entry{Run: run, Epoch: 1, Position: 7} }

var (
	plain        = &tesselv1.Promise{Action: "act"}
	keyed        = &tesselv1.Promise{Action: "act", Key: "k"}
	timed        = &tesselv1.Promise{Action: "act", Deadline: timestamppb.Now()}
	harmless     = &tesselv1.Promise{Action: "act", Repeat: tesselv1.Repeat_HARMLESS}
	deduplicated = &tesselv1.Promise{Action: "act", Repeat: tesselv1.Repeat_DEDUPLICATED}
)

// changes has one of each sort, by name.
var changes = map[string]*commitment.Change{
	"open":      st.Open(id, plain),
	"grant":     st.Grant(id),
	"release":   st.Release(id),
	"hand back": st.HandBack(id),
	"doubt":     st.Doubt(id),
	"fresh key": {Id: id, Change: &tesselv1.CommitmentChange_FreshKey{FreshKey: &tesselv1.FreshKey{
		OldKey: subject.FreshKey(job, id, 0), NewKey: subject.FreshKey(job, id, 1), Basis: byLookup,
	}}},
	"withdraw":   st.Settle(id, cancelled, unstarted),
	"fulfil":     st.Settle(id, fulfilled, byReport),
	"fail":       st.Settle(id, cancelled, byReport),
	"find":       st.Settle(id, fulfilled, byLookup),
	"close":      st.Settle(id, cancelled, byClosing),
	"rule":       st.Settle(id, fulfilled, byRuling),
	"no basis":   st.Settle(id, fulfilled, 0),
	"unwant":     st.CancelRequested(id),
	"overdue":    st.Overdue(id),
	"contradict": st.Contradict(id, cancelled, byLookup),
	"retry":      {Id: id, Change: &tesselv1.CommitmentChange_HandlerRetried{HandlerRetried: true}},
	"nothing":    {Id: id},
}

// after returns a commitment that its owner has opened and changed.
func after(promise *tesselv1.Promise, names ...string) *tesselv1.Commitment {
	c := commitment.Fold(nil, job, st.Open(id, promise), entryBy(owner))
	for _, name := range names {
		c = commitment.Fold(c, job, changes[name], entryBy(owner))
	}
	return c
}

// restored returns a commitment as a restore leaves it.
func restored(c *tesselv1.Commitment) *tesselv1.Commitment {
	c.EchoMs = 1000
	return c
}

func failed(c *tesselv1.Commitment) *tesselv1.Commitment {
	c.HandlerFailure, c.HandlerFailures = "it panicked", 1
	return c
}

var theRelease = after(plain, "release").Release

func reportOf(state tesselv1.CommitmentState) *tesselv1.Report {
	return st.Report(job, id, theRelease, state).GetPost().Item.GetReport()
}

var reports = map[string]*tesselv1.Report{
	"done":      reportOf(fulfilled),
	"refused":   reportOf(cancelled),
	"unknown":   reportOf(tesselv1.CommitmentState_IN_DOUBT),
	"unstarted": reportOf(tesselv1.CommitmentState_OPEN),
}

func stepBy(run uint64) commitment.Step {
	return commitment.Step{Entry: entryBy(run), Live: map[uint64]*pb.RunRow{owner: {}, stranger: {}}}
}

func taking(item *tesselv1.InboxItem) commitment.Step {
	s := stepBy(stranger)
	s.Taken = item
	return s
}

func told(name string) commitment.Step {
	return taking(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: reports[name]}})
}

func with(s commitment.Step, change func(*commitment.Step)) commitment.Step {
	change(&s)
	return s
}

func recordOf(c *tesselv1.Commitment) *commitment.Record {
	if c == nil {
		return nil
	}
	return &commitment.Record{Commitment: c}
}

// TestEveryChangeInEveryPhase lists what is allowed, beside a wish to cancel while it is unsettled. All else must be refused.
func TestEveryChangeInEveryPhase(t *testing.T) {
	own, other := stepBy(owner), stepBy(stranger)
	granted := with(own, func(s *commitment.Step) { s.Granted = id })
	ruling := taking(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: &tesselv1.Ruling{Commitment: id, Settlement: changes["rule"].GetSettle()}}})
	retry := taking(&tesselv1.InboxItem{Item: &tesselv1.InboxItem_HandlerRetry{HandlerRetry: &tesselv1.HandlerRetry{Commitment: id, Failures: 1}}})
	first := func(s *commitment.Step) { s.FirstRules = true }
	for name, row := range map[string]struct {
		c       *tesselv1.Commitment
		phase   commitment.Phase
		step    commitment.Step
		allowed []string
	}{
		"absent":       {nil, commitment.Absent, own, []string{"open"}},
		"claiming":     {after(keyed), commitment.Claiming, own, []string{"withdraw"}},
		"granted":      {after(keyed), commitment.Claiming, granted, []string{"grant", "withdraw"}},
		"waiting":      {after(keyed, "grant"), commitment.Waiting, granted, []string{"release", "withdraw"}},
		"handing over": {after(plain), commitment.Waiting, with(stepBy(owner), func(s *commitment.Step) { s.Entry.HandOver = new(tesselv1.HandOver) }), []string{"withdraw"}},
		"timed":        {after(timed), commitment.Waiting, own, []string{"release", "withdraw", "overdue"}},
		"overdue":      {after(timed, "overdue"), commitment.Waiting, own, []string{"release", "withdraw"}},

		"released here":      {after(plain, "release"), commitment.Released, own, []string{"hand back", "doubt", "withdraw", "fulfil", "fail"}},
		"released elsewhere": {after(harmless, "release"), commitment.Released, other, nil},
		"its run ended":      {after(plain, "release"), commitment.Released, commitment.Step{Entry: entryBy(stranger)}, []string{"doubt"}},
		"its run rebooted":   {after(plain, "release"), commitment.Released, with(other, func(s *commitment.Step) { s.Rebooted = owner }), []string{"doubt"}},
		"reported done":      {after(plain, "release"), commitment.Released, told("done"), []string{"doubt", "fulfil"}},
		"reported unstarted": {after(plain, "release"), commitment.Released, told("unstarted"), []string{"hand back", "doubt", "withdraw"}},
		"harmless repeat":    {after(harmless, "release", "doubt", "release"), commitment.Released, own, []string{"doubt", "fulfil", "fail"}},
		"other repeat":       {after(deduplicated, "release", "doubt", "release"), commitment.Released, own, []string{"doubt", "fulfil"}},

		"in doubt":              {after(plain, "release", "doubt"), commitment.InDoubt, other, []string{"fresh key", "find"}},
		"in doubt, chosen key":  {after(keyed, "grant", "release", "doubt"), commitment.InDoubt, other, []string{"find", "close"}},
		"in doubt, repeatable":  {after(deduplicated, "release", "doubt"), commitment.InDoubt, other, []string{"release", "fresh key", "find"}},
		"in doubt, unwanted":    {after(deduplicated, "release", "doubt", "unwant"), commitment.InDoubt, other, []string{"fresh key", "find"}},
		"in doubt, unstarted":   {after(plain, "release", "doubt"), commitment.InDoubt, told("unstarted"), []string{"hand back", "fresh key", "withdraw", "find"}},
		"so, by the first rule": {after(plain, "release", "doubt"), commitment.InDoubt, with(told("unstarted"), first), []string{"fresh key", "withdraw", "find"}},
		"ruled on":              {after(plain, "release", "doubt"), commitment.InDoubt, ruling, []string{"fresh key", "find", "rule"}},
		"ruled on, handed back": {after(plain, "release", "doubt", "hand back"), commitment.Waiting, ruling, []string{"release", "withdraw", "rule"}},
		"ruled on, no doubt":    {after(plain), commitment.Waiting, ruling, []string{"release", "withdraw"}},

		"echo":                    {restored(after(plain)), commitment.Waiting, own, []string{"doubt"}},
		"echo, harmless":          {restored(after(harmless)), commitment.Waiting, own, []string{"release", "doubt"}},
		"echo, reported done":     {restored(after(plain)), commitment.Waiting, told("done"), []string{"doubt", "fulfil"}},
		"echo, reported refused":  {restored(after(plain)), commitment.Waiting, told("refused"), []string{"doubt"}},
		"echo, refused on board":  {restored(after(plain)), commitment.Waiting, with(told("refused"), func(s *commitment.Step) { s.ByTractor = true }), []string{"doubt", "fail"}},
		"echo in doubt":           {restored(after(plain, "doubt")), commitment.InDoubt, own, []string{"find"}},
		"echo in doubt, claiming": {restored(after(keyed, "doubt")), commitment.InDoubt, granted, []string{"grant"}},

		"fulfilled":      {after(plain, "release", "fulfil"), commitment.Settled, retry, nil},
		"handler failed": {failed(after(plain, "release", "fulfil")), commitment.Settled, retry, []string{"retry"}},
		"ruled":          {after(plain, "release", "doubt", "rule"), commitment.Settled, own, []string{"contradict"}},
	} {
		assert.Equal(t, row.phase, commitment.PhaseOf(row.c), name)
		if commitment.Unsettled.Has(row.c) {
			row.allowed = append(row.allowed, "unwant")
		}
		allowed := slices.DeleteFunc(slices.Collect(maps.Keys(changes)), func(change string) bool {
			return row.step.Forbids(recordOf(row.c), changes[change]) != ""
		})
		assert.ElementsMatch(t, row.allowed, allowed, name)
	}
}

func TestWhereEachChangeLeads(t *testing.T) {
	c := after(&tesselv1.Promise{Action: "act", Key: "k", Repeat: tesselv1.Repeat_HARMLESS})
	require.Equal(t, "site/k/k", c.IdempotencyKey)
	for i, next := range []struct {
		change     string
		phase      commitment.Phase
		repeats    uint32
		handedBack bool
	}{
		{"overdue", commitment.Claiming, 0, false},
		{"grant", commitment.Waiting, 0, false},
		{"release", commitment.Released, 0, false},
		{"hand back", commitment.Waiting, 0, false},
		{"release", commitment.Released, 0, false},
		{"doubt", commitment.InDoubt, 0, false},
		{"hand back", commitment.Waiting, 0, true},
		{"release", commitment.Released, 0, true},
		{"doubt", commitment.InDoubt, 0, true},
		{"release", commitment.Released, 1, true},
		{"doubt", commitment.InDoubt, 1, true},
		{"fresh key", commitment.Waiting, 0, false},
		{"unwant", commitment.Waiting, 0, false},
		{"rule", commitment.Settled, 0, false},
		{"contradict", commitment.Settled, 0, false},
	} {
		c = commitment.Fold(c, job, changes[next.change], entryBy(owner))
		require.Equal(t, []any{next.phase, next.repeats, next.handedBack}, []any{commitment.PhaseOf(c), c.Repeats, c.HandedBack}, "%d: %s", i, next.change)
	}
}

func TestAnOrphanIsOneOnlyUnderItsRelease(t *testing.T) {
	for change, stays := range map[string]bool{"doubt": true, "unwant": true, "hand back": false, "fresh key": false, "release": false} {
		r := &commitment.Record{Commitment: after(harmless, "release"), Orphaned: "silent"}
		require.Equal(t, commitment.InDoubt, commitment.PhaseOf(commitment.Shown(r)))
		require.Equal(t, commitment.Released, commitment.PhaseOf(r.Commitment))
		commitment.Apply(r, nil, job, changes[change], entryBy(stranger))
		assert.Equal(t, stays, r.Orphaned != "", change)
	}
}
