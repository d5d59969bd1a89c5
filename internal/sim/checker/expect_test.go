package checker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// measures requires that an expect entry has this measure and verdict.
func (r *run) measures(entry, measured string, met bool) {
	r.t.Helper()
	r.expecting("load: []\nexpect: [{" + entry + "}]")
	result := r.check()
	require.Empty(r.t, result.Broken())
	require.Equal(r.t, measured, result.Expectations[0].Measured, entry)
	require.Equal(r.t, met, result.Expectations[0].Met, entry)
}

func TestPercentilesHoldInEveryFiveSeconds(t *testing.T) {
	r := newRun(t)
	for i := range time.Duration(400) {
		wait := 2 * ms
		if i == 110 || i == 190 || i == 250 {
			wait = 300 * ms
		}
		r.save(box, i*50*ms, wait)
	}
	r.measures("p99: 2ms", "300ms", false) // though only 0.75% of all steps were slow
	r.measures("p99: 2ms, during: 10s..20s", "2ms", true)
	r.measures("p99: 2ms, during: [0s..5s, 7s..17s]", "2ms", true)
	r.measures("p99: 1999999ns, during: 0s..5s", "2ms", false)
	r.measures("p999: 2ms, during: 10s..20s", "300ms", false)
	r.measures("p50: 2ms", "2ms", true)
	r.measures("max: 300ms", "300ms", true)
	r.measures("max: 1s, of: tractors", "nothing to measure", true)
}

func TestAStepThatIsNeverSavedWaitsForEver(t *testing.T) {
	r := newRun(t)
	r.save(box, sec, ms)
	r.tell(r.send(box, sec), record.Retry, "overloaded", 7*ms)
	r.measures("max: 1h", "for ever", false)
	r.measures("p99: 1h", "for ever", false)
	r.measures("p50: 1ms", "1ms", true)
	r.measures("answer: 7ms", "7ms", true)
	r.measures("saved: 50%", "50%", true)
	r.measures("saved: 50.1%", "50%", false)

	r.tell(r.send(box, sec), record.Failed, "", ms)
	r.measures("answer: 1h", "for ever", false)
}

func TestEachUnsavedStepHasItsFate(t *testing.T) {
	r := newRun(t)
	r.save(box, sec, ms)
	for sequence := range uint64(2) {
		r.toldExpired(r.expire(&v1.RequestID{Name: "lane", Sequence: sequence + 1}))
	}
	r.tell(r.send(box, sec), record.Retry, "offline", ms)
	r.tell(r.send(box, sec), record.Retry, "overloaded", ms)
	r.tell(r.send(box, sec), record.Refused, "too_large", ms)
	r.tell(r.provisionalOnly(), record.Rejected, record.Listed, sec)
	result := r.check()
	require.Empty(t, result.Broken())
	require.Equal(t, "2 expired, 1 given up, 1 refused as offline until given up, 1 refused as too_large, 1 rejected", result.Figures.Fates())
}

func TestScopes(t *testing.T) {
	r := newRun(t)
	r.save(box, sec, 900*ms)
	r.save(crate, sec, 5*ms)
	r.fault("kill", sec, 2*sec, box)
	r.measures("of: bystanders, max: 5ms", "5ms", true)
	r.measures("of: site1, max: 5ms", "900ms", false)
	r.measures("of: servers, max: 1s", "no record of what server1 ran", false)
	r.add(&record.Placement{Server: "server1"}, &record.Placement{Server: "server2"}, &record.Placement{Server: "server3", Subjects: []uint32{crate}})
	r.measures("of: servers, max: 1s", "5ms", true)
}

func TestOfflineStepsAreJudgedBySync(t *testing.T) {
	r := newRun(t)
	r.fault("cut", 2*sec, 10*sec, tractor)
	var newest *v1.Entry
	for _, meant := range []time.Duration{2*sec - 3*ms, 4 * sec, 6 * sec} {
		q := r.send(tractor, meant)
		newest = r.write(q)
		r.receipt(q, newest, record.Provisional, ms)
	}
	r.sync(11*sec, newest)
	r.measures("max: 3ms", "3ms", true)
	r.measures("answer: 1ms", "1ms", true)
	r.measures("sync: 999ms", "1s", false)
	r.measures("rejected: 0%", "0%", true)

	lost := r.send(tractor, 7*sec)
	r.receipt(lost, r.unwritten(lost), record.Provisional, ms)
	r.tell(lost, record.Rejected, record.Listed, time.Minute)
	r.tell(lost, record.Rejected, "", 5*sec)
	r.measures("sync: 2s", "2s", true)
	r.measures("rejected: 24%", "25%", false)
}

func TestSharesOfAFaultAreJoinedAndItsSubjectsAreNoBystanders(t *testing.T) {
	r := newRun(t)
	r.expecting("load: [{to: subjects, rate: 0}]\nexpect: [{of: bystanders, during: 5s..15s, p99: 1s}]")
	r.add(&record.Fault{Hit: 7, At: at(2 * sec), Verb: "cut", Subjects: []uint32{tractor}}, &record.Lifted{Hit: 7, At: at(4 * sec)})
	r.add(&record.Fault{Hit: 7, At: at(sec), Verb: "cut", Subjects: []uint32{box}}, &record.Lifted{Hit: 7, At: at(3 * sec)})
	r.save(box, 6*sec, 900*ms)
	r.save(crate, sec, 800*ms)
	r.save(crate, 6*sec, ms)
	r.save(crate, 11*sec, 2*ms)
	result := r.check()
	require.Len(t, result.Faults, 1)
	f := result.Faults[0]
	require.Equal(t, []any{checker.Span(sec), checker.Span(4 * sec), 2}, []any{f.At, f.Until, f.Subjects})
	require.Equal(t, []checker.SiteWaits{{Site: "site1", Steps: 2, P99: checker.Span(2 * ms), Window: "10s..15s"}}, result.Bystanders)
}

