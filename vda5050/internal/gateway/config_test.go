package gateway

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBadSettingsAreNamedBeforeAnythingStarts(t *testing.T) {
	const site, broker = "site: yard\nservers: [127.0.0.1:1]\n", "broker: {url: mqtt://127.0.0.1:1}\n"
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "secret"), []byte("x\n"), 0o600))
	for text, words := range map[string]string{
		"":                                "site",
		"site: yard\n" + broker:           "servers",
		site:                              "broker.url",
		site + broker + "listn: x":        "listn",
		site + broker + "listen: ':7420'": "beyond loopback",
		site + broker + "topic_prefixes: [$share/g/uagv/v2]":                 "topic_prefixes",
		site + broker + "subject_prefix: yard/tractor/":                      "subject_prefix",
		site + broker + "password_file: missing":                             "password_file",
		site + "broker: {url: 'mqtt://me:secret@127.0.0.1'}":                 "no user",
		site + "broker: {url: mqtt://broker.invalid, password_file: secret}": "mqtts://",
		site + "broker: {url: mqtts://127.0.0.1:1, ca: secret}":              "no certificate",
	} {
		path := filepath.Join(dir, "gateway.yaml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		config, err := LoadConfig(path)
		if err == nil {
			err = Run(t.Context(), config, slog.New(slog.DiscardHandler))
		}
		assert.ErrorContains(t, err, words, text)
	}
}
