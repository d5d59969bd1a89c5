// Command tessel-sim-tractors is for `tessel-sim --tractor-program`. It runs simulated tractors
// and links no server, so that their memory is that of an application on board.
package main

import (
	"context"
	"log"
	"os"

	"github.com/tessel-freight/tessel/internal/sim/process"
)

func main() {
	if len(os.Args) != 3 || os.Args[1] != process.ChildCommand {
		log.Fatal("this program is started by tessel-sim; see docs/internals/simulator.md")
	}
	log.Fatal(process.Serve(context.Background(), os.Args[2], nil))
}
