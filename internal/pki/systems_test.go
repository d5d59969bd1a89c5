package pki

import (
	"crypto/x509"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReportersCredentialNamesItsSystems(t *testing.T) {
	for _, bad := range []Systems{"", "a b", "yard/log", SystemsOf("cranes", ""), SystemsOf("cranes", "*")} {
		require.Error(t, Identity{Role: Report, Name: "agv", Systems: bad}.Check(), bad)
	}
	require.Error(t, Identity{Role: Send, Name: "agv", Systems: "cranes"}.Check())

	issued := Identity{Role: Report, Name: "agv", Systems: SystemsOf("cranes", "yard/log/gate")}
	id, err := identityOf(&x509.Certificate{URIs: []*url.URL{issued.uri()}})
	require.NoError(t, err)
	require.True(t, id.Systems.Has("cranes", "dock/job/1", "lift"))
	require.True(t, id.Systems.Has("", "yard/log/1", "gate"))
	require.False(t, id.Systems.Has("", "dock/log/1", "gate"))
	require.False(t, id.Systems.Has("", "yard/log/1", "cranes"))
	require.False(t, id.Systems.Has("scales", "yard/job/1", "gate"))

	id, err = identityOf(&x509.Certificate{URIs: []*url.URL{{Scheme: uriScheme, Opaque: uriFormat, RawQuery: "role=report&name=agv"}}})
	require.NoError(t, err)
	require.Equal(t, AnySystem, id.Systems, "version 6 issued it")
}
