//go:build long

package vault_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/hashicorp/vault/api"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster/vaulttest"
	"github.com/tessel-freight/tessel/personal"
	"github.com/tessel-freight/tessel/personal/vault"
)

const callerPolicy = "../../deploy/people-caller.hcl"

func open(t testing.TB, mount string) personal.Store {
	store, err := vault.FromEnv(mount)
	require.NoError(t, err)
	return store
}

func encrypt(t testing.TB, store personal.Store, person string) personal.Value {
	e, err := personal.For(t.Context(), store, person)
	if !assert.NoError(t, err) {
		return personal.Value{}
	}
	return e.Encrypt("r", "text")
}

func requireReadable(t testing.TB, store personal.Store, v personal.Value) {
	t.Helper()
	text, err := v.Decrypt(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, "text", text)
}

// racing holds each Create until all callers have found no key.
type racing struct {
	personal.Store
	start *sync.WaitGroup
}

func (r racing) Create(ctx context.Context, person string, key personal.Key) error {
	r.start.Done()
	r.start.Wait()
	return r.Store.Create(ctx, person, key)
}

func TestCallersThatMakeAKeyAtOnceGetTheSame(t *testing.T) {
	server := vaulttest.Start(t)
	root := open(t, vaulttest.Mount)
	server.Assume(callerPolicy)
	for i, store := range []personal.Store{root, open(t, vaulttest.Mount)} {
		var values [32]personal.Value
		var start, callers sync.WaitGroup
		start.Add(len(values))
		for j := range values {
			callers.Go(func() { values[j] = encrypt(t, racing{store, &start}, fmt.Sprint("p", i)) })
		}
		callers.Wait()
		for _, v := range values {
			require.Equal(t, values[0], v)
		}
		requireReadable(t, store, values[0])
	}
}

func TestOnlyADestroyedKeyIsAnErasure(t *testing.T) {
	ctx, server := t.Context(), vaulttest.Start(t)
	store, secrets := open(t, vaulttest.Mount), server.Root.KVv2(vaulttest.Mount)
	value := encrypt(t, store, "p")
	requireFailing := func(store personal.Store, why string) {
		t.Helper()
		_, decrypting := value.Decrypt(ctx, store)
		require.ErrorContains(t, decrypting, why)
		_, encrypting := personal.For(ctx, store, "p")
		for _, err := range []error{decrypting, encrypting, personal.Erase(ctx, store, "p")} {
			require.Error(t, err)
			require.NotErrorIs(t, err, personal.ErrErased)
		}
	}
	require.NoError(t, server.Root.Sys().Seal())
	requireFailing(store, "sealed")
	server.Kill()
	requireFailing(store, server.Root.Address())
	server.Resume()
	requireFailing(open(t, "mistyped"), "no key and no record")
	require.NoError(t, server.Root.Sys().Mount("unversioned", &api.MountInput{Type: "kv"}))
	requireFailing(open(t, "unversioned"), "no key and no record")
	t.Setenv("VAULT_TOKEN", "expired")
	requireFailing(open(t, vaulttest.Mount), "permission denied")
	require.NoError(t, secrets.Delete(ctx, "p"))
	requireFailing(store, "deleted but not destroyed")
	require.NoError(t, secrets.Undelete(ctx, "p", []int{1}))
	server.Assume(callerPolicy)
	require.ErrorContains(t, personal.Erase(ctx, open(t, vaulttest.Mount), "p"), "permission denied")
	_, err := secrets.Put(ctx, "p", map[string]any{"key": make([]byte, 64)})
	require.NoError(t, err)
	requireReadable(t, store, value)

	require.NoError(t, personal.Erase(ctx, store, "p"))
	server.Kill()
	server.Resume()
	require.Error(t, store.Create(ctx, "p", personal.Key{}), "a slow caller brings no key back")
	_, err = value.Decrypt(ctx, store)
	require.ErrorIs(t, err, personal.ErrErased)
	_, err = personal.For(ctx, store, "p")
	require.ErrorIs(t, err, personal.ErrErased)

	require.NoError(t, secrets.DeleteMetadata(ctx, "p"))
	_, err = value.Decrypt(ctx, store)
	require.ErrorIs(t, err, personal.ErrNoKey)
	requireReadable(t, store, encrypt(t, store, "p"))
	_, err = value.Decrypt(ctx, store)
	require.ErrorIs(t, err, personal.ErrWrongKey)
}

func BenchmarkValue(b *testing.B) {
	vaulttest.Start(b)
	store := open(b, vaulttest.Mount)
	e, err := personal.For(b.Context(), store, "p")
	require.NoError(b, err)
	b.Run("Encrypt", func(b *testing.B) {
		for b.Loop() {
			e.Encrypt("r", "text")
		}
	})
	b.Run("Decrypt", func(b *testing.B) {
		value := e.Encrypt("r", "text")
		for b.Loop() {
			requireReadable(b, store, value)
		}
	})
}
