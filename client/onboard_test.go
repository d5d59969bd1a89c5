package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATractorsTokenLeavesTheMachineOnlyOverTLS(t *testing.T) {
	plain, secure := settings{apiToken: "api-token"}, settings{apiToken: "api-token", apiCertificate: "api.crt"}
	for address, local := range map[string]bool{"127.0.0.1:7414": true, "[::1]:7414": true, "localhost:7414": true, "10.0.0.17:7414": false, "localhost.example:7414": false} {
		require.Equal(t, local, plain.bearerFor(address) != nil, address)
		require.NotNil(t, secure.bearerFor(address), address)
	}
}
