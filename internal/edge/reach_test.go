package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/pki"
)

// The kind "radio" counts its calls, and makes them to any subject.
var (
	radio       = tessel.Define[int]("radio")
	radioCalled = tessel.Event(radio, "called", func(calls *int, _ tessel.None) { *calls++ })
	radioHear   = tessel.Command(radio, "hear", func(d *tessel.Decision, _ int, _ tessel.None) error {
		radioCalled.Record(d, tessel.None{})
		return nil
	})
	radioCall = tessel.Command(radio, "call", func(d *tessel.Decision, _ int, to string) error {
		radioHear.Tell(d, to, tessel.None{})
		return nil
	})
	radioCallSoon = tessel.Command(radio, "call-soon", func(d *tessel.Decision, _ int, to string) error {
		radioCall.Schedule(d, "call", d.Now().Add(time.Second), to)
		return nil
	})
)

func (y *yard) radios() []kind.Hosted {
	bound, err := radio.Bind()
	require.NoError(y.T, err)
	return []kind.Hosted{bound.Hosted()}
}

func withRadios(y *yard) {
	y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = y.radios(), 1 }
}

func (y *yard) radioTractor(sendTo pki.Reach) *tractor {
	tr := y.park("t1")
	tr.subject = "yard/radio/t1"
	tr.reissue(sendTo)
	cfg := tr.config()
	cfg.Kinds = y.radios()
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(y.T, err)
	return tr.awaitHolding()
}

func (tr *tractor) reissue(sendTo pki.Reach) {
	tr.credential = tr.Authority.Issue(pki.Identity{Role: pki.Tractor, Name: tr.name, Subject: tr.subject, SendTo: sendTo})
	tr.Authority.Install(tr.disk, tr.credential)
	time.Sleep(5 * time.Second)
}

func (y *yard) callsHeardBy(subject string) int {
	time.Sleep(5 * time.Second)
	calls, _, err := radio.Load(y.ctx, y.client, subject)
	if !refusal.Is(err, refusal.NotFound) {
		require.NoError(y.T, err)
	}
	return calls
}

func TestATractorSendsOnlyWhereItsCredentialAllows(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor("hear@yard/radio/job-*")
		_, _, err := radioCall.Send(y.ctx, tr, tr.subject, "yard/radio/crane")
		require.ErrorContains(t, err, "--send-to")
		_, receipt, err := radioCall.Send(y.ctx, tr, tr.subject, "yard/radio/job-1")
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_SAVED, receipt.Status)

		// A thief runs other code.
		tr.kill()
		before := tr.describe()
		session := tr.rawLink(&pb.TractorLink{Name: tr.name, Subject: tr.subject}).Await(y.ctx)
		upload := func(messages ...*tesselv1.Message) *pb.Result {
			entry := &tesselv1.Entry{Position: before.Position + 1, Epoch: before.Epoch, Run: before.Run, Messages: messages}
			u := &pb.Upload{Subject: tr.subject, PreviousHash: before.Hash, Entries: [][]byte{pb.Encode(entry)}, Anchored: true}
			result, err := session.Command(y.ctx, &pb.Command{Command: &pb.Command_Upload{Upload: u}})
			require.NoError(t, err)
			return result
		}
		allowed := &tesselv1.Message{To: "yard/radio/job-1", Command: "hear"}
		for _, message := range []*tesselv1.Message{
			{To: "yard/radio/crane", Command: "hear"},
			{To: "quay/radio/job-1", Command: "hear"},
			{To: "yard/radio/job-1", Command: "call", Data: []byte(`"yard/radio/crane"`)},
		} {
			require.True(t, refusal.Is(upload(allowed, message).Refusal, refusal.Forbidden), message)
		}
		require.Equal(t, before.Position, tr.describe().Position)
		require.Zero(t, y.callsHeardBy("yard/radio/crane"))
		require.Equal(t, 1, y.callsHeardBy("yard/radio/job-1"))
	}, withTLS, withRadios)
}

func TestANarrowerCredentialLosesNoRecordedStep(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor(pki.Everywhere)
		tr.goOffline()
		_, receipt, err := radioCall.Send(y.ctx, tr, tr.subject, "yard/radio/crane")
		require.NoError(t, err)
		require.Equal(t, tesselv1.Status_PROVISIONAL, receipt.Status)

		tr.reissue("")
		tr.heal()
		time.Sleep(2 * time.Minute)
		require.Zero(t, y.callsHeardBy("yard/radio/crane"))
		require.Zero(t, tr.describe().RejectedCount)
		require.EqualValues(t, 1, tr.Status().Backlog)

		tr.reissue("yard/radio/*")
		tr.awaitHolding()
		require.Equal(t, 1, y.callsHeardBy("yard/radio/crane"))
	}, withTLS, withRadios)
}

func TestATakeoverListsTheStepsThatACredentialNoLongerAllows(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor(pki.Everywhere)
		tr.goOffline()
		_, _, err := radioCall.Send(y.ctx, tr, tr.subject, "yard/radio/crane")
		require.NoError(t, err)
		tr.reissue("")
		tr.heal()
		time.Sleep(10 * time.Second)

		tr.takeOver()
		tr.awaitAshore()
		require.EqualValues(t, 1, tr.describe().RejectedCount)
		tr.undock()
		tr.awaitHolding()
		require.Zero(t, y.callsHeardBy("yard/radio/crane"))
	}, withTLS, withRadios)
}

func TestAcceptedWorkThatSendsOutOfReachIsParked(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.radioTractor("")
		_, _, err := radioCallSoon.Send(y.ctx, tr, tr.subject, "yard/radio/crane")
		require.NoError(t, err)
		y.await("its timer is parked", func() bool { return tr.describe().ParkedCount == 1 })
		require.Contains(t, tr.describe().Parked[0].Failure.GetReason(), "--send-to")

		tr.reissue("yard/radio/crane")
		y.await("it runs", func() bool { return tr.describe().ParkedCount == 0 })
		require.Equal(t, 1, y.callsHeardBy("yard/radio/crane"))
	}, withTLS, withRadios)
}
