// Package vaulttest runs a real Vault on loopback.
package vaulttest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/vault/api"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

// Mount is where the server has a key-value engine of version 2.
const Mount = "people"

// Server keeps its data in files, so it can be killed and resumed.
type Server struct {
	*devcluster.Process
	// Root may do anything.
	Root      *api.Client
	t         testing.TB
	unsealKey string
}

// Start also points Vault's variables at the server, as root. It skips the test if Vault is not installed, unless TESSEL_NEED_VAULT is set.
func Start(t testing.TB) *Server {
	program, err := exec.LookPath("vault")
	if err != nil && os.Getenv("TESSEL_NEED_VAULT") == "" {
		t.Skip("needs vault on the PATH")
	}
	require.NoError(t, err)
	address, release, err := devcluster.ReservePort(0)
	require.NoError(t, err)
	t.Cleanup(release)
	// A developer's own settings must not lead a test to a Vault that matters.
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "VAULT_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("VAULT_ADDR", "http://"+address)
	t.Setenv("VAULT_MAX_RETRIES", "0")

	dir := t.TempDir()
	settings := filepath.Join(dir, "vault.hcl")
	require.NoError(t, os.WriteFile(settings, fmt.Appendf(nil, `
		disable_mlock = true
		disable_clustering = true
		storage "file" { path = %q }
		listener "tcp" {
			address = %q
			tls_disable = true
		}`, filepath.Join(dir, "data"), address), 0o600))
	s := &Server{t: t, Process: &devcluster.Process{
		Name: "vault", Args: []string{"server", "-config", settings}, LogPath: filepath.Join(dir, "vault.log"),
		Prepare: func(c *exec.Cmd) { c.Path, c.Env = program, []string{"HOME=" + dir} },
	}}
	s.Root, err = api.NewClient(nil)
	require.NoError(t, err)
	t.Cleanup(s.Kill)
	s.listen()
	secrets, err := s.Root.Sys().Init(&api.InitRequest{SecretShares: 1, SecretThreshold: 1})
	require.NoError(t, err)
	s.unsealKey = secrets.Keys[0]
	s.Root.SetToken(secrets.RootToken)
	t.Setenv("VAULT_TOKEN", secrets.RootToken)
	s.unseal()
	require.NoError(t, s.Root.Sys().Mount(Mount, &api.MountInput{Type: "kv-v2"}))
	s.awaitEngine()
	return s
}

// Resume brings back a server that was killed.
func (s *Server) Resume() {
	s.listen()
	s.unseal()
	s.awaitEngine()
}

// Assume puts a token in VAULT_TOKEN that has only the policy in a file.
func (s *Server) Assume(policyPath string) {
	policy, err := os.ReadFile(policyPath)
	require.NoError(s.t, err)
	name := filepath.Base(policyPath)
	require.NoError(s.t, s.Root.Sys().PutPolicy(name, string(policy)))
	token, err := s.Root.Auth().Token().Create(&api.TokenCreateRequest{Policies: []string{name}})
	require.NoError(s.t, err)
	s.t.Setenv("VAULT_TOKEN", token.Auth.ClientToken)
}

func (s *Server) listen() {
	require.NoError(s.t, s.Start())
	s.await(func() error {
		_, err := s.Root.Sys().SealStatus()
		return err
	})
}

func (s *Server) unseal() {
	_, err := s.Root.Sys().Unseal(s.unsealKey)
	require.NoError(s.t, err)
}

// awaitEngine is needed because the engine sets itself up in the background.
func (s *Server) awaitEngine() {
	s.await(func() error {
		_, err := s.Root.Logical().Read(Mount + "/config")
		return err
	})
}

func (s *Server) await(try func() error) {
	require.EventuallyWithT(s.t, func(t *assert.CollectT) { assert.NoError(t, try(), s.Obituary()) }, 2*time.Minute, 20*time.Millisecond)
}
