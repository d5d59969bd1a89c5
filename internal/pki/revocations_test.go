package pki_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

func TestOnlyANewerListOfTheSameAuthorityIsLearned(t *testing.T) {
	authority, stranger := pkitest.New(t), pkitest.New(t)
	keys, first := authority.Keys(authority.Issue(pki.Identity{Role: pki.Read, Name: "kim"})), authority.List()
	authority.Revoke()
	for range 5 {
		stranger.Revoke()
	}
	for _, list := range [][]byte{authority.List(), first, stranger.List(), []byte("junk"), nil} {
		keys.Learn(list)
		require.Equal(t, authority.List(), keys.Revocations())
	}
}
