package edge_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func withTLS(y *yard) { y.Authority = pkitest.New(y.T) }

func (tr *tractor) enrol() []byte {
	if tr.credential == nil {
		tr.credential = tr.Authority.Issue(pki.Identity{Role: pki.Tractor, Name: tr.name, Subject: tr.subject})
	}
	return tr.credential
}

func TestAConfinedTractorLivesThroughBreaksKillsAndMoves(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(seeds/4 + 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inYard(t, seed, func(_ *testing.T, y *yard) {
				c := &chaos{tractor: y.tractor("t1"), Rand: rand.New(rand.NewPCG(seed, 0)), accepted: map[string]bool{}, jobs: map[string]string{}}
				for range 12 {
					c.round()
				}
				c.check()
			}, withTLS)
		})
	}
}

// rawLink has a tractor's credential, and says whatever a test likes.
func (tr *tractor) rawLink(standing *pb.TractorLink) *uplink.Client {
	links := uplink.Start(uplink.Config{
		Servers: tr.config().Servers, Net: tr.Net.Boot("laptop"), Keys: tr.Authority.Keys(tr.enrol()), Log: slog.New(slog.DiscardHandler),
		Standing: standing.CloneVT, Woken: func() {}, Credited: func() {},
	})
	tr.T.Cleanup(links.Close)
	return links
}

func TestATractorSpeaksOnlyForItself(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		own, other := y.tractor("t1"), y.tractor("t2")
		own.dock()
		own.awaitAshore()
		job := own.call("job", &tesselv1.Call{Target: "crane", Data: []byte("job")}).Commitments[0]
		release := own.awaitState(job, fulfilled).Release
		own.kill()
		before, othersBefore := own.describe(), other.describe()
		session := own.rawLink(&pb.TractorLink{Name: "t1", Subject: own.subject}).Await(y.ctx)

		upload := func(to *tesselv1.Description, run uint64, host *tesselv1.Host) *pb.Command {
			entry := &tesselv1.Entry{Position: to.Position + 1, Epoch: to.Epoch, Run: run}
			if host != nil {
				entry.Epoch, entry.Begin = to.Epoch+1, &tesselv1.Begin{Host: host}
			}
			// The name in the command is the sender's own claim.
			u := &pb.Upload{Subject: to.Subject, PreviousHash: to.Hash, Entries: [][]byte{pb.Encode(entry)}, Anchored: true, Tractor: "t2"}
			return &pb.Command{Command: &pb.Command_Upload{Upload: u}}
		}
		post := func(subject string, item *tesselv1.InboxItem) *pb.Command {
			return &pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: subject, Item: item}}}
		}
		tractorHost := func(name string, lease time.Duration) *tesselv1.Host {
			return &tesselv1.Host{Name: name, Class: tesselv1.HostClass_TRACTOR, LeaseMs: uint32(lease.Milliseconds())}
		}
		report := &tesselv1.Report{Commitment: job, Release: release, Outcome: &tesselv1.Report_Unstarted{Unstarted: true}}
		ruling := &tesselv1.Ruling{Commitment: job, Settlement: &tesselv1.Settlement{State: cancelled, By: "ops"}}
		for what, command := range map[string]*pb.Command{
			"write another subject":     upload(othersBefore, othersBefore.Run, nil),
			"write as the server":       upload(before, before.Run, nil),
			"end a run by a rejection":  upload(before, othersBefore.Run, nil),
			"begin as another tractor":  upload(before, 7, tractorHost("t2", time.Minute)),
			"begin as a server":         upload(before, 7, &tesselv1.Host{Name: "t1", Class: tesselv1.HostClass_SERVER}),
			"begin with a month's hold": upload(before, 7, tractorHost("t1", 30*24*time.Hour)),
			"report for the server":     {Command: &pb.Command_Upload{Upload: &pb.Upload{Subject: own.subject, Reports: []*tesselv1.Report{report}}}},
			"post that report":          post(own.subject, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: report}}),
			"rule":                      post(own.subject, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}}),
			"undock itself":             post(own.subject, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: &tesselv1.MoveWish{Epoch: before.Epoch}}}),
			"cancel for another":        post(other.subject, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: job}}}),
			"renew for the server":      {Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: before.Run, Subject: own.subject}}},
			"renew for another":         {Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: othersBefore.Run, Subject: other.subject}}},
			"renew with no subject":     {Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: othersBefore.Run}}},
			"fence the server":          {Command: &pb.Command_Fence{Fence: &pb.Fence{Run: before.Run}}},
			"fence another tractor":     {Command: &pb.Command_Fence{Fence: &pb.Fence{Run: othersBefore.Run, Tractor: "t2"}}},
			"fence a run yet to come":   {Command: &pb.Command_Fence{Fence: &pb.Fence{Run: 7}}},
			"take its subject over":     {Command: &pb.Command_Takeover{Takeover: &pb.Takeover{Subject: own.subject, Epoch: before.Epoch}}},
			"deliver a message":         {Command: &pb.Command_Deliver{Deliver: &pb.OutboxItems{From: other.subject}}},
			"write a bare step":         {Command: &pb.Command_Step{Step: &pb.Step{Subject: own.subject}}},
		} {
			result, err := session.Command(y.ctx, command)
			require.NoError(t, err, what)
			require.True(t, refusal.Is(result.Refusal, refusal.Forbidden), "%s: %v", what, result)
		}
		require.True(t, refusal.Is(session.Send(y.ctx, other.request("x")).Refusal, refusal.Forbidden))
		for _, query := range []*pb.Query{
			{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: other.subject}}},
			{Query: &pb.Query_Commitments{Commitments: new(tesselv1.ListCommitmentsRequest)}},
			{Query: &pb.Query_Held{Held: &pb.ListHeld{Run: before.Run}}},
			{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: own.subject, Tractor: "t2"}}},
		} {
			_, err := session.Query(y.ctx, query)
			require.True(t, refusal.Is(err, refusal.Forbidden), "%v: %v", query, err)
		}

		forged := &tesselv1.Snapshot{Position: before.Position, Hash: before.Hash, Version: 99, Checksum: chain.Checksum(nil)}
		_, err := session.Command(y.ctx, &pb.Command{Command: &pb.Command_Upload{Upload: &pb.Upload{Subject: own.subject, Snapshot: forged}}})
		require.NoError(t, err)
		loaded, err := session.Query(y.ctx, &pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: own.subject}}})
		require.NoError(t, err)
		require.NotEqual(t, forged.Version, loaded.GetImage().GetSnapshot().GetVersion())

		for tr, was := range map[*tractor]*tesselv1.Description{own: before, other: othersBefore} {
			now := tr.describe()
			require.Equal(t, []uint64{was.Run, was.Epoch, was.Position}, []uint64{now.Run, now.Epoch, now.Position})
		}
		require.Equal(t, tesselv1.Status_SAVED, session.Send(y.ctx, own.request("forwarded")).Status)
	}, withTLS)
}

