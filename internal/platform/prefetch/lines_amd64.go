package prefetch

import "unsafe"

// lines is only a hint, and never faults.
//
//go:noescape
func lines(start unsafe.Pointer, size uintptr)

// linesAt is lines for an address that need not be in any value.
func linesAt(start, size uintptr)
