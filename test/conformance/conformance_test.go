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
				"endings": endings, "keys": keys, "terms": terms, "restart": restart, "retiring": retiring, "long actions": longActions, "questions": questions,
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
		{script{Ask: []later{{Name: "yard/probe/oracle"}}}, "handler_failed"},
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

func questions(r rig) {
	const oracle, lost = "yard/probe/oracle", "nowhere/probe/lost"
	r.run(script{Ask: []later{
		{oracle, hour, script{Notes: []string{"a"}}}, {oracle, hour, script{Notes: []string{"b"}, Refuse: "full"}}, {lost, 50, script{Notes: []string{"c"}}},
	}})
	require.Equal(r, oracle+": oracle", r.awaitNote("answered a by "))
	require.Equal(r, oracle+": full", r.awaitNote("answered b by "))
	require.Equal(r, lost+": timed out", r.awaitNote("answered c by "))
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