func TestARecordWithoutItsTractorsIsIncomplete(t *testing.T) {
	r := newRun(t)
	r.expecting("load: [{to: tractors, rate: 5, onboard: true}]")
	require.Len(t, r.check().Incomplete, 1)
}

func TestInDoubt(t *testing.T) {
	r := newRun(t)
	r.list(r.released(), inDoubt)
	done := r.commit()
	r.cancel(done)
	r.list(done, cancelled)
	r.measures("in_doubt: 50%", "50%", true)
	r.measures("in_doubt: 0%", "50%", false)
}

func TestDrain(t *testing.T) {
	r := newRun(t)
	r.add(&record.Drained{Server: "server1", At: at(sec)})
	r.fault("drain", 5*sec, 20*sec)
	r.measures("drain: 1h", "for ever", false)
	r.add(&record.Drained{Server: "server1", At: at(8 * sec)})
	r.measures("drain: 3s", "3s", true)
}

func TestUnrecordedDrainsAndReadersMissTheirFigures(t *testing.T) {
	r := newRun(t)
	r.expecting("load: []\nreaders: [{of: subjects, count: 1}]\nfaults: [{at: 1s, drain: servers}]\nexpect: [{drain: 1h, lag: 1h}]")
	require.Len(t, r.check().Missed(), 2)
}

func TestLagCountsOnlyReadersThatHadCaughtUp(t *testing.T) {
	r := newRun(t)
	r.saveThree()
	replay := r.read(2500*ms, 1, 2, 3)
	replay.Replay, replay.Head = true, 3
	r.read(3*sec+41*ms, 4)
	r.measures("lag: 40ms", "40ms", true)

	r.save(box, 4*sec, 0)
	r.read(9 * sec).Last = true
	r.measures("lag: 40ms", "5s", false)
}

func TestTimeAway(t *testing.T) {
	r := newRun(t)
	r.save(box, 5*sec-ms, 2*sec) // its retry is slow, but the subject is back before that
	r.save(box, 5*sec+100*ms, 500*ms)
	r.save(crate, 9*sec, 3*ms) // idle all through the outage
	r.fault("kill", 5*sec, 15*sec, box, crate)
	r.fault("clock", 16*sec, 17*sec, box, crate)
	faults := r.check().Faults
	require.Equal(t, checker.Span(600*ms), *faults[0].Away)
	require.Equal(t, "site1/sim/subject1", faults[0].WorstHit)
	require.Nil(t, faults[1].Away)
}

func TestFigures(t *testing.T) {
	r := newRun(t)
	r.saveThree()
	late := r.send(crate, 3*sec)
	late.At = late.Meant.Add(sec)
	r.receipt(late, r.write(late), record.Saved, sec+ms)
	r.add(&record.Usage{Server: "server1", CPU: 6 * ms, PeakBytes: 9, Flush: ms}, &record.Usage{Server: "server2", CPU: 2 * ms, PeakBytes: 5})

	result := r.check()
	f := result.Figures
	require.InDelta(t, 8.0/20, f.EventsPerSecond, 1e-9)
	require.Equal(t, checker.Span(sec), f.GeneratorLag.Max)
	require.Equal(t, checker.Span(sec+ms), f.Waits.Max)
	require.Equal(t, checker.Span(ms), f.CPUPerEvent)
	require.EqualValues(t, 9, f.PeakBytes)
	require.Len(t, result.Timeline, 20)
	require.Equal(t, []float64{4, 2, 0, 2}, []float64{result.Timeline[3].Offered, result.Timeline[3].Saved, result.Timeline[4].Offered, result.Timeline[4].Saved})
}

func TestTheMachinesUseIsGivenForTheRunAndForEachSecond(t *testing.T) {
	r := newRun(t)
	r.saveThree()
	zero := r.send(crate, 3*sec).Meant.Add(-3 * sec)
	r.add(
		&record.MachineUse{From: zero, To: zero.Add(sec), Cores: 8, Busy: 2 * sec, Servers: sec, Flushes: []time.Duration{ms, ms}},
		&record.MachineUse{From: zero.Add(sec), To: zero.Add(2 * sec), Cores: 8, Busy: 6 * sec, Withheld: sec, Tractors: 3 * sec, Flushes: []time.Duration{40 * ms}})

	result := r.check()
	whole, second := result.Figures.Machine, result.Timeline[1].Machine
	require.Equal(t, []float64{4, 0.5, 0.5, 1.5}, []float64{whole.Used, whole.Withheld, whole.Servers, whole.Tractors})
	require.EqualValues(t, 3, whole.Flushes.Count)
	require.Equal(t, "6.0 of 8 cores used (servers 0.0, tractors 3.0, callers 0.0), 1.0 withheld; flushes p50 40ms, p99 40ms, max 40ms", second.String())
	require.Nil(t, result.Timeline[2].Machine)
}

func TestStartWaitsForEveryActionThatWasNotCalledOff(t *testing.T) {
	r := newRun(t)
	ran, calledOff := r.released(), r.commit()
	r.act(ran)
	r.list(ran, inDoubt)
	r.cancel(calledOff)
	r.list(calledOff, cancelled)
	r.measures("start: 1s", "1s", true)
	r.measures("start: 999ms", "1s", false)

	r.list(r.released(), inDoubt)
	r.measures("start: 1h", "for ever", false)
}
