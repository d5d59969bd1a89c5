package checker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

const (
	open      = v1.CommitmentState_OPEN
	inDoubt   = v1.CommitmentState_IN_DOUBT
	fulfilled = v1.CommitmentState_FULFILLED
	cancelled = v1.CommitmentState_CANCELLED
)

// badRecords gives, for each promise, records that break only it, by the words of the summary.
var badRecords = map[checker.Promise]map[string]func(r *run){
	checker.SavedOnce: {
		"acknowledged step is not in the journal": func(r *run) { q := r.send(box, sec); r.receipt(q, r.unwritten(q), record.Saved, ms) },
		"in the journal twice":                    func(r *run) { q := r.send(box, sec); r.receipt(q, r.write(q), record.Saved, ms); r.write(q) },
		"events differ":                           func(r *run) { q := r.send(box, sec); q.payloads = q.payloads[:1]; r.write(q) },
		"differ from those that were sent":        func(r *run) { q := r.send(box, sec); q.payloads[1][20]++; r.write(q) },
		"not at the position":                     func(r *run) { q := r.send(box, sec); r.receipt(q, r.write(q), record.Saved, ms).Position++ },
		"and epoch that were acknowledged":        func(r *run) { q := r.send(box, sec); r.receipt(q, r.write(q), record.Saved, ms).Epoch++ },
		"a step that nobody sent":                 func(r *run) { r.write(r.draft(box, sec, 1)) },
		"something that nobody sent":              func(r *run) { q := r.draft(box, sec, 1); q.payloads[0] = []byte("?"); r.write(q) },
		"refused for good":                        func(r *run) { q := r.send(box, sec); r.tell(q, record.Refused, "expired", ms); r.write(q) },
		"both refuses":                            func(r *run) { r.write(r.draft(box, sec, 1)).Request.Refusal = &v1.Refusal{Code: "no"} },
		"tractor was told is saved":               func(r *run) { r.sync(sec, r.journals[tractor].entries[0]).Position++ },
		"is saved is not in the journal":          func(r *run) { r.sync(sec, r.journals[tractor].entries[0]).Hash[0]++ },
		"an acknowledged step is not": func(r *run) {
			q := r.draft(box, sec, 0)
			r.add(q.Sent)
			r.receipt(q, r.unwritten(q), record.Saved, ms)
		},
		"saved in set-up":                func(r *run) { r.history(box, 3, 0, 2) },
		"a step is in the journal twice": func(r *run) { r.history(box, 2, 0, 1, 1) },
	},
	checker.TrueResults: {
		"result differs": func(r *run) { q := r.send(box, sec); r.receipt(q, r.write(q), record.Saved, ms).Result++ },
		"another result than the first": func(r *run) {
			q := r.send(box, sec)
			e := r.write(q)
			r.receipt(q, e, record.Saved, ms)
			r.receipt(q, e, record.Saved, sec).Position++
		},
		"state differs":                   func(r *run) { r.save(box, sec, ms); r.journals[box].tally = record.Tally{}; r.save(box, 2*sec, ms) },
		"a refusal is not in the journal": func(r *run) { r.toldExpired(r.expire(&v1.RequestID{Name: "another"})) },
		"not in the journal at the position that it gave": func(r *run) {
			one := r.expire(&v1.RequestID{Name: "lane", Sequence: 1})
			r.toldExpired(one)
			r.toldExpired(one)
		},
		"refusal is not in the journal": func(r *run) {
			r.add(&record.Answer{Step: r.send(box, sec).Step, At: at(2 * sec), Status: record.Refused, Code: "expired", Position: 2})
		},
	},
	checker.Chain: {
		"hash does not follow": func(r *run) { r.tamper = func(p *record.Journal) { p.Entries[0].Hash[31]++ } },
		"do not count up":      func(r *run) { r.append(box, &v1.Entry{}).Position++ },
		"cannot be decoded":    func(r *run) { r.tamper = func(p *record.Journal) { p.Entries[0].Raw = []byte{0xff} } },
	},
	checker.OneWriter: {
		"provisional step was merged": func(r *run) {
			q := r.send(tractor, sec)
			e := r.write(q)
			r.receipt(q, e, record.Provisional, ms)
			listed := r.receipt(q, e, record.Rejected, sec)
			listed.Code, listed.Result = record.Listed, uint32(e.Run)+1
		},
		"fenced epoch":            func(r *run) { r.begin(box); r.append(box, &v1.Entry{}).Epoch = 1 },
		"two runs":                func(r *run) { r.append(box, &v1.Entry{}).Run++ },
		"no entry that begins":    func(r *run) { r.begin(box).Begin = nil },
		"begun twice":             func(r *run) { r.begin(box).Epoch = 1 },
		"no epoch":                func(r *run) { r.journals[box].entries[0].Epoch = 0 },
		"after it had handed":     func(r *run) { r.append(box, &v1.Entry{HandOver: &v1.HandOver{}}); r.save(box, sec, ms) },
		"its subject retired":     func(r *run) { r.append(box, &v1.Entry{Retires: &v1.Retirement{}}); r.save(box, sec, ms) },
		"after it was taken over": func(r *run) { r.add(&record.Ousted{Subject: box, At: at(ms), Epoch: 1}); r.save(box, sec, ms) },
		"merged into the journal": func(r *run) { q := r.provisionalOnly(); r.begin(tractor); r.write(q) },
	},
	checker.Provisional: {
		"neither saved nor reported": func(r *run) { r.provisionalOnly() },
		"nor reported as rejected":   func(r *run) { r.fault("kill", 0, ms, tractor).LosesDisk = true; r.provisionalOnly() },
		"rejected is in the journal": func(r *run) { q := r.provisionalOnly(); r.write(q); r.tell(q, record.Rejected, record.Listed, sec) },
		"as rejected is in the journal": func(r *run) {
			q := r.send(tractor, sec)
			e := r.write(q)
			listed := r.receipt(q, e, record.Rejected, sec)
			listed.Code, listed.Result = record.Listed, uint32(e.Run)
		},
		"cannot be listed": func(r *run) { r.tell(r.provisionalOnly(), record.Rejected, "", sec) },
		"neither kept to nor withdrawn": func(r *run) {
			q := r.provisionalOnly()
			r.begin(tractor)
			r.receipt(q, r.write(q), record.Saved, sec)
		},
	},
	checker.Commitments: {
		"retired while it owed": func(r *run) { r.list(r.commit(), open); r.append(box, &v1.Entry{Retires: &v1.Retirement{}}) },
		"vanished":              func(r *run) { r.commit() },
		"of a rejected step vanished": func(r *run) {
			q := r.provisionalOnly()
			q.Commit = true
			r.tell(q, record.Rejected, record.Listed, sec)
		},
		"without its commitment": func(r *run) { q := r.send(box, sec); r.write(q); q.Commit = true },
		"nobody asked for":       func(r *run) { q := r.send(box, sec); q.Commit = true; r.write(q); r.list(q, open); q.Commit = false },
		"journal never opened":   func(r *run) { r.list(r.draft(box, sec, 1), cancelled) },
		"was never opened":       func(r *run) { r.release(r.draft(box, sec, 1)) },
		"none of the four":       func(r *run) { r.list(r.commit(), 0) },
		"never released is in":   func(r *run) { r.list(r.commit(), inDoubt) },
		"under another key":      func(r *run) { r.list(r.commit(), open, func(c *v1.Commitment) { c.IdempotencyKey = "x" }) },
		"two states": func(r *run) {
			r.list(r.commit(), open, func(c *v1.Commitment) { c.Settlement = &v1.Settlement{State: cancelled} })
		},
		"another state": func(r *run) { q := r.commit(); r.cancel(q); r.list(q, open) },
		"given up": func(r *run) {
			q := r.released()
			r.doubt(q)
			r.settle(q, cancelled, v1.Basis_UNSTARTED)
			r.list(q, cancelled)
		},
		"was given up": func(r *run) {
			q := r.released()
			r.doubt(q)
			r.settle(q, cancelled, v1.Basis_LOOKUP)
			r.list(q, cancelled)
		},
		"though nobody asked": func(r *run) {
			q := r.releasedUnderChosenKey()
			r.settle(q, cancelled, v1.Basis_UNSTARTED)
			r.list(q, cancelled)
		},
		"in place of a chosen": func(r *run) {
			q := r.releasedUnderChosenKey()
			r.renew(q, "fresh")
			q.ownKey = "site1/k/chosen"
			r.list(q, open)
		},
		"was not in use": func(r *run) { q := r.commit(); r.renew(q, "fresh"); q.ownKey = ""; r.list(q, open) },
		"not fresh": func(r *run) {
			q := r.released()
			first := q.key()
			r.renew(q, "second")
			r.release(q)
			r.renew(q, first)
			q.ownKey = "second"
			r.list(q, open)
		},
		"asked to be cancelled": func(r *run) {
			q := r.released()
			r.change(q, &v1.CommitmentChange{Change: &v1.CommitmentChange_CancelRequested{CancelRequested: true}})
			r.handBack(q)
			r.release(q)
			r.list(q, open)
		},
		"action never ran": func(r *run) { q := r.released(); r.settle(q, fulfilled, v1.Basis_REPORT); r.list(q, fulfilled) },
		"action was started": func(r *run) {
			q := r.released()
			r.act(q)
			r.settle(q, cancelled, v1.Basis_LOOKUP)
			r.list(q, cancelled)
		},
		"settled a second time": func(r *run) {
			q := r.commit()
			r.cancel(q)
			r.settle(q, fulfilled, v1.Basis_REPORT)
			r.list(q, cancelled)
		},
		"never settled it": func(r *run) { q := r.released(); r.act(q); r.list(q, fulfilled) },
		"is not waiting":   func(r *run) { q := r.released(); r.doubt(q); r.release(q); r.list(q, inDoubt) },
		"listed as open":   func(r *run) { q := r.released(); r.doubt(q); r.list(q, open) },
		"is handed back":   func(r *run) { q := r.commit(); r.handBack(q); r.list(q, open) },
		"is put in doubt":  func(r *run) { q := r.commit(); r.doubt(q); r.list(q, open) },
	},
	checker.AtMostOnce: {
		"twice under one key":        func(r *run) { q := r.released(); r.act(q); r.doubt(q); r.act(q); r.list(q, inDoubt) },
		"without a saved commitment": func(r *run) { r.act(r.draft(box, sec, 1)) },
		"without a saved release":    func(r *run) { q := r.commit(); r.act(q); r.list(q, open) },
		"after it was handed back":   func(r *run) { q := r.released(); r.act(q); r.handBack(q); r.list(q, open) },
		"ran under the old one":      func(r *run) { q := r.released(); r.act(q); r.doubt(q); r.renew(q, "fresh"); r.list(q, open) },
		"or after it":                func(r *run) { q := r.released(); r.doubt(q); r.renew(q, "fresh"); r.act(q); r.list(q, open) },
		"before its release": func(r *run) {
			q := r.released()
			r.act(q)
			r.glance(3*sec, 2)
			r.list(q, open)
		},
		"another epoch": func(r *run) { q := r.released(); r.begin(box); r.act(q); r.list(q, inDoubt) },
		"another key":   func(r *run) { q := r.released(); r.act(q).Key += "x"; r.list(q, open) },
	},
	checker.Messages: {
		"never applied":     func(r *run) { r.message("a") },
		"was never applied": func(r *run) { r.message("a"); r.hear(r.message("b"), "b") },
		"twice":             func(r *run) { e := r.message("a"); r.hear(e, "a"); r.hear(e, "a") },
		"out of":            func(r *run) { e := r.message("a", "b"); r.hear(e, "b"); r.hear(e, "a") },
		"nobody sent":       func(r *run) { r.hear(&v1.Entry{Position: 1}, "a") },
		"that nobody sent":  func(r *run) { e := r.message("a"); r.hear(e, "a"); r.hear(e, "b") },
		"other messages": func(r *run) {
			r.expecting("load:\n  - {to: subjects, rate: 0.00001, tell: 100%}")
			r.save(box, sec, ms)
		},
	},
	checker.Questions: badQuestions,
	checker.Timers: {
		"never fired": func(r *run) { r.setTimer("a", 5*sec) },
		"not set":     func(r *run) { r.setTimer("a", 5*sec); r.fire("a", 5*sec); r.fire("a", 6*sec) },
		"was not set": func(r *run) { r.setTimer("a", 5*sec); r.setTimer("b", 5*sec); r.fire("a", 5*sec); r.fire("b", 5*sec) },
		"fired that":  func(r *run) { r.setTimer("a", 5*sec); r.cancelTimer(); r.fire("a", 5*sec) },
		"early":       func(r *run) { r.setTimer("a", 5*sec); r.fire("a", 2*sec) },
		"another timer": func(r *run) {
			r.expecting("load:\n  - {to: subjects, rate: 0.00001, timer: 100%}")
			r.save(box, sec, ms)
		},
	},
	checker.Readers: {
		"saw a gap":          func(r *run) { r.saveThree(); r.read(5*sec, 1, 2); r.read(6*sec, 4) },
		"reader saw a gap":   func(r *run) { r.saveThree(); r.read(5*sec, 2, 3).Replay = true },
		"out of order":       func(r *run) { r.saveThree(); r.read(5*sec, 2, 3); r.read(6*sec, 3, 4) },
		"older prefix":       func(r *run) { r.saveThree(); r.read(5*sec, 2, 3); r.read(6 * sec).Head = 2 },
		"other content":      func(r *run) { r.saveThree(); r.read(5*sec, 2, 3).Entries[1].Content++ },
		"saw entries":        func(r *run) { r.read(5*sec, 1).Entries[0].Position = 2 },
		"not in the journal": func(r *run) { r.glance(5*sec, 2) },
		"plain read missed": func(r *run) {
			r.manifest.Skew = 10 * ms
			r.save(box, sec, ms)
			r.glance(sec+12*ms, 1)
		},
		"missed what was saved": func(r *run) { r.begin(box); r.glance(sec, 2); r.glance(2*sec, 1) },
	},
	checker.Answered: {
		"never answered":   func(r *run) { r.tell(r.send(box, sec), record.GaveUp, "", 30*sec) },
		"without a reason": func(r *run) { r.tell(r.send(box, sec), record.Retry, "", ms) },
		"queued request":   func(r *run) { r.tell(r.send(box, sec), record.Queued, "", ms) },
		"a queued request neither": func(r *run) {
			r.queuedAndKilled()
			r.refuse(&v1.RequestID{Name: "another"})
		},
		"request neither ran": func(r *run) {
			r.queuedAndKilled()
			r.queuedAndKilled()
			r.refuse(&v1.RequestID{Name: "lane", Sequence: 1})
		},
		"neither ran nor": func(r *run) {
			r.queuedAndKilled()
			r.receipt(r.send(tractor, sec), r.refuse(&v1.RequestID{Name: "lane", Sequence: 1}), record.Refused, sec).Code = "expired"
		},
		"neither ran nor was refused": func(r *run) {
			q := r.send(box, sec)
			r.tell(q, record.Queued, "", ms)
			r.tell(q, record.Refused, "not_found", sec)
		},
	},
}

