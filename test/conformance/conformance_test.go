//go:build long

package conformance

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const hour = 3_600_000

// A needless failover may leave any outcome to a check.
const fulfilled = `^true false (REPORT|LOOKUP) lifted$`

func TestAKindConforms(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"serve", "work", "edge"} {
		t.Run(command, func(t *testing.T) {
			startRig(t, command).each(map[string]func(rig){
				"events": events, "refusals": refusals, "bad input": badInput, "messages": messages, "parking": parking, "timers": timers,
				"endings": endings, "keys": keys, "terms": terms, "restart": restart, "retiring": retiring, "long actions": longActions,
				"questions": questions, "labels": labels, "not started": notStarted, "traces": traces, "stops": stops,
			})
		})
	}
}

func events(r rig) {
	notes := []string{"a", "\"<\n\u2028\x00é😀", strings.Repeat("é", 70_000)}
	before := r.run(script{Notes: notes})
	require.Equal(r, "p/é", before.Name)
	require.Equal(r, r.onBoard, before.OnBoard)
	require.Equal(r, notes, r.notes()[before.Notes:])
	require.Equal(r, before.Notes+3, r.run(script{}).Notes)
}

func refusals(r rig) {
	for _, c := range []struct {
		script
		code string
	}{
		{script{Refuse: "busy"}, "busy"},
		{script{Fail: true}, "handler_failed"},
		{script{Refuse: "overloaded"}, "handler_failed"},
		{script{Tell: []later{{Name: "yard/log/other"}}}, "handler_failed"},
		{script{Timers: []later{{In: 1}}}, "handler_failed"},
	} {
		c.Notes = []string{"dropped"}
		require.Equal(r, c.code, r.try(c.script).Refusal.GetCode())
	}
	require.NotContains(r, r.notes(), "dropped")
}

func badInput(r rig) {
	for _, data := range []string{`{"notes":1}`, `{"ntoes":[]}`, `{`, `{} {}`, "\xff"} {
		require.Equal(r, "invalid", r.send("run", []byte(data)).Refusal.GetCode(), data)
	}
	require.Equal(r, "unknown_command", r.send("constructor", nil).Refusal.GetCode())
	require.Nil(r, r.send("run", nil).Refusal)
}

func messages(r rig) {
	const peer = "yard/probe/peer"
	var out script
	var want []string
	for i := range 5 {
		note := fmt.Sprintf("echo %d from ", i)
		back := later{Name: r.subject, Script: script{Notes: []string{note}}}
		out.Tell, want = append(out.Tell, later{Name: peer, Script: script{Tell: []later{back}}}), append(want, note+peer)
	}
	before := r.run(out)
	r.awaitNote("echo 4")
	require.Equal(r, want, r.notes()[before.Notes:])
}

func parking(r rig) {
	const peer = "yard/probe/failing"
	r.run(script{Tell: []later{{Name: peer, Script: script{Refuse: "unwelcome"}}, {Name: peer, Script: script{Fail: true}}}})
	require.Equal(r, "handler_failed", r.awaitParked(peer).Failure.GetCode())
}

func (r rig) awaitParked(subject string) *tesselv1.Parked {
	var page *tesselv1.ParkedPage
	r.await("a parked message", func() bool {
		page, _ = r.client.API().ListParked(r.Context(), &tesselv1.ListParkedRequest{Subject: subject})
		return len(page.GetParked()) > 0
	})
	require.Len(r, page.Parked, 1)
	return page.Parked[0]
}

func timers(r rig) {
	ring := func(name string, in int) later { return later{name, in, script{Notes: []string{"rang "}}} }
	r.run(script{Timers: []later{ring("cancelled", 1), ring("replaced", 1), ring("replaced", hour), ring("kept", 200)}, CancelTimers: []string{"cancelled"}})
	require.Equal(r, "kept", r.awaitNote("rang "))
}

func endings(r rig) {
	for _, c := range []struct {
		status, calls int
		harmless      bool
		outcome       string
	}{
		{http.StatusOK, 1, false, fulfilled},
		{http.StatusUnprocessableEntity, 1, false, `^false false `},
		{http.StatusTooManyRequests, 2, false, fulfilled},
		{http.StatusBadGateway, 1, false, `^true false LOOKUP lifted$`},
		{http.StatusBadGateway, 2, true, `^true false REPORT lifted$`},
	} {
		statuses := []int{c.status}
		if c.status == http.StatusUnprocessableEntity {
			statuses = slices.Repeat(statuses, 100) // After a failover it comes again, under a fresh key.
		}
		crane := r.target(nil, statuses...)
		require.Regexp(r, c.outcome, r.outcome(r.owe(order{URL: crane.url, Harmless: c.harmless})))
		if c.harmless || len(statuses) > 1 {
			require.GreaterOrEqual(r, len(crane.calls()), c.calls)
		} else {
			require.Len(r, crane.calls(), c.calls)
		}
	}
}

