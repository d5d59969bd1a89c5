package edge

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// openAccess reads the files that guard the API, and makes those that are missing.
func openAccess(data *datadir.Folder, tractor string, log *slog.Logger) (*pki.OnBoard, error) {
	token, err := keepSecret(data, pki.APITokenFile, log, pki.ParseAPIToken, func() ([]byte, error) { return []byte(rand.Text() + "\n"), nil })
	if err != nil {
		return nil, err
	}
	own, err := keepSecret(data, pki.APIKeyFile, log, pki.ParseAPIKey, func() ([]byte, error) { return pki.NewAPIKey(tractor) })
	if err != nil {
		return nil, err
	}
	access := pki.NewOnBoard(token, own)
	if filed, _ := data.Read(pki.APICertificateFile); bytes.Equal(filed, access.Certificate()) {
		return access, nil
	}
	return access, data.Write(pki.APICertificateFile, access.Certificate())
}

// keepSecret replaces a file that is damaged, since a tractor in a lane must start.
func keepSecret[T any](data *datadir.Folder, name string, log *slog.Logger, parse func([]byte) (T, error), create func() ([]byte, error)) (secret T, _ error) {
	file, err := data.Read(name)
	if err == nil {
		if secret, err = parse(file); err == nil {
			return secret, nil
		}
		err = fmt.Errorf("%w: %w", datadir.ErrDamaged, err)
	}
	if errors.Is(err, datadir.ErrDamaged) {
		log.Error("replacing a file that guards the API; callers that have a copy need the new one", "file", data.Path(name), "error", err)
		err = data.SetAside(name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	if file, err = create(); err != nil {
		return secret, err
	}
	// A write to a vfs.File may change its bytes.
	if err := data.WriteSecret(name, bytes.Clone(file)); err != nil {
		return secret, fmt.Errorf("writing %s: %w", data.Path(name), err)
	}
	return parse(file)
}
