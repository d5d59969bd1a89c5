//go:build long

package release

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node/config"
)

func TestVersion4IsKeptFromLongTargets(t *testing.T) {
	const truck = "yard/log/truck"
	var withoutToken atomic.Int32
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Tessel-Token") == "" {
			withoutToken.Add(1)
		}
		w.WriteHeader(http.StatusAccepted)
	}))
	t.Cleanup(target.Close)
	old, targets := buildRelease(t, fourthRelease), map[string]config.Target{"drive": {URL: target.URL, Timeout: 59 * time.Second}}
	s := startSiteWith(t, old.tessel, targets)
	upgrade := func(host string) {
		path := filepath.Join(s.Dir, host+".generated.yaml")
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.Replace(text, []byte("timeout: 59s"), []byte("report_within: 1h"), 1), 0o600))
		s.deploy(stock, host)
	}
	drive := func(subject, id, key string) *tesselv1.SendRequest {
		data := fmt.Appendf(nil, `{"commitments":[{"target":"drive","key":%q}]}`, key)
		return &tesselv1.SendRequest{Subject: subject, RequestId: id, Command: "append", Data: data, QueueSeconds: 600}
	}
	awaitWarning := func(text string) {
		s.await(text, func() bool { return strings.Contains(fmt.Sprint(s.problems()), text) })
	}
	install(t, s.Dir, "truck", old.tessel)
	tractor, err := s.AddTractor("truck", 0, targets)
	require.NoError(t, err)
	s.hosts["truck"] = tractor.Process
	awaitOnBoard := func() {
		s.await("it holds its subject", func() bool {
			d, _ := s.client.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: truck})
			return d.GetHolder().IsTractor() && d.Tractor.GetHolds()
		})
	}
	awaitOnBoard()
	plain := drive("yard/log/plain", "plain", "")
	s.sendVia(s.client, plain)
	s.await("the target is called while it is not long", func() bool { return withoutToken.Load() == 1 })

	t.Log("One server has the setting. It passes no request for the target on, and still answers a retry.")
	upgrade("s1")
	first, err := grpc.NewClient(s.Servers[0].API, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer first.Close()
	send := func(req *tesselv1.SendRequest) (receipt *tesselv1.Receipt) {
		s.await("a final answer", func() bool {
			if receipt, err = tesselv1.NewSubjectsClient(first).Send(t.Context(), req); err != nil {
				refused, _ := apiwire.FromStatus(err)
				receipt = refusal.Receipt(refused)
			}
			return !receipt.Refusal.Retryable()
		})
		return receipt
	}
	subjects := []string{truck}
	for i := range 24 {
		subjects = append(subjects, fmt.Sprint("yard/log/job", i))
	}
	for _, subject := range subjects {
		receipt := send(drive(subject, "early", ""))
		require.True(t, refusal.IsAwaitingFinish(receipt.Refusal), "%s: %v", subject, receipt)
	}
	require.Equal(t, tesselv1.Status_SAVED, send(plain).Status)

	t.Log("After the finish the old tractor is given no such request, and starts none of its own.")
	upgrade("s2")
	upgrade("s3")
	s.await("it can be finished", func() bool { return strings.Contains(s.tessel("", "upgrade", "status"), "ready to finish") })
	s.tessel("", "upgrade", "finish")
	awaitOnBoard()
	s.await("the refusal names the tractor", func() bool {
		receipt := send(drive(truck, "late", ""))
		require.Equal(t, tesselv1.Status_REFUSED, receipt.Status)
		return strings.Contains(receipt.Refusal.Reason, "truck runs version 4")
	})
	cab := s.dialOnBoard(tractor)
	keyed := s.sendVia(cab, drive(truck, "keyed", "box")).Commitments[0]
	awaitWarning("the site does not let an action start")
	unkeyed := s.sendVia(cab, drive(truck, "unkeyed", "")).Commitments[0]
	awaitWarning("the site refuses the upload")

	upgrade("truck")
	for _, id := range []string{keyed, unkeyed} {
		s.await("it is accepted, or in doubt if the stop ended in a kill", func() bool {
			c, _ := s.client.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: truck, Id: id})
			return (commitment.Accepted | commitment.InDoubt).Has(c)
		})
	}
	require.EqualValues(t, 1, withoutToken.Load())
}