// queuedAndKilled is a request whose caller died on board while it was in the inbox.
func (r *run) queuedAndKilled() *request {
	q := r.draft(tractor, sec, 1)
	r.killed = append(r.killed, q.Sent, &record.Answer{Step: q.Step, At: at(sec + ms), Status: record.Queued})
	return q
}

func (r *run) expire(id *v1.RequestID) *v1.Entry {
	return r.append(box, &v1.Entry{Request: &v1.Handled{Id: id, Refusal: &v1.Refusal{Code: "expired"}}})
}

// toldExpired is a request whose caller is told that it is queued, and then that this entry refused it.
func (r *run) toldExpired(e *v1.Entry) {
	q := r.send(box, sec)
	r.tell(q, record.Queued, "", ms)
	r.receipt(q, e, record.Refused, sec)
}

func (r *run) refuse(id *v1.RequestID) *v1.Entry {
	return r.append(tractor, &v1.Entry{Request: &v1.Handled{Id: id, Refusal: &v1.Refusal{Code: "expired"}}})
}

func (r *run) provisionalOnly() *request {
	q := r.send(tractor, sec)
	r.receipt(q, r.unwritten(q), record.Provisional, ms)
	return q
}

func (r *run) released() *request {
	q := r.commit()
	r.release(q)
	return q
}

