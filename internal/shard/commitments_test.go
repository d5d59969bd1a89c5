package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func (r *rig) report(ending tesselv1.CommitmentState) *pb.Command {
	return st.Report(job, "c", r.commitment("c").Release, ending)
}

// Each of these leaves commitment "c" of job in one situation.

func waiting(r *rig)  { r.ok(r.begin(job, runA, plain("c"))) }
func released(r *rig) { waiting(r); r.ok(r.change(job, st.Release("c"))) }
func claiming(r *rig) { r.ok(r.begin(job, runA, keyed("c", "k"))) }
func moved(r *rig)    { released(r); r.ok(r.handOver("")); r.ok(r.begin(job, runB)) }
func orphaned(r *rig) { moved(r); r.ok(st.Fence(runA, false)) }
func doubted(r *rig)  { orphaned(r); r.ok(r.take(job, st.Doubt("c"))) }
func retaken(r *rig)  { released(r); r.ok(takeover(1, "")); r.ok(r.begin(job, runA)) }
func done(r *rig)     { released(r); r.ok(r.change(job, st.Settle("c", fulfilled, byReport))) }
func ruled(r *rig)    { doubted(r); r.ok(st.Rule(job, "c", fulfilled)) }
func overruled(r *rig) {
	ruled(r)
	r.ok(r.take(job, st.Settle("c", fulfilled, byRuling)))
}

// freshKey gives c its nth fresh key.
func freshKey(n uint32) *tesselv1.CommitmentChange {
	const id = "c"
	keys := &tesselv1.FreshKey{OldKey: subject.FreshKey(job, id, n-1), NewKey: subject.FreshKey(job, id, n), Basis: byLookup}
	return &tesselv1.CommitmentChange{Id: id, Change: &tesselv1.CommitmentChange_FreshKey{FreshKey: keys}}
}

func told(situation func(*rig), ending tesselv1.CommitmentState) func(*rig) {
	return func(r *rig) { situation(r); r.ok(r.report(ending)) }
}

