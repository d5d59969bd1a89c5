// Package vault keeps people's keys in Vault's key-value engine, version 2.
package vault

import (
	"context"
	"encoding/base64"
	"errors"

	"github.com/hashicorp/vault/api"

	"github.com/tessel-freight/tessel/personal"
)

// A key is always the first version of its secret, so a stray write does not replace it, nor undo an erasure.
const keyVersion = 1

type store struct{ secrets *api.KVv2 }

// New returns a store in the engine at mount, which should hold nothing else.
func New(client *api.Client, mount string) personal.Store { return store{client.KVv2(mount)} }

// FromEnv is like [New], with a client that VAULT_ADDR, VAULT_TOKEN, VAULT_CACERT and Vault's other variables set up.
func FromEnv(mount string) (personal.Store, error) {
	client, err := api.NewClient(nil)
	if err != nil {
		return nil, err
	}
	return New(client, mount), nil
}

func (s store) Get(ctx context.Context, person string) (key personal.Key, _ error) {
	secret, err := s.secrets.GetVersion(ctx, person, keyVersion)
	switch {
	case errors.Is(err, api.ErrSecretNotFound):
		return key, personal.ErrNoKey
	case err != nil:
		return key, err
	case secret.VersionMetadata == nil || secret.VersionMetadata.Version != keyVersion:
		return key, errors.New("the mount is not a key-value engine of version 2")
	case secret.VersionMetadata.Destroyed:
		return key, personal.ErrErased
	case secret.Data == nil:
		return key, errors.New("the key is deleted but not destroyed: run `vault kv undelete -versions=1`, and then use or erase it")
	}
	encoded, _ := secret.Data["key"].(string)
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(decoded) != len(key) {
		return key, errors.New("the secret of that name is not a person's key")
	}
	return personal.Key(decoded), nil
}

func (s store) Create(ctx context.Context, person string, key personal.Key) error {
	_, err := s.secrets.Put(ctx, person, map[string]any{"key": key[:]}, api.WithCheckAndSet(0))
	return err
}

func (s store) Destroy(ctx context.Context, person string) error {
	return s.secrets.Destroy(ctx, person, []int{keyVersion})
}
