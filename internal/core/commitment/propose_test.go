package commitment_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// holder says whether it may have closed a key.
type holder bool

func (holder) Self() *tesselv1.Host { return &tesselv1.Host{Name: "s1"} }
func (holder) Format() uint32       { return commitment.KeepsLateAnswers }

func (h holder) MayHaveClosedKey(*tesselv1.Commitment) bool { return bool(h) }

// nameOf names a change's field, or a settlement's state and basis.
func nameOf(change *commitment.Change) string {
	if change == nil {
		return "-"
	}
	if s := change.GetSettle(); s != nil {
		return s.State.String() + " " + s.Basis.String()
	}
	message := change.ProtoReflect()
	return string(message.WhichOneof(message.Descriptor().Oneofs().ByName("change")).Name())
}

// expect checks what a holder proposes, and that the shard would allow it.
func expect(t *testing.T, name, want string, step commitment.Step, c *tesselv1.Commitment, change *commitment.Change) {
	t.Helper()
	if assert.Equal(t, want, nameOf(change), name) && change != nil {
		assert.Empty(t, step.Forbids(recordOf(c), change), name)
	}
}

func TestWhatAHolderMakesOfAReport(t *testing.T) {
	const done, refused, none = "FULFILLED REPORT", "CANCELLED REPORT", "-"
	for name, row := range map[string]struct {
		c      *tesselv1.Commitment
		closed holder
		want   [4]string
	}{
		"absent":            {nil, false, [4]string{none, none, none, none}},
		"handed back":       {after(plain, "release", "hand back"), false, [4]string{none, none, none, none}},
		"released":          {after(plain, "release"), true, [4]string{done, refused, "doubt", "hand_back"}},
		"in doubt":          {after(plain, "release", "doubt"), false, [4]string{done, refused, none, "hand_back"}},
		"checked":           {after(plain, "release", "doubt"), true, [4]string{done, "fresh_key", none, "fresh_key"}},
		"checked, unwanted": {after(plain, "release", "doubt", "unwant"), true, [4]string{done, refused, none, "hand_back"}},
		"harmless repeat":   {after(harmless, "release", "doubt", "release"), true, [4]string{done, refused, "doubt", "doubt"}},
		"other repeat":      {after(deduplicated, "release", "doubt", "release"), true, [4]string{done, "doubt", "doubt", "doubt"}},
		"echo":              {restored(after(plain, "doubt")), true, [4]string{done, none, none, none}},
		"fulfilled":         {after(plain, "release", "fulfil"), true, [4]string{none, none, none, none}},
		"ruled done":        {after(plain, "release", "doubt", "rule"), true, [4]string{none, "contradict", none, "contradict"}},
		"contradicted":      {after(plain, "release", "doubt", "rule", "contradict"), true, [4]string{none, none, none, none}},
	} {
		for i, report := range []string{"done", "refused", "unknown", "unstarted"} {
			expect(t, name+", "+report, row.want[i], told(report), row.c, commitment.OnReport(row.c, reports[report], row.closed))
		}
	}
}

func TestWhatAHolderMakesOfACheck(t *testing.T) {
	const found = "FULFILLED LOOKUP"
	for name, row := range map[string]struct {
		c            *tesselv1.Commitment
		used, closed string
	}{
		"own key":          {after(plain, "release", "doubt"), found, "fresh_key"},
		"unwanted":         {after(plain, "release", "doubt", "unwant"), found, "CANCELLED LOOKUP"},
		"chosen key":       {after(keyed, "grant", "release", "doubt"), found, "CANCELLED KEY_CLOSED"},
		"echo":             {restored(after(plain, "doubt")), found, "-"},
		"echo, chosen key": {restored(after(keyed, "grant", "doubt")), "-", "CANCELLED KEY_CLOSED"},
		"ruled done":       {after(plain, "release", "doubt", "rule"), "-", "contradict"},
	} {
		for state, want := range map[tesselv1.CommitmentState]string{fulfilled: row.used, cancelled: row.closed} {
			expect(t, name, want, stepBy(stranger), row.c, commitment.OnEvidence(row.c, &tesselv1.Settlement{State: state, Basis: byLookup}))
		}
	}
}

