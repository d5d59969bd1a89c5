package node_test

import (
	"fmt"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func subjectsListed(t *testing.T, list iter.Seq2[*tesselv1.SubjectSummary, error]) (ids []string) {
	for s, err := range list {
		require.NoError(t, err)
		require.EqualValues(t, 1, s.Epoch, "%s was woken", s.Subject)
		ids = append(ids, s.Subject)
	}
	return ids
}

func TestSubjectsAreListedInOrderAcrossShardsAndNoneIsWoken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3).Found()
		c := site.Client()
		var all []string
		for i := range 300 {
			all = append(all, fmt.Sprintf("yard/log/K-%03d", i))
			_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: all[i], Command: "append", Data: []byte(`{"events":[{"type":"e"}]}`)})
			require.NoError(t, err)
		}
		list := func(req *tesselv1.ListSubjectsRequest) []string {
			return subjectsListed(t, paging.Reader{API: c.API(), Timeout: time.Minute}.Subjects(t.Context(), req))
		}
		var held []string
		for _, server := range site.Servers() {
			held = append(held, list(&tesselv1.ListSubjectsRequest{Host: server, Limit: 20})...)
		}
		require.ElementsMatch(t, all, held)

		servers := site.Servers()
		site.Kill(servers...)
		site.Start(servers...)
		site.AwaitHealth()
		for _, limit := range []uint32{0, 1, 7, 120} {
			require.Equal(t, all, list(&tesselv1.ListSubjectsRequest{Limit: limit}))
		}
		require.Equal(t, all[120:130], list(&tesselv1.ListSubjectsRequest{Kind: "log", NamePrefix: "K-12", Limit: 3}))
		require.Equal(t, all[120:130], list(&tesselv1.ListSubjectsRequest{NameContains: "k-12", Limit: 3}))
		require.Equal(t, all[299:], list(&tesselv1.ListSubjectsRequest{NameContains: "299"}))
		require.Empty(t, list(&tesselv1.ListSubjectsRequest{NameContains: "log"}))

		for _, bad := range []*tesselv1.ListSubjectsRequest{{Kind: "a/b"}, {Host: "a b"}, {NamePrefix: "\x00"}, {PageToken: "AAAA"}} {
			_, err := c.API().ListSubjects(t.Context(), bad)
			require.True(t, refusal.Is(err, refusal.Invalid), "%v gave %v", bad, err)
		}
	})
}
