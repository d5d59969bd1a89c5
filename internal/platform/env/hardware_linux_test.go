package env

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

type sysfs map[string]string

func (files sysfs) hardware(t *testing.T) string {
	sys := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(sys, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(sys, name), []byte(content+"\n"), 0o600))
	}
	return hardwareIn(sys)
}

func adapter(name, address, assigned string) sysfs {
	dir := "class/net/" + name
	return sysfs{dir + "/device/vendor": "", dir + "/address": address, dir + "/addr_assign_type": assigned}
}

func TestOnlyWhatACopiedDiskCannotBringNamesTheHardware(t *testing.T) {
	for name, files := range map[string]sysfs{
		"nothing":                    {},
		"a placeholder":              {serialFiles[0]: placeholderUUID},
		"a blank serial number":      {serialFiles[1]: "0000000000000000\x00"},
		"an emulator's address":      adapter("eth0", "52:54:00:12:34:56", "0"),
		"an address set by software": adapter("eth0", "00:1b:21:3a:4f:10", "3"),
		"a USB adapter":              adapter("usb0", "00:1b:21:3a:4f:10", "0"),
		"a virtual adapter":          {"class/net/br0/address": "00:1b:21:3a:4f:10", "class/net/br0/addr_assign_type": "0"},
	} {
		require.Empty(t, files.hardware(t), name)
	}

	one, other := adapter("eth0", "00:1b:21:3a:4f:10", "0"), adapter("eth0", "00:1b:21:3a:4f:11", "0")
	require.NotEmpty(t, one.hardware(t))
	require.Equal(t, one.hardware(t), adapter("enp1s0", "00:1b:21:3a:4f:10", "0").hardware(t))
	one[serialFiles[0]], other[serialFiles[0]] = "a shared serial number", "a shared serial number"
	require.NotEqual(t, one.hardware(t), other.hardware(t))
	require.NotEmpty(t, sysfs{serialFiles[1]: "10000000a3e4c21b\x00"}.hardware(t))
}
