// Command tessel-sim runs a scenario of load and faults on a cluster of real
// processes, and checks that every promise held. See docs/internals/simulator.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/internal/sim/process"
	"github.com/tessel-freight/tessel/internal/sim/report"
)

func main() {
	signal.Ignore(syscall.SIGPIPE) // Or a closed output, as after `| head`, would skip the cleaning up.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	code := execute(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(code)
}

// verdictCode is the exit code of a run that was judged and did not pass.
type verdictCode int

func (c verdictCode) Error() string { return fmt.Sprintf("exit code %d", int(c)) }

func execute(ctx context.Context, args []string, out, errOut io.Writer) int {
	root := &cobra.Command{
		Use: "tessel-sim", Short: "Run a yard through a bad day, and check that every promise held",
		SilenceErrors: true, SilenceUsage: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(runCommand(), checkCommand(), serverCommand(), outsideCommand(), setupCommand(), loadCommand(), tractorsCommand(), auditCommand(), &cobra.Command{
		Use: process.ChildCommand, Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return process.Serve(cmd.Context(), args[0], startSteered)
		},
	})
	root.PersistentPreRunE = refuseEmptyFlags
	root.SetArgs(append([]string{}, args...)) // Given nil, cobra reads os.Args.
	root.SetOut(out)
	root.SetErr(errOut)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return report.ExitPassed
	}
	if code, judged := errors.AsType[verdictCode](err); judged {
		return int(code)
	}
	explain(errOut, err)
	return report.ExitNoRun
}

// refuseEmptyFlags keeps a script's unset variable from choosing another folder, or from discarding a run's record.
func refuseEmptyFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			values = list.GetSlice()
		}
		if len(values) == 0 || slices.Contains(values, "") {
			err = fmt.Errorf("--%s is empty", flag.Name)
		}
	})
	return err
}

// explain ends with one line, as a run with a verdict does.
func explain(w io.Writer, err error) {
	summary, details, _ := strings.Cut(err.Error(), "\n")
	if details != "" {
		fmt.Fprintln(w, err)
	}
	fmt.Fprintln(w, "NOT RUN:", strings.TrimSuffix(summary, ":"))
}
