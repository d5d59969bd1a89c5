//go:build long && linux

package checker_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	v1 "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/checker"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// peak is the peak load for long enough to make 20 million events.
const peak = `
seed: 1
duration: 401s
fleet: {sites: 6, servers: 24, tractors: 3000, subjects: 200000}
load:
  - {to: tractors, rate: 30000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 20000, skew: 0.8, commit: 2%}
readers: [{of: tractors, count: 100}, {of: subjects, count: 100}]
expect:
  - {p99: 10ms, p999: 50ms, lag: 100ms, max: 1s}
  - {saved: 100%, in_doubt: 0%}
`

const (
	folderVariable = "TESSEL_CHECK_SCALE_FOLDER"
	shares         = 8
)

// TestTwentyMillionEvents needs 7 GiB in the temporary folder. It checks in a
// process of its own, whose peak memory is then the checker's alone.
func TestTwentyMillionEvents(t *testing.T) {
	if folder := os.Getenv(folderVariable); folder != "" {
		result, err := checker.Check(record.Dir(folder))
		require.NoError(t, err)
		require.Empty(t, result.Broken())
		require.Empty(t, result.Incomplete)
		require.Empty(t, result.Missed())
		require.GreaterOrEqual(t, result.Figures.SavedEvents, int64(20_000_000))
		require.Positive(t, result.Figures.ReaderLag.Count)
		return
	}
	folder := t.TempDir()
	synthesize(t, record.Dir(folder))
	for _, cores := range []int{2, 8} {
		child := exec.Command(os.Args[0], "-test.run=^TestTwentyMillionEvents$")
		child.Env = append(os.Environ(), folderVariable+"="+folder, fmt.Sprint("GOMAXPROCS=", cores))
		began := time.Now()
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		peakKiB := child.ProcessState.SysUsage().(*syscall.Rusage).Maxrss
		t.Logf("%d cores: %v, and at most %d MiB", cores, time.Since(began).Round(100*ms), peakKiB>>10)
		require.Less(t, peakKiB, int64(4<<20))
	}
}

func synthesize(t *testing.T, rec *record.Record) {
	plan, err := scenario.Parse([]byte(peak))
	require.NoError(t, err)
	require.NoError(t, rec.SaveManifest(record.Manifest{Scenario: []byte(peak), Subjects: plan.SubjectIDs(), Start: start, Duration: plan.Duration}))
	var group errgroup.Group
	for share := range uint32(shares) {
		live, err := rec.Create(fmt.Sprint("load", share), record.Live)
		require.NoError(t, err)
		journals, err := rec.Create(fmt.Sprint("audit", share), record.Journals)
		require.NoError(t, err)
		group.Go(func() error {
			c := &perfectCluster{plan: plan, live: live, journals: journals, heads: map[uint32]*head{}}
			c.run(share)
			return errors.Join(live.Close(), journals.Close())
		})
	}
	require.NoError(t, group.Wait())
}

// perfectCluster saves every step at once, and records it as a run would.
type perfectCluster struct {
	plan           *scenario.Plan
	live, journals *record.Writer
	heads          map[uint32]*head
}

type head struct {
	position uint64
	hash     [sha256.Size]byte
	tally    record.Tally
	readers  []uint32
}

func (c *perfectCluster) run(share uint32) {
	for n := share; int(n) < c.plan.Subjects; n += shares {
		c.heads[n] = &head{hash: sha256.Sum256([]byte(c.plan.SubjectID(n)))}
		c.append(n, start, &v1.Entry{Begin: &v1.Begin{Host: &v1.Host{Name: "server1"}}})
	}
	for i, reader := range c.plan.Readers {
		if h := c.heads[reader.Subject]; h != nil {
			h.readers = append(h.readers, uint32(i))
		}
	}
	steps := c.plan.Generate(func(_ *scenario.Stream, subject uint32) bool { return subject%shares == share })
	for step, ok := steps.Next(); ok; step, ok = steps.Next() {
		c.save(step)
	}
	c.live.Write(&record.Audited{})
}

func (c *perfectCluster) append(subject uint32, now record.Time, e *v1.Entry) {
	h := c.heads[subject]
	h.position++
	e.Position, e.Epoch, e.Run = h.position, 1, 0xfeedfacecafe
	raw, _ := e.MarshalVT()
	h.hash = sha256.Sum256(append(h.hash[:], raw...))
	c.journals.Write(&record.Journal{Subject: subject, Began: at(time.Hour), Entries: []record.Link{{Raw: raw, Hash: h.hash[:]}}, Complete: true})
	for _, reader := range h.readers {
		c.live.Write(&record.Read{Reader: reader, Subject: subject, At: now.Add(5 * ms), Entries: []record.Seen{record.SeenOf(e, h.hash[:])}})
	}
}

func (c *perfectCluster) save(step scenario.Step) {
	id, now := record.StepID{Subject: step.Subject, Stream: step.Stream, Seq: step.Seq}, at(step.At)
	q := &request{Sent: &record.Sent{Step: id, Meant: now, At: now, Commit: step.Commit, Onboard: c.plan.IsTractor(step.Subject)}}
	payload, h := record.AppendPayload(nil, id, 0, step.Size(0)), c.heads[step.Subject]
	q.Events.Add(payload)
	h.tally.Add(payload)
	e := &v1.Entry{
		Events:  []*v1.Event{{Type: "noted", Data: payload}},
		Request: &v1.Handled{Id: &v1.RequestID{Name: id.String()}, Digest: 1, Command: "step", Data: h.tally.Reply()},
	}
	if step.Commit {
		e.Commitments = []*v1.CommitmentChange{
			{Id: q.commitment(), Change: &v1.CommitmentChange_Open{Open: q.promise()}},
			{Id: q.commitment(), Change: &v1.CommitmentChange_Release{Release: true}},
		}
	}
	c.append(step.Subject, now, e)
	c.live.Write(q.Sent)
	answer := record.AnswerOf(id, now.Add(2*ms), e.Receipt())
	if q.Onboard {
		answer.Status = record.Provisional
		c.live.Write(&record.Synced{Subject: step.Subject, At: now.Add(4 * ms), Position: e.Position, Hash: h.hash[:]})
	}
	c.live.Write(&answer)
	if step.Commit {
		c.fulfil(q)
	}
}

func (c *perfectCluster) fulfil(q *request) {
	settlement := &v1.Settlement{State: fulfilled, Basis: v1.Basis_REPORT}
	key := c.plan.Sites[c.plan.SiteOf(q.Step.Subject)].Name + "/c/" + q.commitment()
	c.live.Write(&record.Action{At: q.At, Step: q.Step, Key: key, Commitment: q.commitment(), Epoch: 1})
	c.append(q.Step.Subject, q.At, &v1.Entry{Commitments: []*v1.CommitmentChange{{Id: q.commitment(), Change: &v1.CommitmentChange_Settle{Settle: settlement}}}})
	raw, _ := (&v1.Commitment{Id: q.commitment(), State: fulfilled, IdempotencyKey: key, Promise: q.promise(), Settlement: settlement}).MarshalVT()
	c.live.Write(&record.Commitment{Subject: q.Step.Subject, Raw: raw})
}
