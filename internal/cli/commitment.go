package cli

import (
	"context"
	"fmt"
	"os/user"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

func commitmentCommand() *cobra.Command {
	return group("commitment", "List, cancel, resolve and report on what subjects owe",
		listCommitmentsCommand(), describeCommitmentCommand(), cancelCommand(), resolveCommand(), resolveManyCommand(), reportCommand())
}

func listCommitmentsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list [SUBJECT]", Short: "List the commitments of a subject, or of the whole site", Args: cobra.MaximumNArgs(1),
		Example: "  tessel commitment list --state in-doubt\n  tessel commitment list --destination crane-14",
	}
	var request tesselv1.ListCommitmentsRequest
	states := cmd.Flags().StringSlice("state", nil, "only these of open, in-doubt, fulfilled and cancelled")
	readFilters := commitmentFilters(cmd, &request)
	cmd.Flags().BoolVar(&request.Waiting, "waiting", false, "only those that could have started, and have not")
	cmd.Flags().BoolVar(&request.ByDeadline, "by-deadline", false, "with --overdue or --due-before: the most overdue first")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if err := readFilters(); err != nil {
			return err
		}
		for _, name := range *states {
			state := parseState(name)
			if state == 0 {
				return fmt.Errorf("state %q is not open, in-doubt, fulfilled or cancelled", name)
			}
			request.States = append(request.States, state)
		}
		return nil
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if len(args) > 0 {
			request.Subject = args[0]
		}
		return emitAll(cmd, r, r.Commitments(ctx, &request), render.CommitmentLine, "No commitments.")
	})
}

// parseState gives 0 for an unknown state.
func parseState(name string) tesselv1.CommitmentState {
	return tesselv1.CommitmentState(tesselv1.CommitmentState_value[strings.ToUpper(strings.ReplaceAll(name, "-", "_"))])
}

const notStarted, rulingNames = "not-started", "fulfilled, cancelled or " + notStarted

// parseFinding gives the state 0 for an unknown ruling.
func parseFinding(name string) (_ tesselv1.CommitmentState, neverStarted bool) {
	switch state := parseState(name); {
	case state.Settled():
		return state, false
	case strings.EqualFold(strings.NewReplacer("_", "-", " ", "-").Replace(name), notStarted):
		return tesselv1.CommitmentState_CANCELLED, true
	default:
		return 0, false
	}
}

func describeCommitmentCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "describe SUBJECT ID", Short: "Say all that is known of a commitment", Args: cobra.ExactArgs(2)}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		return emitAnswer(ctx, r, r.API.GetCommitment, &tesselv1.GetCommitmentRequest{Subject: args[0], Id: args[1]}, render.Commitment)
	})
}

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cancel SUBJECT ID --reason TEXT", Short: "Cancel a commitment, unless its action has started", Args: cobra.ExactArgs(2)}
	by, reason := signatureFlags(cmd)
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		request := &tesselv1.CancelCommitmentRequest{Subject: args[0], Id: args[1], By: *by, Reason: *reason}
		return emitAnswer(ctx, r, r.API.CancelCommitment, request, render.Decided)
	})
}

func resolveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "resolve SUBJECT ID fulfilled|cancelled|not-started --reason TEXT", Short: "Settle a commitment in doubt by your ruling, for good",
		Args: cobra.MatchAll(cobra.ExactArgs(3), func(_ *cobra.Command, args []string) error {
			if state, _ := parseFinding(args[2]); state == 0 {
				return fmt.Errorf("the ruling must be %s, not %q", rulingNames, args[2])
			}
			return nil
		}),
	}
	by, reason := signatureFlags(cmd)
	key := cmd.Flags().String("key", "", "the idempotency key that you looked into; the ruling is refused if the commitment has another by now (default: its first)")
	releasedAt := cmd.Flags().Uint64("released-at", 0, "the position of the release that you looked into; the ruling is refused if there is a later one (default: that of its first doubt)")
	echoMS := cmd.Flags().Uint64("echo-ms", 0, "the commitment's echo_ms, to cancel one that a restore or an abandonment put in doubt; the ruling is refused after a later one")
	abandonments := cmd.Flags().Uint64("abandonments", 0, "the commitment's abandonments when you looked into it; cancelling is refused after a later one (default: those before it was opened)")
	dismiss := cmd.Flags().Bool("dismiss-contradiction", false, "settle nothing, but end the warning that this settlement was contradicted")
	reportBy := cmd.Flags().String("report-by", "", "the acceptance's report_by when you looked into it; cancelling is refused after a later report (default: that of its first doubt)")
	keepEcho := cmd.Flags().Bool("keep-echo", false, "with cancelled: the work failed, and lost steps may have acted on that, so what follows is put in doubt")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) (err error) {
		request := &tesselv1.ResolveCommitmentRequest{Subject: args[0], Id: args[1], By: *by, Reason: *reason, IdempotencyKey: *key}
		request.State, request.NotStarted = parseFinding(args[2])
		request.ReleasedAt, request.EchoMs = *releasedAt, *echoMS
		request.DismissContradiction, request.KeepsEcho = *dismiss, *keepEcho
		if request.ReportBy, err = parseReportBy(*reportBy); err != nil {
			return err
		}
		if cmd.Flags().Changed("abandonments") {
			request.Abandonments = abandonments
		}
		return emitAnswer(ctx, r, r.API.ResolveCommitment, request, render.Decided)
	})
}

func reportCommand() *cobra.Command {
	parseOutcome := func(name string) tesselv1.ReportCommitmentRequest_Outcome {
		return tesselv1.ReportCommitmentRequest_Outcome(tesselv1.ReportCommitmentRequest_Outcome_value[strings.ToUpper(name)])
	}
	cmd := &cobra.Command{
		Use: "report TOKEN done|failed|working", Short: "Say how a long action has ended, or that it goes on",
		Args: cobra.MatchAll(cobra.ExactArgs(2), func(_ *cobra.Command, args []string) error {
			if parseOutcome(args[1]) == 0 {
				return fmt.Errorf("the outcome must be done, failed or working, not %q", args[1])
			}
			return nil
		}),
	}
	by, reason := byFlag(cmd), cmd.Flags().String("reason", "", "why it failed, or how far it is")
	answer := cmd.Flags().String("answer", "", "text to save with the settlement")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		request := &tesselv1.ReportCommitmentRequest{Token: args[0], Outcome: parseOutcome(args[1]), By: *by, Reason: *reason, Data: []byte(*answer)}
		return emitAnswer(ctx, r, r.API.ReportCommitment, request, render.Reported)
	})
}

// signatureFlags asks who decides and why, which the journal keeps.
func signatureFlags(cmd *cobra.Command) (by, reason *string) {
	reason = cmd.Flags().String("reason", "", "why (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("reason"))
	return byFlag(cmd), reason
}

func byFlag(cmd *cobra.Command) *string {
	var name string
	if me, err := user.Current(); err == nil {
		name = me.Username
	}
	return cmd.Flags().String("by", name, "who decides; a credential's name replaces it")
}
