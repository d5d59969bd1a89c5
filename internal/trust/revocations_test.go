package trust_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/trust"
	"github.com/tessel-freight/tessel/internal/trust/trusttest"
)

func TestOnlyANewerListOfTheSameAuthorityIsLearned(t *testing.T) {
	authority, stranger := trusttest.New(t), trusttest.New(t)
	keys, first := authority.Keys(authority.Issue(trust.Identity{Role: trust.Read, Name: "kim"})), authority.List()
	authority.Revoke()
	for range 5 {
		stranger.Revoke()
	}
	for _, list := range [][]byte{authority.List(), first, stranger.List(), []byte("junk"), nil} {
		keys.Learn(list)
		require.Equal(t, authority.List(), keys.Revocations())
	}
}
