//go:build long

package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/crane"
)

func (s *site) calls() map[string]int {
	calls := map[string]int{}
	for key, record := range s.crane.Records() {
		if record.Calls > 0 {
			calls[key] = record.Calls
		}
	}
	return calls
}

func TestABackupUnderLoadRestoresWholeAndRepeatsNothing(t *testing.T) {
	const owe, busy, backlog = `{"commitments":[{"target":"` + crane.TargetName + `","data":{}}]}`, "yard/log/busy", 300
	s := startSite(t)
	tractor, err := s.AddTractor("t1", 0, s.crane.Targets())
	require.NoError(t, err)
	t.Cleanup(func() { showLogOnFailure(t, tractor.Process) })
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	tractor.SetWiFi(false)
	queued := appendRequest(tractor.Subject, owe)
	queued.QueueSeconds = 3600
	receipt, err := s.client.Send(s.context(), queued)
	require.NoError(t, err)
	require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)

	// The backup finds calls under way, and more commitments on one subject than may be released at once.
	tr := s.startTraffic()
	time.Sleep(2 * time.Second)
	tr.holdCalls()
	for range backlog {
		s.append(busy, owe)
	}
	saved := map[string]*tesselv1.Description{busy: s.describe(busy), tractor.Subject: s.describe(tractor.Subject)}
	for _, w := range tr.subjects {
		saved[w.subject] = s.describe(w.subject)
	}
	path := s.takeBackup(t)

	s.crane.Release()
	tractor.SetWiFi(true)
	time.Sleep(2 * time.Second)
	tr.stopWriting()
	tr.writers.Wait()
	tr.stopReading()
	tr.readers.Wait()
	for subject := range saved {
		await(t, "the earlier site has done all that waited", func() bool {
			now := s.describe(subject)
			return now.InboxCount+now.OwesCount == 0
		})
	}
	s.loseDisks()
	before := s.calls()

	run(t, 0, "backup", "verify", path)
	run(t, 0, s.restoreCommand(path)...)
	s.startServers()
	found := map[string]int{}
	for subject, head := range saved {
		await(t, subject+" has only commitments left that no check can settle", func() bool {
			now := s.describe(subject)
			return now.InboxCount == 0 && !slices.ContainsFunc(now.Owes, func(c *tesselv1.Commitment) bool {
				return !inDoubt(c.State) || !c.Reopened && before[c.IdempotencyKey] > 0
			})
		})
		entries, err := s.reader.VerifiedJournal(t.Context(), subject)
		require.NoError(t, err)
		require.Equal(t, head.Hash, entries[head.Position-1].Hash, subject)
		page, err := paging.Call(t.Context(), patience, s.reader.API.ListCommitments, &tesselv1.ListCommitmentsRequest{Subject: subject, Limit: 10_000})
		require.NoError(t, err)
		for _, c := range page.Commitments {
			if !c.Reopened {
				require.Equal(t, before[c.IdempotencyKey] == 1, c.State == tesselv1.CommitmentState_FULFILLED, "%v", c)
			}
			if c.EchoMs > 0 {
				found[fmt.Sprintf("released %t, reopened %t", c.Release != nil, c.Reopened)]++
			}
		}
	}
	t.Logf("the crane had %d calls; put in doubt: %v", len(before), found)
	require.Len(t, found, 3)

	// New work runs, once the tractor has confirmed that its earlier run has stopped.
	restored := time.Now()
	for subject := range saved {
		var receipt *tesselv1.Receipt
		await(t, subject+" takes a request", func() bool {
			request := appendRequest(subject, owe)
			request.RequestId, request.FirstSentUnixMs = "new", restored.UnixMilli()
			receipt, _ = s.client.Send(s.context(), request)
			return receipt.GetStatus() == tesselv1.Status_SAVED
		})
		c := s.awaitCommitment(subject, receipt.Commitments[0], settled)
		require.Zero(t, c.EchoMs)
		require.NotNil(t, c.Release)
		// On a busy machine a host may be fenced between the release and the call.
		if s.calls()[c.IdempotencyKey] > 0 {
			before[c.IdempotencyKey]++
		}
	}
	require.Equal(t, before, s.calls())
	for key, calls := range before {
		require.Equal(t, 1, calls, key)
	}
}
