package test

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// outage is how long a whole site stays down: longer than any lease or election.
const outage = 2 * time.Second

type fault struct {
	name         string
	strike, mend func(*devcluster.Process) error
	// abrupt faults leave calls that were under way in doubt.
	abrupt bool
}

var faults = []fault{
	{"kill", func(p *devcluster.Process) error { p.Kill(); return nil }, (*devcluster.Process).Start, true},
	{"freeze", (*devcluster.Process).Freeze, (*devcluster.Process).Thaw, true},
	{"restart", func(p *devcluster.Process) error { p.Stop(); return nil }, (*devcluster.Process).Start, false},
}

func needsLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("freezing a process needs Linux")
	}
}

func eachFault(t *testing.T, run func(t *testing.T, tr *traffic, f fault)) {
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			if f.name == "freeze" {
				needsLinux(t)
			}
			run(t, startSite(t).startTraffic(), f)
		})
	}
}

func TestEachServerInTurn(t *testing.T) {
	eachFault(t, func(t *testing.T, tr *traffic, f fault) {
		for _, server := range tr.Servers {
			if f.abrupt {
				tr.holdCalls()
			}
			require.NoError(t, f.strike(server.Process))
			tr.awaitSaves()
			tr.crane.Release()
			require.NoError(t, f.mend(server.Process))
			// The next fault waits for this server: one that restarts needs both others.
			require.NoError(t, tr.AwaitReady(t.Context()))
			tr.awaitReads()
			tr.awaitSaves()
		}
		if doubted := tr.judge(); f.abrupt {
			require.Positive(t, doubted, "no fault caught a call under way")
		}
	})
}

func TestAllServersAtOnce(t *testing.T) {
	eachFault(t, func(t *testing.T, tr *traffic, f fault) {
		if f.abrupt {
			tr.holdCalls()
		}
		var striking sync.WaitGroup
		var struck [devcluster.Size]error
		for i, server := range tr.Servers {
			striking.Go(func() { struck[i] = f.strike(server.Process) })
		}
		striking.Wait()
		require.Zero(t, struck)
		time.Sleep(outage)
		for _, server := range tr.Servers {
			require.NoError(t, f.mend(server.Process))
		}
		tr.awaitSaves()
		tr.crane.Release()
		tr.awaitReads()
		if doubted := tr.judge(); f.name == "kill" {
			require.Positive(t, doubted, "the kill caught no call under way")
		}
	})
}

// A frozen holder wakes with a request in hand that its own state would accept,
// and with reads that its own copy would answer wrongly.
func TestWokenHostIsRefused(t *testing.T) {
	needsLinux(t)
	s := startSite(t)
	const subject = devcluster.Site + "/log/tractor-17"
	s.crane.Hold()
	first := s.append(subject, `{"events":[{"type":"first"}],"commitments":[{"target":"crane"}]}`)
	await(t, "the crane is called", func() bool { return len(s.crane.Records()) == 1 })
	after := func(event string) string {
		return fmt.Sprintf(`{"expected_position":%d,"events":[{"type":%q}]}`, first.Position, event)
	}

	stale := s.holder(subject)
	conn, err := stale.Dial()
	require.NoError(t, err)
	defer conn.Close()
	stream, err := tesselv1.NewSubjectsClient(conn).SendStream(s.context())
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)

	require.NoError(t, stale.Freeze())
	second := s.append(subject, after("second"))
	require.Greater(t, second.Epoch, first.Epoch)
	request := appendRequest(subject, after("stale"))
	request.RequestId = "stale"
	require.NoError(t, stream.Send(&tesselv1.SendBatch{Requests: []*tesselv1.SendRequest{request}, Tags: []uint64{1}}))
	reads := s.queueReads(conn, subject)
	require.NoError(t, stale.Thaw())
	for _, read := range reads {
		var head tesselv1.Description
		require.NoError(t, read.RecvMsg(&head))
		require.GreaterOrEqual(t, head.Position, second.Position, "the woken server read from its stale copy")
	}

	var answer *tesselv1.ReceiptBatch
	for len(answer.GetReceipts()) == 0 {
		answer, err = stream.Recv()
		require.NoError(t, err)
	}
	require.NotEqual(t, tesselv1.Status_SAVED, answer.Receipts[0].Status)
	_, err = s.client.Send(s.context(), request)
	require.True(t, refusal.Is(err, refusal.WrongPosition), "%v", err)

	s.crane.Release()
	s.awaitCommitment(subject, first.Commitments[0], settled)
	s.judgeCommitments(map[string]bool{subject + " " + first.Commitments[0]: true})
	var events []string
	for _, e := range s.journal(subject) {
		for _, event := range e.Entry.Events {
			events = append(events, event.Type)
		}
	}
	require.Equal(t, []string{"first", "second"}, events)
}

// queueReads leaves calls of Describe in a frozen server's socket, to be the first thing that it sees.
func (s *site) queueReads(conn *grpc.ClientConn, subject string) (reads []grpc.ClientStream) {
	for range 16 {
		read, err := conn.NewStream(s.context(), &grpc.StreamDesc{}, tesselv1.Subjects_Describe_FullMethodName)
		require.NoError(s.t, err)
		require.NoError(s.t, read.SendMsg(&tesselv1.DescribeRequest{Subject: subject}))
		reads = append(reads, read)
	}
	time.Sleep(50 * time.Millisecond) // gRPC writes in the background.
	return reads
}

func TestKeyWantedByTwoSubjectsRunsOnce(t *testing.T) {
	s := startSite(t)
	const jobs = 20
	type claimant struct{ subject, commitment string }
	var rivals [jobs][2]claimant
	var failures [jobs][2]error
	var sending sync.WaitGroup
	for job := range jobs {
		if job == jobs/2 {
			s.Servers[0].Kill() // Claims are under way.
		}
		for i := range rivals[job] {
			subject, ctx := fmt.Sprintf("%s/log/tractor-%d-%d", devcluster.Site, job, i), s.context()
			sending.Go(func() {
				receipt, err := s.client.Send(ctx, appendRequest(subject, fmt.Sprintf(`{"commitments":[{"target":"crane","key":"job-%d"}]}`, job)))
				if failures[job][i] = err; err == nil {
					rivals[job][i] = claimant{subject, receipt.Commitments[0]}
				}
			})
		}
		if job != jobs/2-1 {
			sending.Wait()
		}
	}
	require.Zero(t, failures)

	for job, pair := range rivals {
		winner, loser := s.awaitCommitment(pair[0].subject, pair[0].commitment, settled), s.awaitCommitment(pair[1].subject, pair[1].commitment, settled)
		if winner.Settlement.Basis == tesselv1.Basis_UNSTARTED {
			winner, loser = loser, winner
		}
		require.Equal(t, tesselv1.Basis_UNSTARTED, loser.Settlement.Basis, "%v", loser)
		require.Equal(t, tesselv1.CommitmentState_CANCELLED, loser.State)
		require.Contains(t, loser.Settlement.Reason, winner.Subject)

		record := s.crane.Records()[fmt.Sprintf("%s/k/job-%d", devcluster.Site, job)]
		require.LessOrEqual(t, record.Calls, 1)
		// The kill may fall between a release and its call. The crane then closes the key.
		require.True(t, record.Moved || record.Closed && job < jobs/2, "job %d: %+v", job, record)
		require.Equal(t, record.Moved, winner.State == tesselv1.CommitmentState_FULFILLED, "%v", winner)
	}
}
