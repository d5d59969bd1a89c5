// Command tessel runs Tessel's servers, and talks to them.
package main

import (
	"os"

	"github.com/tessel-freight/tessel/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
