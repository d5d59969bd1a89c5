//go:build !linux

package threads

import "context"

// Follow does nothing here: the process keeps all its threads.
func Follow(context.Context) {}

func wakeLookout() {}
