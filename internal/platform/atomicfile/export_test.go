package atomicfile

import (
	"os"
	"testing"
)

// OnFlush replaces each flush of a file or folder, until the test ends.
func OnFlush(t *testing.T, f func(*os.File) error) {
	usual := flush
	flush = f
	t.Cleanup(func() { flush = usual })
}
