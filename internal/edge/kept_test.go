package edge_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/edge"
)

// A disk that has lost its identity is started under another name, so the shard forbids all of its upload.
func TestAnUploadThatIsRefusedWholeIsKeptAndSentAgain(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		ids := tr.recordMany(tesselv1.Status_PROVISIONAL, "e", 3)
		tr.kill()
		require.NoError(t, tr.disk.Remove("/data/identity.json"))
		tr.name, tr.credential = "t2", nil
		tr.start().heal()
		time.Sleep(10 * time.Second)
		require.True(t, tr.Status().Online)
		require.Empty(t, tr.rejectedEvents())
		require.Greater(t, tr.Status().Backlog, uint64(len(ids)), "steps that are neither saved nor listed were dropped")
		require.Contains(t, y.warnings(), "the site refuses the upload, so nothing is saved on t2: ")

		// Without credentials, the site no longer minds whose steps they are.
		tr.kill()
		servers := y.Servers()
		y.Kill(servers...)
		y.Authority = nil
		y.Start(servers...)
		y.client = y.Client()
		tr.start().await("the spool is synced", func() bool { return tr.Status().BacklogBytes == 0 })
		require.Equal(t, ids, tr.events())
	}, withTLS)
}

// brittle is a kind whose outcome handler fails while broken is set, and otherwise records "heard".
type brittle struct {
	kind.Kind
	broken *atomic.Bool
}

type brittleState struct {
	kind.State
	broken *atomic.Bool
}

func (k brittle) New() kind.State { return brittleState{k.Kind.New(), k.broken} }

func (s brittleState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	if in.Settled == nil {
		return s.State.Decide(in, out)
	}
	if s.broken.Load() {
		panic("broken")
	}
	out.Events = []*tesselv1.Event{{Type: "heard"}}
	return nil
}

func TestAFailedOutcomeHandlerRunsAgainOnATractor(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr, broken := y.park("t1"), new(atomic.Bool)
		cfg := tr.config()
		cfg.Kinds[0].Kind = brittle{cfg.Kinds[0].Kind, broken}
		broken.Store(true)
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		id := tr.awaitHolding().promise(tesselv1.Status_SAVED, "job")
		tr.await("a second failure", func() bool { return tr.commitment(id).GetHandlerFailures() > 1 })
		// A checkpoint sheds the settled commitment, so the next try must bring it along.
		_, err = tr.Send(t.Context(), &tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(1<<20 - 64)})
		require.NoError(t, err)
		broken.Store(false)
		tr.await("the handler has run", func() bool { return tr.commitment(id).GetHandlerFailure() == "" })
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"job", "large", "heard"}, tr.events())
		require.Empty(t, tr.rejectedEvents())
	})
}