// TestEveryChangeInEverySituation lists what is allowed. All else must be refused.
func TestEveryChangeInEverySituation(t *testing.T) {
	all := map[string]changes{
		"nothing":    nil,
		"open":       {plain("c")},
		"grant":      {st.Grant("c")},
		"release":    {st.Release("c")},
		"hand back":  {st.HandBack("c")},
		"again":      {st.HandBack("c"), st.Release("c")},
		"doubt":      {st.Doubt("c")},
		"overdue":    {st.Overdue("c")},
		"fulfil":     {st.Settle("c", fulfilled, byReport)},
		"fail":       {st.Settle("c", cancelled, byReport)},
		"unstart":    {st.Settle("c", cancelled, unstarted)},
		"look up":    {st.Settle("c", fulfilled, byLookup)},
		"ask":        {st.Doubt("c"), st.Settle("c", fulfilled, byLookup)},
		"rule yes":   {st.Settle("c", fulfilled, byRuling)},
		"rule no":    {st.Settle("c", cancelled, byRuling)},
		"no basis":   {st.Settle("c", fulfilled, 0)},
		"dispute":    {st.Contradict("c", cancelled, byReport)},
		"disprove":   {st.Contradict("c", cancelled, byLookup)},
		"agree":      {st.Contradict("c", fulfilled, byLookup)},
		"rule again": {st.Contradict("c", cancelled, byRuling)},
	}
	for name, c := range map[string]struct {
		situation func(*rig)
		// takes says that the step takes the first item of the inbox.
		takes   bool
		allowed []string
	}{
		"absent":          {func(r *rig) { r.ok(r.begin(job, runA)) }, false, []string{"nothing", "open"}},
		"waiting":         {waiting, false, []string{"nothing", "release", "unstart"}},
		"claiming":        {claiming, false, []string{"nothing", "unstart"}},
		"granted":         {func(r *rig) { claiming(r); r.carry() }, true, []string{"nothing", "grant", "unstart"}},
		"grant not taken": {func(r *rig) { claiming(r); r.carry() }, false, []string{"nothing", "unstart"}},
		"denied": {func(r *rig) {
			r.ok(r.begin(other, runB, keyed("d", "k")))
			r.carry()
			claiming(r)
			r.carry()
		}, true, []string{"nothing", "unstart"}},
		"released here":           {released, false, []string{"nothing", "hand back", "again", "doubt", "ask", "fulfil", "fail", "unstart"}},
		"released elsewhere":      {moved, false, []string{"nothing"}},
		"report not taken":        {told(moved, fulfilled), false, []string{"nothing"}},
		"reported done":           {told(moved, fulfilled), true, []string{"nothing", "fulfil", "doubt", "ask"}},
		"reported unknown":        {told(moved, inDoubt), true, []string{"nothing", "doubt", "ask"}},
		"reported unstarted":      {told(moved, open), true, []string{"hand back", "again", "unstart", "doubt", "ask"}},
		"its run ended":           {orphaned, true, []string{"doubt", "ask"}},
		"notice not taken":        {orphaned, false, []string{"nothing", "doubt", "ask"}},
		"taken over and back":     {retaken, false, []string{"nothing", "doubt", "ask", "fulfil", "fail", "unstart"}},
		"in doubt":                {doubted, false, []string{"nothing", "look up"}},
		"in doubt here":           {func(r *rig) { released(r); r.ok(r.change(job, st.Doubt("c"))) }, false, []string{"nothing", "look up", "fulfil", "fail", "unstart"}},
		"late report":             {told(doubted, cancelled), true, []string{"nothing", "look up", "fail"}},
		"late report, unstarted":  {told(doubted, open), true, []string{"nothing", "look up", "unstart", "hand back", "again"}},
		"ruling":                  {ruled, true, []string{"nothing", "look up", "rule yes"}},
		"ruling not taken":        {ruled, false, []string{"nothing", "look up"}},
		"fulfilled":               {done, false, []string{"nothing"}},
		"ruled":                   {overruled, false, []string{"nothing", "disprove"}},
		"report against a ruling": {told(overruled, cancelled), true, []string{"nothing", "disprove", "dispute"}},
	} {
		for change, list := range all {
			t.Run(name+"/"+change, func(t *testing.T) {
				r := newRig(t)
				c.situation(r)
				step := r.change(job, list...)
				if c.takes {
					step = r.take(job, list...)
				}
				if slices.Contains(c.allowed, change) {
					r.ok(step)
				} else {
					r.refused(refusal.WrongState, step)
				}
			})
		}
	}
}

