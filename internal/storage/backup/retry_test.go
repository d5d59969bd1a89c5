package backup_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestARetryAcrossARestoreDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3).Found()
		caller, err := client.New([]string{"s1:2", "s2:2", "s3:2"}, client.WithDialer(s.Net.Boot("deaf").Dial))
		require.NoError(t, err)
		defer caller.Close()
		// unanswered sends a request that runs, while its caller hears nothing.
		unanswered := func(req *tesselv1.SendRequest, patience time.Duration) <-chan *tesselv1.Receipt {
			s.Net.HealAll()
			time.Sleep(3 * time.Second)
			s.Net.Cut(fault.Anyone, "deaf")
			answer := make(chan *tesselv1.Receipt, 1)
			caller.SendAsync(req, time.Now().Add(patience), func(receipt *tesselv1.Receipt) { answer <- receipt })
			time.Sleep(2 * time.Second)
			require.Len(t, nodetest.Events(t, s.Client(), req.Subject), 1)
			return answer
		}
		kept, lost, named := nodetest.Append("s/log/kept", "e"), nodetest.Append("s/log/lost", "e"), nodetest.Append("s/log/named", "e")
		named.RequestId = "job-1"
		kept = client.Again(kept, <-unanswered(kept, time.Second))
		file := s.Backup()
		lost = client.Again(lost, <-unanswered(lost, time.Second))
		stillTrying := unanswered(named, time.Hour)

		s.Restore(file)
		s.Net.HealAll()
		require.Contains(t, (<-stillTrying).Refusal.GetReason(), "restored")
		_, err = caller.Send(t.Context(), named)
		require.ErrorContains(t, err, "restored from a backup", "the client remembers that this id may have run")
		receipt, err := caller.Send(t.Context(), kept)
		require.NoError(t, err)
		require.EqualValues(t, 1, receipt.Position, "the backup has its first result")
		receipt, _ = caller.Send(t.Context(), lost)
		require.Equal(t, tesselv1.Status_UNKNOWN, receipt.Status)
		require.Contains(t, receipt.Refusal.Reason, "restored from a backup")
		_, err = caller.API().GetOutcome(t.Context(), &tesselv1.GetOutcomeRequest{Subject: lost.Subject, RequestId: lost.RequestId, Sequence: lost.Sequence})
		require.True(t, refusal.Is(err, refusal.Superseded), err)
		require.Empty(t, nodetest.Events(t, caller, lost.Subject))
		require.Empty(t, nodetest.Events(t, caller, named.Subject))

		for _, subject := range []string{kept.Subject, lost.Subject, named.Subject} {
			_, err = caller.Send(t.Context(), nodetest.Append(subject, "new"))
			require.NoError(t, err, "new requests of the same client run")
		}
	})
}

func TestARetryUnderACallersOwnIDDoesNotRunAgainIfItsAgeIsKnown(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found()
		dated := func(subject string) []*tesselv1.SendRequest {
			now, ulid := time.Now().UnixMilli(), []byte("0000000000ZZZZZZZZZZZZZZZZ")
			for i := range 10 {
				ulid[i] = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"[now>>(45-5*i)&31]
			}
			requests := []*tesselv1.SendRequest{nodetest.Append(subject, "e"), nodetest.Append(subject, "e"), nodetest.Append(subject, "e")}
			requests[0].RequestId = fmt.Sprintf("%08x-%04x-7abc-8def-0123456789ab", now>>16, now&0xffff)
			requests[1].RequestId = string(ulid)
			requests[2].RequestId, requests[2].FirstSentUnixMs = "job-1", now
			return requests
		}
		sendAll := func(requests []*tesselv1.SendRequest) {
			for i, request := range requests {
				receipt, err := y.client.Send(t.Context(), request)
				require.NoError(t, err)
				require.EqualValues(t, i+1, receipt.Position)
			}
		}
		kept := dated("yard/log/kept")
		sendAll(kept)
		file := y.Backup()
		lost := dated("yard/log/lost")
		sendAll(lost)
		time.Sleep(time.Second)

		y.Restore(file)
		sendAll(kept)
		for _, request := range lost {
			_, err := y.Client().Send(t.Context(), request)
			require.ErrorContains(t, err, "restored from a backup", request.RequestId)
		}
		require.Empty(t, nodetest.Events(t, y.client, "yard/log/lost"))
		sendAll(dated("yard/log/new"))
		// The caller knows better than the id, which was made long before it was used.
		lost[0].FirstSentUnixMs = time.Now().UnixMilli()
		sendAll(lost[:1])
	})
}
