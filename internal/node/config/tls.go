package config

import (
	"errors"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// TLSFiles names a server's or worker's credential and revocations.
func (p Process) TLSFiles() pki.Files {
	return pki.Files{Credential: p.Credential, Revocations: p.Revocations}
}

// TLSFiles names a tractor's credential and revocations.
func (t Tractor) TLSFiles() pki.Files {
	return pki.Files{Credential: t.Credential, Revocations: t.Revocations}
}

func tlsSettings(credential, revocations *string) []Setting {
	return []Setting{
		text("credential", "this process's credential, which turns TLS on", credential),
		text("revocations", "the cluster's list of revoked credentials", revocations),
	}
}

// checkTLS reads the files, so that a check of the settings finds what a start would.
func checkTLS(files pki.Files, self pki.Identity) error {
	switch {
	case files.Credential == "" && files.Revocations != "":
		return errors.New("revocations is set, and credential is not")
	case files.Credential == "":
		return nil
	case files.Revocations == "" && self.Role == pki.Server:
		return errors.New("a server with a credential needs revocations too")
	}
	keys, err := pki.LoadAs(env.Real(), files, self)
	// A tractor records on whatever has become of its credential.
	if err != nil || self.Role == pki.Tractor {
		return err
	}
	return keys.Check()
}
