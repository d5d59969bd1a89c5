package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATractorsSettings(t *testing.T) {
	flags := Flags{"name": "t1", "subject": "yard/log/t1", "uplinks": "a:1, b:2", "data_dir": "spool"}
	settings, err := LoadTractor("", flags)
	require.NoError(t, err)
	require.Equal(t, Tractor{
		Name: "t1", Subject: "yard/log/t1", Uplinks: []string{"a:1", "b:2"}, DataDir: "spool",
		APIListen: DefaultTractorAPI, Lease: 30 * time.Minute, SpoolMiB: 256,
	}, settings)

	_, err = LoadTractor("", Flags{"subject": "t1", "uplinks": "a", "lease": "1s", "spool_mib": "-1", "api_listen": "0.0.0.0"})
	for _, mistake := range []string{"name is not set", "not site/kind/name", "an uplink must be", "data_dir", "lease is 1s", "spool_mib is -1", "api_listen must be"} {
		require.ErrorContains(t, err, mistake)
	}
}
