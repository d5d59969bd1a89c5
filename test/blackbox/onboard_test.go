//go:build long && linux

package blackbox

import (
	"context"
	"crypto/tls"
	"os"
	"path/filepath"
)

// apiToken is every tractor's.
const apiToken = "the-token-of-the-black-box"

// onBoardTLS takes any certificate, since a tractor that loses its disk makes a new one, perhaps on another machine.
var onBoardTLS = &tls.Config{InsecureSkipVerify: true}

func giveAPIToken(dataDir string) {
	must(os.MkdirAll(dataDir, 0o700))
	must(os.WriteFile(filepath.Join(dataDir, "api-token"), []byte(apiToken), 0o600))
}

type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }
