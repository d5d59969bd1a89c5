package checker_test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	ms  = time.Millisecond
	sec = time.Second

	start = record.Time(1_800_000_000 * sec)
	// The subjects of a run.
	tractor, box, crate = 0, 1, 2
)

func at(d time.Duration) record.Time { return start.Add(d) }

// run builds a small record by hand, as a cluster that may misbehave would leave it.
type run struct {
	t        *testing.T
	manifest record.Manifest
	items    []record.Item
	// killed goes to a mortal part that is never closed.
	killed   []record.Item
	journals []*journal
	steps    map[uint32]uint32
	// The audit's last words. Tests may change them.
	audited bool
	tamper  func(*record.Journal)
}

type journal struct {
	id         string
	entries    []*v1.Entry
	tally      record.Tally
	epoch, run uint64
}

func newRun(t *testing.T) *run {
	r := &run{t: t, steps: map[uint32]uint32{}, audited: true, tamper: func(*record.Journal) {}}
	r.manifest = record.Manifest{Name: t.Name(), Start: start, Duration: 20 * sec, Subjects: []string{"site1/sim/tractor1", "site1/sim/subject1", "site1/sim/subject2"}}
	for n, id := range r.manifest.Subjects {
		r.journals = append(r.journals, &journal{id: id})
		r.begin(uint32(n))
	}
	return r
}

// expecting gives the run a scenario that fits it, with no load of its own.
func (r *run) expecting(rest string) {
	r.manifest.Scenario = []byte("seed: 1\nduration: 20s\nfleet: {sites: 1, servers: 3, tractors: 1, subjects: 2}\n" + rest)
	_, err := scenario.Parse(r.manifest.Scenario)
	require.NoError(r.t, err)
}

func (r *run) add(items ...record.Item) { r.items = append(r.items, items...) }

func (r *run) append(subject uint32, e *v1.Entry) *v1.Entry {
	j := r.journals[subject]
	e.Position, e.Epoch, e.Run = uint64(len(j.entries)+1), j.epoch, j.run
	j.entries = append(j.entries, e)
	return e
}

func (r *run) begin(subject uint32) *v1.Entry {
	j := r.journals[subject]
	j.epoch, j.run = j.epoch+1, j.run+7
	return r.append(subject, &v1.Entry{Begin: &v1.Begin{Host: &v1.Host{Name: "server1"}}})
}

// request is a step that was sent.
type request struct {
	*record.Sent
	payloads [][]byte
	// chosen is the key that the application chose, and ownKey what the outside system is given, if not the first key of the runtime's.
	chosen, ownKey string
}

func makeRequest(id record.StepID, meant time.Duration, events int) *request {
	q := &request{Sent: &record.Sent{Step: id, Meant: at(meant), At: at(meant), Onboard: id.Subject == tractor}}
	for i := range events {
		q.payloads = append(q.payloads, record.AppendPayload(nil, id, i, 40))
		q.Events.Add(q.payloads[i])
	}
	return q
}

func (r *run) draft(subject uint32, meant time.Duration, events int) *request {
	r.steps[subject]++
	return makeRequest(record.StepID{Subject: subject, Seq: r.steps[subject] - 1}, meant, events)
}

// send records a step of two events.
func (r *run) send(subject uint32, meant time.Duration) *request {
	q := r.draft(subject, meant, 2)
	r.add(q.Sent)
	return q
}

func (q *request) commitment() string { return "c-" + q.Step.String() }
func (q *request) key() string        { return cmp.Or(q.ownKey, "site1/c/"+q.commitment()) }

func (q *request) promise() *v1.Promise {
	return &v1.Promise{Key: q.chosen, Data: record.Order{Step: q.Step}.Marshal()}
}

// write puts a step in its subject's journal.
func (r *run) write(q *request) *v1.Entry {
	j, e := r.journals[q.Step.Subject], &v1.Entry{}
	for _, payload := range q.payloads {
		e.Events = append(e.Events, &v1.Event{Data: payload})
		j.tally.Add(payload)
	}
	if q.Commit {
		e.Commitments = []*v1.CommitmentChange{{Id: q.commitment(), Change: &v1.CommitmentChange_Open{Open: q.promise()}}}
	}
	e.Request = &v1.Handled{Data: j.tally.Reply()}
	return r.append(q.Step.Subject, e)
}

// unwritten is the entry that a step would have had.
func (r *run) unwritten(q *request) *v1.Entry {
	j := r.journals[q.Step.Subject]
	before := *j
	e := r.write(q)
	*j = before
	return e
}

func (r *run) receipt(q *request, e *v1.Entry, status record.Status, after time.Duration) *record.Answer {
	a := record.AnswerOf(q.Step, q.Meant.Add(after), e.Receipt())
	a.Status = status
	r.add(&a)
	return &a
}

func (r *run) tell(q *request, status record.Status, code string, after time.Duration) {
	r.add(&record.Answer{Step: q.Step, At: q.Meant.Add(after), Status: status, Code: code})
}

