//go:build !linux

package process

import "github.com/cockroachdb/pebble/v2/vfs"

func quietIfInMemory(disk vfs.FS, _ string) vfs.FS { return disk }