func TestWhatMayBePosted(t *testing.T) {
	const news, nothing, wrong = "news", "nothing", "wrong"
	report := func(ending tesselv1.CommitmentState) func(*rig) *pb.Command {
		return func(r *rig) *pb.Command { return r.report(ending) }
	}
	always := func(command *pb.Command) func(*rig) *pb.Command { return func(*rig) *pb.Command { return command } }
	yes, no, wish := always(st.Rule(job, "c", fulfilled)), always(st.Rule(job, "c", cancelled)), always(st.Wish(job, "c"))
	for name, c := range map[string]struct {
		situation func(*rig)
		post      func(*rig) *pb.Command
		want      string
	}{
		"report":                       {moved, report(fulfilled), news},
		"report of an ended run":       {doubted, report(fulfilled), news},
		"report of no release":         {waiting, report(fulfilled), wrong},
		"report of another release":    {moved, always(st.Report(job, "c", &tesselv1.Release{Run: runA, Epoch: 1, Position: 1}, fulfilled)), wrong},
		"unknown when in doubt":        {doubted, report(inDoubt), nothing},
		"report when settled":          {done, report(fulfilled), nothing},
		"report for a ruling":          {overruled, report(fulfilled), nothing},
		"report against a ruling":      {overruled, report(open), news},
		"ruling":                       {doubted, yes, news},
		"ruling before the notice":     {orphaned, yes, news},
		"ruling when open":             {moved, yes, wrong},
		"ruling when settled":          {done, yes, wrong},
		"ruling against a pending one": {ruled, no, wrong},
		"ruling repeated":              {overruled, yes, nothing},
		"ruling reversed":              {overruled, no, wrong},
		"wish":                         {waiting, wish, news},
		"wish when fulfilled":          {done, wish, wrong},
		"wish when flagged":            {func(r *rig) { moved(r); r.ok(r.change(job, st.CancelRequested("c"))) }, wish, nothing},
		"wish when granted":            {func(r *rig) { waiting(r); r.ok(r.change(job, st.Settle("c", cancelled, unstarted))) }, wish, nothing},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			c.situation(r)
			post, before := c.post(r), len(r.inbox(job))
			switch c.want {
			case wrong:
				r.refused(refusal.WrongState, post)
				return
			case news:
				r.ok(post)
				require.Equal(t, []string{job}, r.last.Stirred)
				require.Len(t, r.inbox(job), before+1)
			}
			r.idle(post)
		})
	}
	newRig(t).refused(refusal.NotFound, st.Wish(job, "c"))
}

func TestAnOrphanShowsAsInDoubtAtOnce(t *testing.T) {
	r := newRig(t)
	orphaned(r)
	listed := r.Query(st.Commitments(&tesselv1.ListCommitmentsRequest{States: []tesselv1.CommitmentState{inDoubt}})).GetCommitments()
	for _, c := range []*tesselv1.Commitment{r.commitment("c"), listed.Commitments[0], r.Query(st.Describe(job)).GetDescription().Owes[0]} {
		require.Equal(t, inDoubt, c.State)
		require.Equal(t, "silent", c.Doubt)
	}
	require.Equal(t, open, r.image(job).Commitments[0].State, "a host gets the journal's view")
}

func TestAnUnstartedReportCountsOnlyBeforeItsRunEnds(t *testing.T) {
	r := newRig(t)
	told(moved, open)(r)
	handBack := r.take(job, st.HandBack("c"))
	r.ok(st.Fence(runA, false))
	require.Equal(t, open, r.commitment("c").State)
	r.ok(handBack)

	r = newRig(t)
	told(orphaned, open)(r)
	r.refused(refusal.WrongState, r.step(job, &entry{Takes: 2, Commitments: changes{st.HandBack("c")}}))
	r.ok(r.step(job, &entry{Takes: 2, Commitments: changes{st.Settle("c", cancelled, unstarted)}}))
}

func TestARebootPutsTheEarlierRunsReleasesInDoubt(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, plain("c"), st.Release("c"), plain("d"), st.Release("d")))
	r.refused(refusal.WrongState, r.begin(job, secondBoot, st.HandBack("c")))
	require.Same(t, pb.Accepted, r.ok(r.begin(job, secondBoot, st.Doubt("c"))), "the earlier run is known to have stopped")
	require.Equal(t, inDoubt, r.commitment("d").State)
	r.ok(r.change(job, st.Doubt("d")))
	r.ok(r.take(job))
	r.expect(pb.Verdict_RUN_ENDED, confirm(firstBoot, ""))
}

func TestARebootedTractorMayDoubtDespiteAReportThatItHasNotSeen(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, plain("c"), st.Release("c")))
	r.ok(r.report(open))
	r.ok(r.begin(job, secondBoot))
	r.ok(r.change(job, st.Doubt("c")))
	r.ok(r.take(job, st.Settle("c", cancelled, unstarted)))
}

func TestAHandOverReleasesNothing(t *testing.T) {
	r := newRig(t)
	waiting(r)
	r.refused(refusal.WrongState, r.step(job, &entry{Commitments: changes{st.Release("c")}, HandOver: &tesselv1.HandOver{}}))
}