// save is a step that goes well.
func (r *run) save(subject uint32, meant, wait time.Duration) {
	q := r.send(subject, meant)
	r.receipt(q, r.write(q), record.Saved, wait)
}

// commit saves a step that opens a commitment.
func (r *run) commit() *request {
	q := r.send(box, sec)
	q.Commit = true
	r.receipt(q, r.write(q), record.Saved, ms)
	return q
}

func (r *run) change(q *request, change *v1.CommitmentChange) {
	change.Id = q.commitment()
	r.append(q.Step.Subject, &v1.Entry{Commitments: []*v1.CommitmentChange{change}})
}

func (r *run) release(q *request) {
	r.change(q, &v1.CommitmentChange{Change: &v1.CommitmentChange_Release{Release: true}})
}

func (r *run) handBack(q *request) {
	r.change(q, &v1.CommitmentChange{Change: &v1.CommitmentChange_HandBack{HandBack: true}})
}

func (r *run) doubt(q *request) {
	r.change(q, &v1.CommitmentChange{Change: &v1.CommitmentChange_Doubt{Doubt: "its run ended"}})
}

func (r *run) settle(q *request, state v1.CommitmentState, basis v1.Basis) {
	r.change(q, &v1.CommitmentChange{Change: &v1.CommitmentChange_Settle{Settle: &v1.Settlement{State: state, Basis: basis}}})
}

func (r *run) act(q *request) *record.Action {
	a := &record.Action{At: at(2 * sec), Step: q.Step, Key: q.key(), Commitment: q.commitment(), Epoch: r.journals[q.Step.Subject].epoch}
	r.add(a)
	return a
}

func (r *run) list(q *request, state v1.CommitmentState, edits ...func(*v1.Commitment)) {
	c := &v1.Commitment{Id: q.commitment(), State: state, IdempotencyKey: q.key(), Promise: q.promise(), OpenedAt: 1}
	for _, edit := range edits {
		edit(c)
	}
	raw, err := c.MarshalVT()
	require.NoError(r.t, err)
	r.add(&record.Commitment{Subject: q.Step.Subject, Raw: raw})
}

func (r *run) fault(verb string, from, until time.Duration, subjects ...uint32) *record.Fault {
	f := &record.Fault{Hit: uint32(len(r.items)), At: at(from), Verb: verb, Targets: []string{"server1"}, Subjects: subjects}
	if len(subjects) == 1 && subjects[0] == tractor {
		f.Offline = subjects
	}
	r.add(f, &record.Lifted{Hit: f.Hit, At: at(until)})
	return f
}

func (r *run) links(subject uint32) (links []record.Link) {
	hash := sha256.Sum256([]byte(r.journals[subject].id))
	for _, e := range r.journals[subject].entries {
		raw, err := e.MarshalVT()
		require.NoError(r.t, err)
		next := sha256.Sum256(append(hash[:], raw...))
		links, hash = append(links, record.Link{Raw: raw, Hash: next[:]}), next
	}
	return links
}

// read gives reader 0 some positions of the box's journal.
func (r *run) read(when time.Duration, positions ...uint64) *record.Read {
	read, links := &record.Read{Subject: box, At: at(when)}, r.links(box)
	for _, p := range positions {
		read.Entries = append(read.Entries, record.SeenOf(r.journals[box].entries[p-1], links[p-1].Hash))
	}
	r.add(read)
	return read
}

func (r *run) sync(when time.Duration, e *v1.Entry) *record.Synced {
	s := &record.Synced{Subject: tractor, At: at(when), Position: e.Position, Hash: r.links(tractor)[e.Position-1].Hash}
	r.add(s)
	return s
}

// record spreads the items over parts, so that their order cannot matter. Reads stay together.
func (r *run) record() *record.Record {
	rec := record.Memory()
	require.NoError(r.t, rec.SaveManifest(r.manifest))
	create := func(name string, role record.Role) *record.Writer {
		w, err := rec.Create(name, role)
		require.NoError(r.t, err)
		return w
	}
	parts := []*record.Writer{create("a", record.Live), create("b", record.Live), create("c", record.Mortal)}
	for i, item := range r.items {
		if _, isRead := item.(*record.Read); isRead {
			i = 0
		}
		parts[i%3].Write(item)
	}
	if r.audited {
		parts[0].Write(&record.Audited{At: at(time.Hour)})
	}
	killed := create("killed", record.Mortal)
	for _, item := range r.killed {
		killed.Write(item)
	}
	for n := range r.journals {
		page := &record.Journal{Subject: uint32(n), Began: at(time.Minute), Entries: r.links(uint32(n)), Complete: true}
		r.tamper(page)
		w := create(fmt.Sprint("audit", n), record.Journals)
		w.Write(page)
		parts = append(parts, w)
	}
	for _, w := range parts {
		require.NoError(r.t, w.Close())
	}
	return rec
}

func (r *run) check() *checker.Result {
	result, err := checker.Check(r.record())
	require.NoError(r.t, err)
	return result
}
