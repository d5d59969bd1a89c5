package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATargetsPasswordCrossesNoNetworkInTheClear(t *testing.T) {
	for _, url := range []string{"http://kim:secret@crane.invalid/", "HTTP://secret@10.0.0.1:80", "http://kim:secret@127.0.0.1.invalid"} {
		for _, target := range []Target{{URL: url}, {URL: "https://crane.invalid", CheckURL: url}} {
			err := target.check("crane")
			require.ErrorContains(t, err, "unencrypted")
			require.NotContains(t, err.Error(), "secret")
			target.InsecurePassword = true
			require.NoError(t, target.check("crane"))
		}
	}
	for _, url := range []string{"https://kim:secret@crane.invalid", "http://kim:secret@localhost", "http://kim:secret@[::1]:9", "http://crane.invalid"} {
		require.NoError(t, Target{URL: url, MovedFrom: "http://kim:secret@crane.invalid"}.check("crane"))
	}
}
