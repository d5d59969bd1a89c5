//go:build long

package conformance

import (
	"encoding/json"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func questions(r rig) {
	peer, gone := r, r
	peer.subject, peer.sender, gone.subject, gone.sender = "yard/probe/asked", r.client, "yard/probe/gone", r.client
	gone.run(script{Retire: true})
	heard := func(by rig, id string) string { return by.awaitNote("heard " + id + ": ") }

	// It needs more ids than a child is given at first.
	got := r.run(script{Owe: []order{{URL: r.target(nil).url}}, Ask: []later{
		{peer.subject, hour, script{Notes: []string{"a", "b"}}}, {peer.subject, hour, script{Refuse: "busy"}}, {gone.subject, hour, script{}},
		{peer.subject, hour, script{Later: true}}, {peer.subject, 1, script{Later: true}}, {peer.subject, hour, script{}},
	}})
	ids := slices.Concat(got.IDs, got.Asked)
	require.Regexp(r, fulfilled, r.outcome(ids[0]))
	require.Equal(r, peer.subject+" 2 asked", heard(r, ids[1]))
	require.Equal(r, peer.subject+" 0 busy", heard(r, ids[2]))
	require.Equal(r, gone.subject+" 0 retired", heard(r, ids[3]))
	require.Equal(r, peer.subject+" 0 timeout", heard(r, ids[5]))
	heard(r, ids[6])
	d, err := r.client.API().Describe(r.Context(), &tesselv1.DescribeRequest{Subject: peer.subject})
	require.NoError(r, err)
	require.Equal(r, []any{2, ids[4], r.subject}, []any{len(d.Unanswered), d.Unanswered[0].Id, d.Unanswered[0].Subject})
	require.Equal(r, "wrong_state", peer.try(script{Retire: true}).Refusal.GetCode())
	peer.run(script{Answer: "T-17"})
	require.Equal(r, peer.subject+" 0 T-17", heard(r, ids[4]))
	require.Equal(r, r.subject+" T-17 late", peer.awaitNote("returned "+ids[5]+": "))

	withdrawn := r.run(script{Ask: []later{{Name: peer.subject}}, Withdraw: true}).Asked[0]
	require.Equal(r, peer.subject+" pong", r.awaitNote("late "+withdrawn+": "))

	ids = peer.run(script{Ask: []later{{r.subject, hour, script{Later: true}}, {r.subject, hour, script{}}}}).Asked
	heard(peer, ids[1])
	r.run(script{Answer: "none"})
	require.Equal(r, r.subject+" 0 none", heard(peer, ids[0]))
	require.Equal(r, "handler_failed", r.try(script{Later: true}).Refusal.GetCode())
	if r.onBoard {
		questionsOffline(r, peer)
	}
}

// questionsOffline has a tractor answer one question, ask another and time out on that, and then die before it has a link.
func questionsOffline(r, peer rig) {
	ids := peer.run(script{Ask: []later{{r.subject, hour, script{Later: true}}, {r.subject, hour, script{}}}}).Asked
	peer.awaitNote("heard " + ids[1])
	r.setWiFi(false)
	data, _ := json.Marshal(script{Answer: "arrived", Ask: []later{{peer.subject, 1, script{}}}})
	request, got := &tesselv1.SendRequest{Subject: r.subject, Command: "run", Data: data, RequestId: "offline"}, new(reply)
	r.await("a provisional receipt", func() bool {
		receipt, err := r.sender.Send(r.Context(), request)
		return err == nil && json.Unmarshal(receipt.Data, got) == nil
	})
	r.await("the timeout on board", func() bool {
		d, err := r.sender.API().Describe(r.Context(), &tesselv1.DescribeRequest{Subject: r.subject, Provisional: true})
		return err == nil && d.QuestionsCount == 0
	})
	r.host.Kill()
	require.NoError(r, r.host.Start())
	r.setWiFi(true)
	require.Equal(r, r.subject+" 0 arrived", peer.awaitNote("heard "+ids[0]+": "))
	require.Equal(r, r.subject+" asked late", peer.awaitNote("returned "+got.Asked[0]+": "))
	require.Equal(r, peer.subject+" 0 timeout", r.awaitNote("heard "+got.Asked[0]+": "))
}