func TestACredentialIsForOneNameAndSubject(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		own, other := y.park("t1"), y.park("t2")
		other.credential = own.enrol()
		_, err := edge.Start(other.config())
		require.ErrorContains(t, err, "is that of the tractor t1")

		own.rawLink(&pb.TractorLink{Name: "t2", Subject: own.subject})
		own.rawLink(&pb.TractorLink{Name: "t1", Subject: other.subject})
		time.Sleep(3 * time.Second)
		require.Empty(t, y.AwaitHealth().Tractors)
	}, withTLS)
}

func TestARevokedTractorIsCutOffAndKeepsItsWork(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		lost, other := y.tractor("t1"), y.tractor("t2")
		y.Authority.Revoke(lost.credential)
		for _, disk := range y.Disks {
			y.Authority.Install(disk, nil)
		}
		time.Sleep(3 * time.Second)
		require.False(t, lost.Status().Online)
		lost.record(tesselv1.Status_PROVISIONAL, "meanwhile")
		other.record(tesselv1.Status_SAVED, "unharmed")
		time.Sleep(10 * time.Second)
		require.Empty(t, lost.events())

		lost.credential = nil
		y.Authority.Install(lost.disk, lost.enrol())
		lost.awaitHolding()
		require.Equal(t, []string{"meanwhile"}, lost.events())
	}, withTLS)
}

func TestDecisionsAreJournaledUnderTheProvedName(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		y.crane.set(func() { y.crane.slow["job"] = true })
		job := tr.promise(tesselv1.Status_SAVED, "job")
		y.await("the job starts", func() bool { return y.crane.started("job") > 0 })
		_, err := y.client.API().CancelCommitment(y.ctx, &tesselv1.CancelCommitmentRequest{Subject: tr.subject, Id: job, By: "mallory"})
		require.NoError(t, err)
		y.await("the wish is saved", func() bool { return tr.commitment(job).GetCancelRequested() })
		tr.kill()
		_, err = y.client.Admin().TakeOverSubject(y.ctx, &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, By: "mallory", Reason: "it burnt", Stopped: true})
		require.NoError(t, err)
		_, err = y.client.API().ResolveCommitment(y.ctx, &tesselv1.ResolveCommitmentRequest{Subject: tr.subject, Id: job, State: fulfilled, Reason: "seen"})
		require.NoError(t, err)
		tr.awaitState(job, fulfilled)
		to := y.Server(1)
		if tr.describe().Holder.GetName() == to {
			to = y.Server(2)
		}
		tr.move(&tesselv1.MoveSubjectRequest{To: to, By: "mallory"})
		y.await("it has moved", func() bool { return tr.describe().Holder.GetName() == to })

		var signed []string
		for _, entry := range tr.journal() {
			signed = append(signed, entry.Begin.GetTakeover(), entry.HandOver.GetReason())
			for _, change := range entry.Commitments {
				signed = append(signed, change.By, change.GetSettle().GetBy())
			}
		}
		signed = slices.DeleteFunc(signed, func(text string) bool { return text == "" })
		require.Equal(t, []string{"ops", "taken over by ops: it burnt", "ops", "moved by ops"}, signed)
	}, withTLS)
}

func TestATractorLearnsOfARevokedServerAndRemembersIt(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, older := y.tractor("t1"), y.Authority.List()
		y.Authority.Revoke(pkitest.Read(t, y.Disks[y.Server(1)], "/credential.pem"))
		y.Authority.Install(y.Disks[y.Server(2)], nil)
		time.Sleep(20 * time.Second)
		y.Kill(y.Server(2), y.Server(3))
		requireOffline := func() {
			time.Sleep(10 * time.Second)
			for range 100 {
				require.False(t, tr.Status().Online)
				time.Sleep(100 * time.Millisecond)
			}
		}
		requireOffline()

		tr.kill()
		cfg := tr.config()
		pkitest.Write(t, tr.disk, cfg.TLS.Revocations, older)
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		requireOffline()
	}, withTLS)
}
