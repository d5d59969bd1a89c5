//go:build before7

package depot

import "github.com/tessel-freight/tessel"

func declare(crane tessel.Performer[string]) tessel.Performer[string] { return crane }
