//go:build !before7

package depot

import "github.com/tessel-freight/tessel"

// declare takes the steps to version 7.
func declare(crane tessel.Performer[string]) tessel.Performer[string] {
	crane.Address, crane.KeyHome = "the crane", tessel.EachSite
	return crane
}
