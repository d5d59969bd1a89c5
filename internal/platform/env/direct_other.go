//go:build !linux

package env

import "github.com/cockroachdb/pebble/v2/vfs"

// Disk returns the real disk.
func Disk() vfs.FS { return vfs.Default }
