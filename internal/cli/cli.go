// Package cli holds the commands of the tessel binary.
package cli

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

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/verify"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Exit codes. docs/reference/cli.md promises them to scripts.
const (
	exitOK = iota
	exitFailed
	exitUsage
	exitRefused
	exitUnavailable
	exitUnknown
	exitBroken
	exitInterrupted = 130
)

// Main runs a command line and returns its exit code. The first interrupt asks
// the command to end, and a second ends it.
func Main(args []string) int {
	endings := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		endings = append(endings, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), endings...)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, args, os.Stdin, os.Stdout, os.Stderr)
}

// Run is Main on given streams.
func Run(ctx context.Context, args []string, in io.Reader, out, errOut io.Writer) int {
	root := group("tessel", "Run subjects that keep their journals and commitments through any crash",
		demoCommand(), devCommand(), serveCommand(), workCommand(), edgeCommand(), configCommand(), clusterCommand(), credentialCommand(),
		subjectCommand(), commitmentCommand(), parkedCommand(), messageCommand(), journalGroup(), feedCommand(),
		statusCommand(), probeCommand(), hostCommand(), serverCommand(), roomsCommand(), upgradeCommand(), backupCommand(), historyCommand(), lossCommand(), keysCommand(), benchCommand())
	root.PersistentPreRunE = refuseEmptyFlags
	root.Version = versionLine()
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetArgs(append([]string{}, args...)) // Given nil, cobra reads os.Args.
	root.SetIn(in)
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	out, errOut = interruptibly(ctx, out), interruptibly(reading, errOut)
	root.SetOut(out)
	root.SetErr(errOut)

	cmd, err := root.ExecuteContextC(ctx)
	if output, ok := out.(*interruptible); ok && err == nil && output.givenUp.Load() {
		err = failure{errUnread}
	}
	if err == nil {
		return exitOK
	}
	code := exitCode(ctx, err)
	if cmd.Annotations[runsUnattended] != "" {
		stopReading()
	}
	fmt.Fprintln(errOut, "tessel:", explain(err))
	if code == exitUsage {
		fmt.Fprintf(errOut, "Run '%s --help' for usage.\n", cmd.CommandPath())
	}
	return code
}

// runsUnattended annotates a command that must exit when it fails, even if its log is not being read.
const runsUnattended = "runs-unattended"

// clearsSetting annotates a flag whose empty value undoes a setting of the file or the environment.
const clearsSetting = "clears-setting"

// refuseEmptyFlags keeps a script's unset variable from widening a selection, or from choosing another site, backup or folder.
func refuseEmptyFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		list, isList := flag.Value.(pflag.SliceValue)
		empty := flag.Value.String() == "" || isList && len(list.GetSlice()) == 0
		if _, clears := flag.Annotations[clearsSetting]; empty && !clears && !slices.Contains([]string{"reason", "by", "credential"}, flag.Name) {
			err = fmt.Errorf("--%s is empty", flag.Name)
		}
	})
	return err
}

// failure marks an error that came after the command line was accepted.
type failure struct{ error }

func (f failure) Unwrap() error { return f.error }

// action makes a command's RunE. Errors from anywhere else are mistakes of usage.
func action(run func(cmd *cobra.Command, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		if err := run(cmd, args); err != nil {
			return failure{err}
		}
		return nil
	}
}

func exitCode(ctx context.Context, err error) int {
	refused, isRefusal := errors.AsType[*tesselv1.Refusal](err)
	switch {
	case !errors.As(err, new(failure)):
		return exitUsage
	case refusal.Is(err, refusal.Unknown):
		return exitUnknown
	case errors.As(err, new(*verify.Break)):
		return exitBroken
	case ctx.Err() != nil:
		return exitInterrupted
	case refused.Retryable():
		return exitUnavailable
	case isRefusal || errors.Is(err, errRejected):
		return exitRefused
	}
	return exitFailed
}

// explain keeps an error's own line breaks, but not those in a refusal, whose reason anyone may write.
func explain(err error) string {
	if errors.As(err, new(*tesselv1.Refusal)) {
		return render.Text(err.Error())
	}
	lines := strings.Split(strings.ReplaceAll(err.Error(), "\t", "  "), "\n")
	for i, line := range lines {
		lines[i] = render.Text(line)
	}
	return strings.Join(lines, "\n        ")
}

// group makes a command that only holds others, and refuses an unknown one.
func group(name, summary string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: summary, Args: refuseUnknown, SuggestionsMinimumDistance: 2,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}

func refuseUnknown(cmd *cobra.Command, args []string) error {
	err := cobra.NoArgs(cmd, args)
	if err == nil {
		return nil
	}
	if near := cmd.SuggestionsFor(args[0]); len(near) > 0 {
		return fmt.Errorf("%w; did you mean %s?", err, strings.Join(near, " or "))
	}
	return err
}
