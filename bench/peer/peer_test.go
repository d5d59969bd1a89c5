package peer

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

func TestMain(m *testing.M) {
	if err := ServeIfAsked(os.Args[1:]); err != nil {
		panic(err)
	}
	m.Run()
}

func postgresBin(t *testing.T) string {
	if bin := os.Getenv("POSTGRES_BIN"); bin != "" {
		return bin
	}
	bin, remove, err := InstallPostgres(t.Context())
	if errors.Is(err, exec.ErrNotFound) && os.Getenv("TESSEL_NEED_POSTGRES") == "" {
		t.Skip("this needs micromamba, or PostgreSQL's bin folder in POSTGRES_BIN")
	}
	require.NoError(t, err)
	t.Cleanup(remove)
	return bin
}

func started(t *testing.T, start func(context.Context, Setup) (loadgen.System, error), setup Setup) loadgen.System {
	system, err := start(t.Context(), setup)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, system.Close()) })
	return system
}

// requireFence writes as an owner whose positions are out of date would.
func requireFence(t *testing.T, system loadgen.System, makeStale func()) {
	save := func(again bool, batch ...event) error {
		return system.(journal).save(t.Context(), 0, batch, again)
	}
	require.NoError(t, save(false, event{position: 1, payload: []byte("one")}, event{position: 2, payload: []byte("two")}))
	makeStale()
	require.ErrorIs(t, save(false, event{position: 1, payload: []byte("stale")}), errFenced)
	require.ErrorIs(t, save(true, event{position: 1, payload: []byte("stale")}), errFenced)
	if _, neverRetries := system.(*postgres); !neverRetries {
		require.NoError(t, save(true, event{position: 1, payload: []byte("one")}, event{position: 2, payload: []byte("two")}))
	}
	require.NoError(t, save(false, event{position: 3, payload: []byte("three")}))

	var read []event
	require.NoError(t, system.Read(t.Context(), 0, func(position uint64, payload []byte) {
		read = append(read, event{position: position, payload: slices.Clone(payload)})
	}))
	require.Equal(t, []event{{position: 1, payload: []byte("one")}, {position: 2, payload: []byte("two")}, {position: 3, payload: []byte("three")}}, read)
}

func TestPostgresRefusesAStaleOwner(t *testing.T) {
	setup := Setup{Subjects: 1, PostgresBin: postgresBin(t)}
	t.Run("by key", func(t *testing.T) { requireFence(t, started(t, StartPostgres, setup), func() {}) })
	t.Run("by head", func(t *testing.T) { requireFence(t, started(t, StartPostgresHeads, setup), func() {}) })
}

func TestTheOutboxStartsNoActionForAStaleOwnerOrAKeyThatIsTaken(t *testing.T) {
	system := started(t, StartOutbox, Setup{Subjects: 2, PostgresBin: postgresBin(t)})
	save := func(subject int, key string) (ran bool, _ error) {
		batch := []event{{subject: subject, position: 1, payload: []byte("p"), call: []byte("c"), key: key}}
		err := system.(journal).save(t.Context(), 0, batch, false)
		return batch[0].result != nil, err
	}
	ran, err := save(0, "k")
	require.NoError(t, err)
	require.True(t, ran)
	for subject, key := range []string{"another", "k"} {
		ran, err = save(subject, key)
		require.ErrorIs(t, err, errFenced)
		require.False(t, ran)
	}
}

func TestEtcdRefusesAStaleOwner(t *testing.T) {
	requireFence(t, started(t, StartEtcd, Setup{Subjects: 1}), func() {})
}

func TestNATSRefusesAStaleOwner(t *testing.T) {
	system := started(t, StartNATS, Setup{Subjects: 1})
	requireFence(t, system, func() { system.(*jetStream).newest[0] = 0 })
}

func TestEveryEventIsSavedOnceThroughAFault(t *testing.T) {
	shape := loadgen.Shape{Rate: 500, Subjects: 20, Size: 200, Duration: 2 * time.Second}
	for name, start := range map[string]func(context.Context, Setup) (loadgen.System, error){"etcd": StartEtcd, "nats": StartNATS} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			system := started(t, start, Setup{Subjects: shape.Subjects, Faults: true})
			figures, err := loadgen.Measure(t.Context(), system, shape, loadgen.Rig{FreezeAt: time.Millisecond})
			require.NoError(t, err)
			require.NoError(t, figures.Err())
			require.True(t, figures.Faulted)
			require.EqualValues(t, 20+1000, figures.Stored)
		})
	}
}
