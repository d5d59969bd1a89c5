// Command tessel-erase erases people, by destroying their keys in Vault. It is apart from tessel so that no server links Vault's client.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/personal"
	"github.com/tessel-freight/tessel/personal/vault"
)

func main() { os.Exit(run(context.Background(), os.Args[1:], os.Stdout, os.Stderr)) }

func run(ctx context.Context, args []string, stdout, stderr io.Writer) (exit int) {
	flags := pflag.NewFlagSet("tessel-erase", pflag.ContinueOnError)
	mount := flags.String("mount", "people", "the `path` of the key-value engine that has the keys")
	yes := flags.Bool("yes", false, "destroy the keys, which cannot be undone; without it, only say what would be done")
	flags.Usage = func() {
		fmt.Fprint(stderr, "Usage: tessel-erase PERSON... [flags]\n\nVAULT_ADDR and VAULT_TOKEN name the key store.\n\n", flags.FlagUsages())
	}
	fail := func(code int, err error) int {
		fmt.Fprintln(stderr, "tessel-erase:", err)
		return code
	}
	switch err := flags.Parse(args); {
	case errors.Is(err, pflag.ErrHelp):
		return 0
	case err != nil:
		return fail(2, err)
	case *mount == "":
		return fail(2, errors.New("--mount is empty"))
	case flags.NArg() == 0:
		flags.Usage()
		return 2
	}
	store, err := vault.FromEnv(*mount)
	if err != nil {
		return fail(1, err)
	}
	for _, person := range flags.Args() {
		if outcome, err := erase(ctx, store, person, *yes); err != nil {
			exit = fail(1, err)
		} else {
			fmt.Fprintf(stdout, "%s: %s\n", person, outcome)
		}
	}
	return exit
}

func erase(ctx context.Context, store personal.Store, person string, confirmed bool) (outcome string, _ error) {
	if confirmed {
		return "erased", personal.Erase(ctx, store, person)
	}
	erased, err := personal.Erased(ctx, store, person)
	if erased {
		return "erased", nil
	}
	return "has a key, which --yes would destroy", err
}
