package archiver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func TestASurveyTakesNothingFromAnotherHistorys(t *testing.T) {
	lost, kept := []segment.Info{{Through: 9, Hash: segment.Hash{1}}}, []segment.Info{{Through: 5, Hash: segment.Hash{2}}}
	last := (&survey{all: lost, archived: 1}).after(nil)
	next := (&survey{all: kept, archived: 1}).after(last)
	require.Equal(t, kept, next.all)
	require.EqualValues(t, 5, next.archivedThrough(0))
}
