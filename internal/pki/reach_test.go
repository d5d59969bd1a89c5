package pki_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
)

func tractorSendingTo(patterns ...string) pki.Identity {
	return pki.Identity{Role: pki.Tractor, Name: "t17", Subject: "yard/log/t17", SendTo: pki.ReachOf(patterns...)}
}

func TestACredentialNamesWhatItMaySendTo(t *testing.T) {
	authority := pkitest.New(t)
	none := authority.Keys(authority.Issue(tractorSendingTo())).Identity()
	require.NoError(t, none.CheckMessage(none.Subject, "any"))
	require.Error(t, none.CheckMessage("yard/log/t18", "any"))

	id := authority.Keys(authority.Issue(tractorSendingTo("yard/job/*", "seen@*/box/K-*", "quay/*/a@b, c/d"))).Identity()
	for to, command := range map[string]string{"yard/job/1/2": "any", "quay/box/K-1": "seen", "quay/gate/a@b, c/d": "any"} {
		require.NoError(t, id.CheckMessage(to, command))
	}
	for to, command := range map[string]string{"quay/job/1": "any", "yard/jobs/1": "any", "quay/box/K-1": "drop", "quay/box/L-1": "seen", "quay/gate/a@b, c/de": "any"} {
		require.Error(t, id.CheckMessage(to, command), to)
	}
	for _, malformed := range []string{"*", "yard/job", "yard/job/", "ya*/job/1", "@yard/job/1", "yard/job/" + strings.Repeat("x", 5000)} {
		require.Error(t, tractorSendingTo(malformed).Check(), malformed)
	}
	require.Error(t, pki.Identity{Role: pki.Send, Name: "kim", SendTo: "yard/job/*"}.Check())
}

func TestTheFirstReleasesCredentialKeepsItsReach(t *testing.T) {
	certificate, err := os.ReadFile("testdata/first-release-tractor.crt")
	require.NoError(t, err)
	summary, err := pki.Summarize(certificate)
	require.NoError(t, err)
	require.NoError(t, summary.CheckMessage("quay/crane/14", "lift"))
}