func TestFoldKeepsEveryFieldAndItsInput(t *testing.T) {
	at := &entry{Position: 7, Epoch: 2, Run: runA, EchoMs: 1, EchoUntilUnixMs: 2}
	c := commitment.Fold(nil, job, keyed("c", "k"), at)
	require.Equal(t, "site/k/k", c.IdempotencyKey)
	require.Equal(t, "site/c/d", commitment.Fold(nil, job, plain("d"), at).IdempotencyKey)
	c.SuspectKeys, c.CancelWithdrawn = 1, true // No change sets them.
	c.System, c.FirstCallUnixMs = "cranes", 3  // No release of an echo does.
	unhandled := st.Settle("c", fulfilled, byRuling)
	unhandled.HandlerFailure, unhandled.OverduePutOff, unhandled.NotBefore = "it panicked", true, timestamppb.Now()
	release := longRelease()
	release.KeySpelling, release.SentTo = 1, 2
	for _, change := range (changes{freshKey(1), st.Doubt("c"), st.HandBack("c"), release, acceptedUntil(1), st.Doubt("c"), st.CancelRequested("c"), st.Overdue("c"),
		commitment.OnOutsideReport(c, new(tesselv1.OutsideReport), commitment.KnowsLongActions), commitment.OnStop("c", new(tesselv1.Stop)),
		commitment.OnPrior(c, fulfilled), commitment.CallOff(c, tesselv1.Term_LATEST_START),
		unhandled, commitment.Setback("c", "HTTP 404", nil), st.Contradict("c", cancelled, byLookup), st.Overdue("c")}) {
		input, before := c, c.String()
		c = commitment.Fold(input, job, change, at)
		require.Equal(t, before, input.String())
		require.Equal(t, !c.State.Settled(), c.AwaitingKey)
	}
	fields := c.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		require.Equal(t, field.Name() != "awaiting_key" && field.Name() != "wait" && field.Name() != "abandonments" && field.Name() != "pending_ruling", c.ProtoReflect().Has(field), field.Name())
	}
}

func TestListingCommitments(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(other, runA, plain("z"), plain("y"), st.Settle("z", cancelled, unstarted)))
	r.ok(r.begin(job, runA, plain("c9"), plain("c10"), plain("c11"), st.Release("c10"), st.Doubt("c10")))
	list := func(subject string, states ...tesselv1.CommitmentState) string {
		var ids []string
		q := &tesselv1.ListCommitmentsRequest{Subject: subject, States: states, Limit: 2}
		for more := true; more; more = q.PageToken != "" {
			page := r.Query(st.Commitments(q)).GetCommitments()
			require.LessOrEqual(t, len(page.Commitments), 2)
			for _, c := range page.Commitments {
				ids = append(ids, c.Id)
			}
			q.PageToken = page.NextPageToken
		}
		return fmt.Sprint(ids)
	}
	require.Equal(t, "[c9 c10 c11 z y]", list(""))
	require.Equal(t, "[c9 c10 c11]", list(job))
	require.Equal(t, "[c9 c11 y]", list("", open))
	require.Equal(t, "[c10 z]", list("", inDoubt, cancelled))

	ofJob := r.Query(st.Commitments(&tesselv1.ListCommitmentsRequest{Limit: 1})).GetCommitments().NextPageToken
	for _, token := range []string{"!", "AAAA", ofJob} {
		answer := r.Query(st.Commitments(&tesselv1.ListCommitmentsRequest{Subject: other, PageToken: token}))
		require.EqualValues(t, refusal.Invalid, answer.GetRefusal().GetCode())
	}
}

func TestOnlyAnOpenReleaseKeepsItsRunFromStopping(t *testing.T) {
	r := newRig(t)
	released(r)
	require.EqualValues(t, 1, r.held(runA, "").Releases)
	r.ok(r.change(job, st.Doubt("c")))
	require.Zero(t, r.held(runA, "").Releases)
}
