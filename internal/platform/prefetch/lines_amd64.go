package prefetch

import "unsafe"

// lines is only a hint, and never faults.
//
//go:noescape
func lines(start unsafe.Pointer, size uintptr)
