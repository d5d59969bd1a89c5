// Command cmd is the depot as the tests build it from the first release's source. Its handlers have the bug.
package main

import (
	"log"
	"os"

	"github.com/tessel-freight/tessel/test/release/depot"
)

func main() {
	if err := (depot.Build{Buggy: true}).Run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}
