package archiver

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func TestASurveyTakesNothingFromAnotherHistorys(t *testing.T) {
	lost, kept := []segment.Info{{Through: 9, Hash: segment.Hash{1}}}, []segment.Info{{Through: 5, Hash: segment.Hash{2}}}
	last := (&survey{all: lost, archived: 1}).after(nil)
	next := (&survey{all: kept, archived: 1}).after(last)
	require.Equal(t, kept, next.all)
	require.EqualValues(t, 5, next.archivedThrough(0))
}

func TestAServerThatHasGivenUpAShardForgetsItsMissingObjects(t *testing.T) {
	missing, damaged := segment.Info{Through: 5}, segment.Info{Through: 9}
	a := New(Config{Shards: 1, Log: slog.New(slog.DiscardHandler)})
	a.bad[missing], a.bad[damaged] = archive.ErrMissing, archive.ErrDamaged
	require.NoError(t, a.judge(missing, archive.ErrMissing))
	require.NoError(t, a.judge(damaged, archive.ErrDamaged))
	require.False(t, a.isBad(missing), "it may have expired")
	require.True(t, a.isBad(damaged), "no listing would find it")
}