func TestWhatAHolderStartsAndCancels(t *testing.T) {
	const withdrawn, marked = "CANCELLED UNSTARTED", "cancel_requested"
	for name, row := range map[string]struct {
		c                     *tesselv1.Commitment
		start, cancel, denial string
	}{
		"absent":         {nil, "-", "-", "-"},
		"claiming":       {after(keyed), "-", withdrawn, withdrawn},
		"waiting":        {after(plain), "release", withdrawn, "-"},
		"unwanted":       {after(plain, "unwant"), "-", withdrawn, "-"},
		"released":       {after(harmless, "release"), "-", marked, "-"},
		"in doubt":       {after(plain, "release", "doubt"), "-", marked, "-"},
		"repeatable":     {after(deduplicated, "release", "doubt"), "release", marked, "-"},
		"echo":           {restored(after(deduplicated)), "doubt", marked, "-"},
		"echo, claiming": {restored(after(keyed)), "-", marked, "doubt"},
		"echo, harmless": {restored(after(harmless)), "release", marked, "-"},
	} {
		step := stepBy(stranger)
		expect(t, name, row.start, step, row.c, commitment.Start(row.c, func(*tesselv1.Commitment) bool {
			assert.Equal(t, "release", row.start, "%s: a host that admits it has taken a slot", name)
			return true
		}))
		assert.False(t, commitment.Start(row.c, func(*tesselv1.Commitment) bool { return false }).GetRelease(), name)
		expect(t, name, row.cancel, step, row.c, commitment.Cancel(row.c, "someone", ""))
		expect(t, name, row.denial, step, row.c, commitment.OnVerdict(row.c, &tesselv1.KeyVerdict{Commitment: id}, holder(false)))
	}
}

func TestWhatARejectedStepProves(t *testing.T) {
	later := commitment.Step{Entry: &tesselv1.Entry{Run: owner, Epoch: 1, Position: theRelease.Position + 1}}
	saved := recordOf(after(plain, "release"))
	passed := &commitment.Record{Commitment: saved.Commitment, PassedRelease: theRelease.Position}
	for name, row := range map[string]struct {
		step   commitment.Step
		r      *commitment.Record
		change string
		want   [3]bool // Unstarted, settled and passed.
	}{
		"a hand-back":             {later, saved, "hand back", [3]bool{true, false, false}},
		"an outcome":              {later, saved, "fulfil", [3]bool{false, true, false}},
		"a new release":           {later, saved, "release", [3]bool{false, false, true}},
		"a hand-back of that":     {later, passed, "hand back", [3]bool{}},
		"an outcome of that":      {later, passed, "fulfil", [3]bool{false, true, false}},
		"an earlier hand-back":    {stepBy(owner), saved, "hand back", [3]bool{}},
		"a lookup":                {later, saved, "find", [3]bool{}},
		"another run's outcome":   {stepBy(stranger), saved, "fulfil", [3]bool{}},
		"an outcome of no call":   {later, recordOf(after(plain)), "fulfil", [3]bool{}},
		"one that a backup lacks": {later, recordOf(restored(after(plain))), "fulfil", [3]bool{false, true, false}},
	} {
		report, passed := row.step.Salvage(row.r, changes[row.change])
		assert.Equal(t, row.want, [3]bool{report.GetUnstarted(), report.GetSettled() != nil, passed}, name)
	}
	c := commitment.Rejected(job, commitment.Promise(id, keyed), later.Entry)
	assert.True(t, commitment.OfRejectedStep(c) && c.State == cancelled && !c.AwaitingKey)
	assert.False(t, commitment.OfRejectedStep(after(plain, "withdraw")))
}