func keys(r rig) {
	crane := r.target(nil)
	ids := r.run(script{Owe: []order{{URL: crane.url, Key: "K"}, {URL: crane.url, Key: "K"}}}).IDs
	outcomes := r.outcome(ids[0]) + r.outcome(ids[1])
	if strings.Contains(outcomes, "true") {
		require.Equal(r, 1, strings.Count(outcomes, "true"))
		require.Equal(r, []string{"yard/k/K"}, crane.calls())
	} else { // A failover came between the release and the call, and a check closed the key.
		require.Contains(r, outcomes, "KEY_CLOSED")
		require.Empty(r, crane.calls())
	}
}

func terms(r rig) {
	crane := r.target(nil)
	at := crane.url
	ids := r.run(script{Owe: []order{
		{URL: at, NotBefore: 200}, {URL: at, AfterPrevious: true}, {URL: at, NotAfter: -hour}, {URL: at, Cancel: true}, {URL: at, NotBefore: hour, Deadline: 1},
	}}).IDs
	require.Regexp(r, fulfilled, r.outcome(ids[1]))
	require.Equal(r, "false true UNSTARTED ", r.outcome(ids[2]))
	require.Equal(r, "false false UNSTARTED ", r.outcome(ids[3]))
	r.awaitNote("overdue " + ids[4])
	require.Len(r, crane.calls(), 2)
	require.Contains(r, crane.calls()[0], ids[0])
}

// restart has the state rebuilt from a snapshot and a tail.
func restart(r rig) {
	for i := range 8 {
		r.run(script{Notes: []string{strings.Repeat("x", 100_000>>i)}})
	}
	before := r.notes()
	if r.host != nil {
		r.host.Kill()
		require.NoError(r, r.host.Start())
	}
	require.Equal(r, len(before), r.run(script{Notes: []string{"after"}}).Notes)
	require.True(r, slices.Equal(append(before, "after"), r.notes()))
}

func retiring(r rig) {
	r.subject, r.sender = "yard/probe/finished", r.client
	r.run(script{Notes: []string{"last"}, Retire: true})
	require.Equal(r, "retired", r.try(script{}).Refusal.GetCode())
	require.Equal(r, []string{"last"}, r.notes())
	ended := r.subject
	r.subject = "yard/probe/late"
	r.await("a late message to be dropped", func() bool { // The shard hears of the kind's rule within a second of its host's start.
		r.run(script{Tell: []later{{Name: ended}}})
		d, _ := r.client.API().Describe(r.Context(), &tesselv1.DescribeRequest{Subject: ended})
		return d.GetDroppedMessages() > 0
	})
}

func longActions(r rig) {
	tokens := make(chan string, 10)
	vehicle := r.target(func(header http.Header) { tokens <- header.Get("Tessel-Token") }, http.StatusAccepted)
	id := r.owe(order{URL: vehicle.url, Long: true})
	r.await("the acceptance", func() bool {
		c, _ := r.client.API().GetCommitment(r.Context(), &tesselv1.GetCommitmentRequest{Subject: r.subject, Id: id})
		return c.GetAcceptance() != nil
	})
	report := &tesselv1.ReportCommitmentRequest{Token: <-tokens, Outcome: tesselv1.ReportCommitmentRequest_DONE, Data: []byte("arrived")}
	r.await("the report to be taken", func() bool {
		_, err := r.client.API().ReportCommitment(r.Context(), report)
		return err == nil
	})
	require.Equal(r, "true false OUTSIDE_REPORT arrived", r.outcome(id))
	require.Len(r, vehicle.calls(), 1)
}

func labels(r rig) {
	awaitLate := func(count int, label string) (page *tesselv1.SubjectPage) {
		r.await("the listing", func() bool {
			page, _ = r.client.API().ListSubjects(r.Context(), &tesselv1.ListSubjectsRequest{Labels: []string{label}, Late: true})
			return page != nil && len(page.Subjects) == count
		})
		return page
	}
	r.run(script{Labels: map[string]string{"vessel": "é😀", "bay": "7"}, Due: new(-hour)})
	require.Equal(r, "handler_failed", r.try(script{Labels: map[string]string{"no name": "x"}}).Refusal.GetCode())
	r.run(script{Labels: map[string]string{"bay": "", "lane": "2"}})
	found := awaitLate(1, "lane=2").Subjects[0]
	require.Equal(r, []any{r.subject, map[string]string{"vessel": "é😀", "lane": "2"}, "as asked"}, []any{found.Subject, found.Labels, found.Due.Reason})
	r.run(script{Due: new(0)})
	awaitLate(0, "vessel=é😀")
}

func notStarted(r rig) {
	id := r.owe(order{URL: r.target(nil, http.StatusBadGateway).url, Unchecked: true})
	r.await("the ruling to be taken", func() bool {
		_, err := r.client.API().ResolveCommitment(r.Context(), &tesselv1.ResolveCommitmentRequest{
			Subject: r.subject, Id: id, State: tesselv1.CommitmentState_CANCELLED, NotStarted: true, By: "kim", Reason: "it never came",
		})
		return err == nil
	})
	require.Equal(r, id, r.awaitNote("never started "))
}