func (r *run) saveThree() {
	r.save(box, sec, ms)
	r.save(box, 2*sec, ms)
	r.save(box, 3*sec, ms)
}

func (r *run) glance(began time.Duration, head uint64) {
	r.add(&record.Glance{Subject: box, Began: at(began), At: at(began + ms), Head: head})
}

// history claims some set-up steps, and writes those with these numbers.
func (r *run) history(subject, steps uint32, written ...uint32) {
	step := func(seq uint32) *request {
		return makeRequest(record.StepID{Subject: subject, Stream: record.HistoryStream, Seq: seq}, 0, 1)
	}
	h := &record.History{Subject: subject}
	for seq := range steps {
		h.Add(step(seq).Events, false)
	}
	r.add(h)
	for _, seq := range written {
		r.write(step(seq))
	}
}

func TestBadRecords(t *testing.T) {
	for _, verdict := range newRun(t).check().Promises {
		require.NotEmpty(t, badRecords[verdict.Promise], "no bad record for %s", verdict.Promise)
		for summary, build := range badRecords[verdict.Promise] {
			t.Run(string(verdict.Promise)+"/"+summary, func(t *testing.T) {
				r := newRun(t)
				build(r)
				broken := r.check().Broken()
				require.Len(t, broken, 1)
				require.Equal(t, verdict.Promise, broken[0].Promise)
				require.Contains(t, broken[0].Shortest.Summary, summary)
				require.NotEmpty(t, broken[0].Shortest.History)
			})
		}
	}
}

func TestTheShortestHistoryIsGiven(t *testing.T) {
	r := newRun(t)
	long := r.send(crate, sec)
	r.tell(long, record.Queued, "", ms)
	r.receipt(long, r.unwritten(long), record.Saved, sec)
	short := r.send(box, 3*sec)
	r.receipt(short, r.unwritten(short), record.Saved, ms)
	r.fault("kill", 3*sec+2*ms, 5*sec, box, crate)
	r.fault("pause", 15*sec, 16*sec, box, crate)

	verdict := r.check().Broken()[0]
	require.Equal(t, 2, verdict.Breaches)
	require.Equal(t, "site1/sim/subject1", verdict.Shortest.Subject)
	history := verdict.Shortest.History
	require.Len(t, history, 4)
	for i, words := range []string{"a caller sends step-1-0-0", "saved at position 2 in epoch 1", "fault: kill server1", "ends at position 1"} {
		require.Contains(t, history[i].Text, words)
	}
	require.Equal(t, checker.Span(3*sec+ms), *history[1].At)
}
