package kind_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestAHandlerCannotSayThatItsSubjectHasRetired(t *testing.T) {
	require.EqualValues(t, refusal.HandlerFailed, kind.FinalRefusal(refusal.New(refusal.Retired, "sold")).Code)
	require.EqualValues(t, refusal.NotFound, kind.FinalRefusal(refusal.New(refusal.NotFound, "no such box")).Code)
}
