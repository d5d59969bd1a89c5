package checker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// goodRecords look alarming, but keep every promise.
var goodRecords = map[string]func(r *run){
	"a subject that does not exist": func(r *run) { r.journals[box].entries = nil },
	"messages in order, and a step after them": func(r *run) {
		first, second := r.message("a", "b"), r.message("c")
		r.hear(first, "a")
		r.hear(first, "b")
		r.hear(second, "c")
		r.save(crate, sec, ms)
	},
	"timers that are cancelled, replaced, or not yet due": func(r *run) {
		r.setTimer("a", 5*sec)
		r.cancelTimer()
		r.setTimer("b", 9*sec)
		r.setTimer("c", 5*sec)
		r.fire("c", 5*sec)
		r.setTimer("d", time.Hour)
	},
	"retries and a repeat across a move": func(r *run) {
		q := r.send(box, sec)
		r.tell(q, record.Retry, "moving", ms)
		r.tell(q, record.Unknown, "unknown", 2*ms)
		e := r.write(q)
		r.append(box, &v1.Entry{HandOver: &v1.HandOver{}})
		r.begin(box)
		r.receipt(q, e, record.Saved, sec)
		r.receipt(q, e, record.Saved, 2*sec)
		r.tell(q, record.Refused, "superseded", 3*sec)
	},
	"failed connections, with and without effect": func(r *run) {
		ran := r.send(box, sec)
		r.write(ran)
		r.tell(ran, record.Failed, "", ms)
		r.tell(r.send(box, sec), record.Failed, "", ms)
	},
	"queued requests that run or expire": func(r *run) {
		ran, expired := r.send(box, sec), r.send(box, sec)
		r.tell(ran, record.Queued, "", ms)
		r.write(ran)
		r.tell(expired, record.Queued, "", ms)
		r.receipt(expired, r.append(box, &v1.Entry{Request: &v1.Handled{Refusal: &v1.Refusal{Code: "expired"}}}), record.Refused, sec)
	},
	"a step with no events": func(r *run) {
		q := r.draft(box, sec, 0)
		r.add(q.Sent)
		r.receipt(q, r.write(q), record.Saved, ms)
	},
	"a history saved out of order": func(r *run) { r.history(box, 3, 2, 0, 1); r.save(box, sec, ms) },
	"provisional, then synced":     func(r *run) { r.sync(5*sec, r.write(r.provisionalOnly())) },
	"provisional, then rejected with its commitment": func(r *run) {
		q := r.provisionalOnly()
		q.Commit = true
		r.tell(q, record.Rejected, record.Listed, sec)
		r.list(q, cancelled)
	},
	"rejected, then repeated and saved": func(r *run) {
		q := r.provisionalOnly()
		r.tell(q, record.Rejected, record.Listed, sec)
		r.begin(tractor)
		r.receipt(q, r.write(q), record.Saved, 2*sec)
	},
	"rejected before its caller heard, then recorded again and saved": func(r *run) {
		q := r.send(tractor, sec)
		r.receipt(q, r.unwritten(q), record.Rejected, sec).Code = record.Listed
		r.begin(tractor)
		e := r.write(q)
		r.receipt(q, e, record.Provisional, 2*sec)
		r.receipt(q, e, record.Saved, 3*sec)
	},
	"rejected on an old disk, then saved by another run at the same position and epoch": func(r *run) {
		q := r.send(tractor, sec)
		e := r.write(q)
		listed := r.receipt(q, e, record.Rejected, sec)
		listed.Code, listed.Result = record.Listed, uint32(e.Run)+1
		r.receipt(q, e, record.Saved, 2*sec)
	},
	"provisional on a disk that was lost": func(r *run) { r.provisionalOnly(); r.fault("kill", 2*sec, 3*sec, tractor).LosesDisk = true },
	"a caller that was killed": func(r *run) {
		ran := r.draft(tractor, sec, 1)
		r.write(ran)
		r.killed = append(r.killed, ran.Sent, r.draft(tractor, sec, 1).Sent)
	},
	"refusals that killed callers missed": func(r *run) {
		r.queuedAndKilled()
		r.refuse(&v1.RequestID{Name: "lane", Sequence: 1})
		r.refuse(&v1.RequestID{Name: r.queuedAndKilled().Step.String()})
	},
	"handed back, released again and fulfilled": func(r *run) {
		q := r.released()
		r.handBack(q)
		r.begin(box)
		r.release(q)
		r.act(q)
		r.begin(box)
		r.doubt(q)
		r.settle(q, fulfilled, v1.Basis_LOOKUP)
		r.list(q, fulfilled)
	},
	"in doubt before the journal says so": func(r *run) { q := r.released(); r.act(q); r.list(q, inDoubt) },
	"a frozen sender that finds its chosen key closed": func(r *run) {
		q := r.releasedUnderChosenKey()
		r.act(q).TurnedAway = true
		r.settle(q, cancelled, v1.Basis_KEY_CLOSED)
		r.list(q, cancelled)
	},
	"a frozen sender that finds its key closed, and a fresh key that runs": func(r *run) {
		q := r.released()
		r.act(q).TurnedAway = true
		r.begin(box)
		r.doubt(q)
		r.renew(q, "fresh")
		r.release(q)
		r.fulfil(q)
	},
	"released again from in doubt": func(r *run) {
		q := r.released()
		r.begin(box)
		r.doubt(q)
		r.handBack(q)
		r.release(q)
		r.fulfil(q)
	},
	"cancelled on request":       func(r *run) { q := r.commit(); r.cancel(q); r.list(q, cancelled) },
	"an operator's wrong ruling": func(r *run) { q := r.released(); r.settle(q, fulfilled, v1.Basis_RULING); r.list(q, fulfilled) },
	"a commitment that is opened during the audit": func(r *run) {
		q := r.send(box, sec)
		r.tell(q, record.Failed, "", ms)
		r.act(q).At = at(2 * time.Minute)
		r.list(q, fulfilled, func(c *v1.Commitment) { c.OpenedAt, c.Release = 2, &v1.Release{Epoch: 1, Position: 2} })
	},
	"a step that races a takeover": func(r *run) {
		r.add(&record.Ousted{Subject: box, At: at(sec + ms), Epoch: 1})
		r.save(box, sec, 2*ms)
		r.begin(box)
		r.save(box, 2*sec, ms)
	},
	"a reader that starts late and rests": func(r *run) {
		r.saveThree()
		r.read(4 * sec)
		r.read(5*sec, 3).Last = true
		r.read(9*sec, 4).Head = 4
	},
	"a plain read that overlaps a save": func(r *run) { r.save(box, sec, 5*ms); r.glance(sec+2*ms, 1); r.glance(sec+4*ms, 2) },
	"a plain read within the skew":      func(r *run) { r.manifest.Skew = 10 * ms; r.save(box, sec, ms); r.glance(sec+10*ms, 1) },
}

