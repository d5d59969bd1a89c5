package archiver_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func (s *site) countCommitments(q *tesselv1.ListCommitmentsRequest) (count int, _ error) {
	for {
		page, err := s.Direct("s1").ListCommitments(s.T.Context(), q)
		if count, q.PageToken = count+len(page.GetCommitments()), page.GetNextPageToken(); q.PageToken == "" {
			return count, err
		}
	}
}

func TestAListingOfArchivedCommitmentsWaitsForFewCalls(t *testing.T) {
	const jobs, call = 600, 20 * time.Millisecond
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 1)
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.Shards, cfg.SegmentBytes = 8, 512<<10
			cfg.Kinds = []kind.Hosted{builtin.Log(map[string]builtin.Target{"crane": {Counts: true}}).Hosted()}
		}
		s.client = s.Found().Client()
		sendAll := func(data func() *tesselv1.Append) {
			var senders sync.WaitGroup
			for i := range jobs {
				request := nodetest.Append(fmt.Sprint("s/log/", i), "")
				request.Data = pb.Encode(data())
				senders.Go(func() {
					_, err := s.client.Send(t.Context(), request)
					assert.NoError(t, err)
				})
			}
			senders.Wait()
			time.Sleep(time.Second)
		}
		// No server keeps the entries of a subject that had retired when its segment left.
		s.archive.Set(fault.ArchiveFaults{Fail: 1})
		sendAll(func() *tesselv1.Append {
			data := make([]byte, 10<<10)
			_, _ = s.random.Read(data)
			return &tesselv1.Append{Events: []*tesselv1.Event{{Type: "e", Data: data}}, Commitments: []*tesselv1.Call{{Target: "crane"}}}
		})
		sendAll(func() *tesselv1.Append { return &tesselv1.Append{Retire: true} })
		s.archive.Set(fault.ArchiveFaults{})
		time.Sleep(time.Minute)
		_, local := s.local("s1")
		require.Zero(t, local)

		s.archive.Set(fault.ArchiveFaults{Delay: call})
		began := time.Now()
		count, err := s.countCommitments(new(tesselv1.ListCommitmentsRequest))
		require.NoError(t, err)
		require.Equal(t, jobs, count)
		require.Greater(t, time.Since(began), call)
		require.Less(t, time.Since(began), jobs/5*call)
	})
}
