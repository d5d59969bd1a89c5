package host_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host"
)

// hoarder keeps all that it is given.
type hoarder struct {
	kind.Performer
	ending kind.Ending

	mu          sync.Mutex
	contexts    []context.Context
	commitments []*tesselv1.Commitment
	copies      []*tesselv1.Commitment
}

func (*hoarder) CanCheck() bool { return false }

func (h *hoarder) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if err := kind.CheckLease(ctx); err != nil {
		return kind.Result{Ending: kind.NotSent}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.contexts, h.commitments, h.copies = append(h.contexts, ctx), append(h.commitments, c), append(h.copies, c.CloneVT())
	return kind.Result{Ending: h.ending, Data: []byte(c.Id)}
}

// heedless has no outcome handlers, as far as a host can tell.
type heedless struct{ scripted }

func (heedless) IgnoresOutcome(string) bool { return true }

func TestWhatAPerformerKeepsIsNotUsedForLaterCommitments(t *testing.T) {
	for _, k := range []kind.Kind{scripted{}, heedless{}} {
		t.Run(fmt.Sprintf("%T", k), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				crane := &hoarder{ending: kind.Done}
				a := s.start("a", func(c *host.Config) { c.Kinds[0].Kind, c.Kinds[0].Performers["lift"] = k, crane })
				var receipts []*tesselv1.Receipt
				for n := range 50 {
					receipts = append(receipts, a.save(fmt.Sprint("s/k/", n%3), lift))
					pass(time.Millisecond)
				}
				require.Len(t, crane.commitments, len(receipts))
				for n, c := range crane.commitments {
					require.Equal(t, crane.copies[n].String(), c.String())
					require.Equal(t, []string{c.Id}, receipts[n].Commitments)
					require.Equal(t, c.Id, string(s.commitment(c.Subject, c.Id).Settlement.Data))
					require.Error(t, kind.CheckLease(crane.contexts[n]), "a call that has ended must not pass for the one that has its memory")
				}
				require.Zero(t, a.Stats().Releases)
			})
		})
	}
}

func TestAKindWithNoOutcomeHandlerIsNotAskedToDecide(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		s.crane.ends(kind.Done)
		heard := func(k kind.Kind, id string) (events int) {
			a := s.start(fmt.Sprint("a", len(s.nodes)), func(c *host.Config) { c.Kinds[0].Kind = k })
			owed := a.save(id, lift).Commitments[0]
			pass(time.Second)
			require.Equal(t, tesselv1.CommitmentState_FULFILLED, s.commitment(id, owed).State)
			return len(s.journal(id)[1].Events)
		}
		require.Equal(t, 1, heard(scripted{}, "s/k/told"))
		require.Zero(t, heard(heedless{}, "s/k/untold"))
	})
}