func TestGoodRecords(t *testing.T) {
	for name, build := range goodRecords {
		t.Run(name, func(t *testing.T) {
			r := newRun(t)
			build(r)
			result := r.check()
			for _, v := range result.Broken() {
				t.Errorf("%s: %+v", v.Promise, *v.Shortest)
			}
			require.Empty(t, result.Incomplete)
		})
	}
}

func TestIncompleteRecordsNeitherPassNorAlarm(t *testing.T) {
	for lack, build := range map[string]func(r *run){
		"the audit did not finish": func(r *run) { r.commit(); r.audited = false },
		"3 of 3 journals were not read": func(r *run) {
			r.save(box, sec, ms)
			r.tamper = func(p *record.Journal) { p.Entries, p.Complete = p.Entries[:1], false }
		},
		"steps were never sent": func(r *run) { r.expecting("load: [{to: subjects, rate: 10}]") },
	} {
		t.Run(lack, func(t *testing.T) {
			r := newRun(t)
			build(r)
			result := r.check()
			require.Empty(t, result.Broken())
			require.Len(t, result.Incomplete, 1)
			require.Contains(t, result.Incomplete[0], lack)
		})
	}
}

func TestATornLivePartIsIncomplete(t *testing.T) {
	r := newRun(t)
	q := r.draft(box, sec, 1)
	r.write(q)
	rec := r.record()
	w, err := rec.Create("load", record.Live)
	require.NoError(t, err)
	w.Write(q.Sent)

	result, err := checker.Check(rec)
	require.NoError(t, err)
	require.Empty(t, result.Broken())
	require.Equal(t, []string{`the part "load" was cut short`}, result.Incomplete)
}

func TestMalformedRecordsAreErrors(t *testing.T) {
	for problem, build := range map[string]func(r *run){
		"no subject 9":            func(r *run) { r.fault("kill", 0, sec, 9) },
		"sent twice":              func(r *run) { r.add(r.send(box, sec).Sent) },
		"is not recorded as sent": func(r *run) { r.tell(r.draft(box, sec, 1), record.Queued, "", ms) },
		"lacks the time":          func(r *run) { r.tamper = func(p *record.Journal) { p.Began = 0 } },
		"is in two parts":         func(r *run) { r.tamper = func(p *record.Journal) { p.Subject = box } },
		"without its raw entries": func(r *run) { r.tamper = func(p *record.Journal) { p.Entries[0].Raw = nil } },
	} {
		r := newRun(t)
		build(r)
		_, err := checker.Check(r.record())
		require.ErrorContains(t, err, problem)
	}
}

func TestDrainsAndTakeoversThatCameToNothingAreNamed(t *testing.T) {
	r := newRun(t)
	r.fault("drain", sec, 2*sec)
	r.fault("takeover", 3*sec, 4*sec, box, crate)
	r.add(&record.Drained{Server: "server1", At: at(ms)}, &record.Ousted{Subject: box, At: at(3*sec + ms), Epoch: 1})
	require.Equal(t, []string{"the drain at 1s left 1 of 1 servers undrained", "the takeover at 3s left 1 of 2 subjects untouched"}, r.check().Unfinished)

	r.add(&record.Drained{Server: "server1", At: at(sec + ms)}, &record.Ousted{Subject: crate, At: at(3*sec + ms), Epoch: 1})
	require.Empty(t, r.check().Unfinished)
}
