//go:build !linux

package env

import "github.com/cockroachdb/pebble/v2/vfs"

// Mapped maps nothing here, where flushing a file need not flush its mapping.
type Mapped struct{}

// Map is as on Linux.
func Map(vfs.File, int) Mapped { return Mapped{} }

// Store leaves the write to its caller.
func (Mapped) Store(int, uint64) bool { return false }

// Close does nothing.
func (Mapped) Close() error { return nil }
