package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func subjectCommand() *cobra.Command {
	return group("subject", "Send to a subject, and see who it is, what it did and what it owes",
		listSubjectsCommand(), sendCommand(), describeCommand(), stateCommand(), replayCommand(), journalCommand(), outcomeCommand(), rejectedCommand(), moveCommand(), takeoverCommand(),
		endEchoCommand(), retireCommand())
}

func listSubjectsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list", Short: "List a site's subjects, without waking any", Args: cobra.NoArgs,
		Example: "  tessel subject list --kind log --prefix tractor-\n  tessel subject list --label vessel=aurora --late --all-sites",
	}
	var request tesselv1.ListSubjectsRequest
	subjectFilters(cmd, &request)
	cmd.Flags().StringVar(&request.Host, "host", "", "only those that this server, worker or tractor holds")
	cmd.Flags().BoolVar(&request.Rejected, "rejected", false, "only those that have rejected steps")
	cmd.Flags().BoolVar(&request.Late, "late", false, "only those that are past their due time, the most overdue first")
	cmd.Flags().BoolVar(&request.AllSites, "all-sites", false, "every site that the server knows; the command fails at the end if one did not answer")
	dueBefore := cmd.Flags().String("due-before", "", "only those that are due before this RFC 3339 time, or within this span, such as 15m")
	cmd.MarkFlagsMutuallyExclusive("site", "all-sites")
	cmd.PreRunE = func(*cobra.Command, []string) (err error) {
		request.DueBefore, err = parseMoment("--due-before", *dueBefore, ahead)
		return err
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		return emitAll(cmd, r, r.Subjects(ctx, &request), render.SubjectLine, "No subjects.")
	})
}

func sendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "send SUBJECT COMMAND [DATA | -]", Short: "Ask a subject to run a command", Args: cobra.RangeArgs(2, 3),
		Long:    "Ask a subject, named site/kind/name, to run a command. With -, the data comes from standard input.",
		Example: `  tessel subject send yard/log/tractor-17 append '{"events":[{"type":"parked"}]}' --id park-1`,
	}
	id := cmd.Flags().String("id", "", "the request's id; sending it again gets the first result (default: a new UUIDv7)")
	firstSent := cmd.Flags().String("first-sent", "", "with --id: the `TIME` at which it was first sent, in RFC 3339, or now if it never was")
	queue := cmd.Flags().Duration("queue", 0, "if the subject is away, let the request wait this long in its inbox")
	await := cmd.Flags().Duration("await", 0, "wait this long for the step's commitments to be settled, and show how they stand")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *await < 0 || *await > limits.AwaitSettlement {
			return fmt.Errorf("--await must be from 0 to %v", limits.AwaitSettlement)
		}
		if *queue < 0 || *queue > limits.QueueTime {
			return fmt.Errorf("--queue must be from 0 to %v", limits.QueueTime)
		}
		return nil
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) (err error) {
		request := &tesselv1.SendRequest{
			Subject: args[0], Command: args[1], RequestId: cmp.Or(*id, lane.NewDated(time.Now())),
			QueueSeconds: uint32((*queue + time.Second - 1) / time.Second), AwaitSettlementMs: settle.Milliseconds(*await),
		}
		if request.FirstSentUnixMs, err = parseFirstSent(*firstSent); err != nil {
			return err
		}
		if request.Data, err = r.data(ctx, args[2:]); err != nil {
			return err
		}
		return r.send(ctx, request)
	})
}

func parseFirstSent(text string) (unixMS int64, _ error) {
	switch text {
	case "":
		return 0, nil
	case "now":
		return time.Now().UnixMilli(), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, fmt.Errorf("--first-sent must be now, or a time such as 2027-01-31T09:30:00Z: %w", err)
	}
	return at.UnixMilli(), nil
}

func (r *remote) data(ctx context.Context, args []string) ([]byte, error) {
	switch {
	case len(args) == 0:
		return nil, nil
	case args[0] != "-":
		return []byte(args[0]), nil
	}
	in, _, err := openInput(ctx, args[0], r.in)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	data, err := io.ReadAll(io.LimitReader(in, limits.RequestBytes+1))
	if len(data) > limits.RequestBytes {
		return nil, refusal.New(refusal.TooLarge, "the data is over the limit of %d bytes", limits.RequestBytes)
	}
	return data, err
}

func (r *remote) send(ctx context.Context, request *tesselv1.SendRequest) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout+limits.RoundTrip(len(request.Data))+settle.Bound(request))
	defer cancel()
	receipt, err := r.client.Send(ctx, request)
	receipt = receipt.CloneVT()
	receipt.RequestId = request.RequestId
	if refusal.Is(err, refusal.Unknown) {
		receipt.Refusal.Reason += "; it is safe to send it again with --id " + request.RequestId
		if request.FirstSentUnixMs != 0 {
			receipt.Refusal.Reason += " --first-sent " + time.UnixMilli(request.FirstSentUnixMs).UTC().Format(time.RFC3339Nano)
		}
	}
	if err != nil {
		return refusalIn(receipt)
	}
	return emit(r, receipt, render.Receipt)
}

// refusalIn is the error for a receipt that has a refusal.
func refusalIn(receipt *tesselv1.Receipt) error {
	if receipt.ProvisionalRun != 0 {
		return fmt.Errorf("%w (provisional: only the tractor has this answer, and the site may reject it)", apiwire.Failure{Receipt: receipt})
	}
	return apiwire.Failure{Receipt: receipt}
}

func outcomeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "outcome SUBJECT REQUEST-ID", Short: "Say how an earlier request stands", Args: cobra.ExactArgs(2)}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		return r.outcome(ctx, &tesselv1.GetOutcomeRequest{Subject: args[0], RequestId: args[1]})
	})
}

var errRejected = errors.New("the site rejected the request's step, so it will never be saved")

func (r *remote) outcome(ctx context.Context, request *tesselv1.GetOutcomeRequest) error {
	receipt, err := paging.Call(ctx, r.Timeout, r.API.GetOutcome, request)
	if err != nil {
		return err
	}
	if receipt.Refusal != nil {
		return refusalIn(receipt)
	}
	if err = emit(r, receipt, render.Receipt); err == nil && receipt.Status == tesselv1.Status_REJECTED {
		return errRejected
	}
	return err
}

func describeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "describe SUBJECT", Short: "Say who a subject is, what it did and what it owes", Args: cobra.ExactArgs(1)}
	provisional := cmd.Flags().Bool("provisional", false, "with --server set to a tractor: as the tractor has it, offline too")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		format := render.Description
		if *provisional {
			format = render.OnBoard
		}
		return emitAnswer(ctx, r, r.API.Describe, &tesselv1.DescribeRequest{Subject: args[0], Provisional: *provisional}, format)
	})
}

func stateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "state SUBJECT", Short: "Print a subject's state, without waking it", Args: cobra.ExactArgs(1)}
	provisional := cmd.Flags().Bool("provisional", false, "with --server set to a tractor: as the tractor has it, offline too")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		return emitAnswer(ctx, r, r.API.GetState, &tesselv1.GetStateRequest{Subject: args[0], Provisional: *provisional}, render.SubjectState)
	})
}

func journalCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "journal SUBJECT", Short: "Print a subject's journal", Args: cobra.ExactArgs(1)}
	follow := cmd.Flags().BoolP("follow", "f", false, "go on printing new entries until interrupted")
	first := new(tesselv1.ReadJournalRequest)
	cmd.Flags().Uint64Var(&first.After, "after", 0, "start after this position")
	cmd.Flags().BytesBase64Var(&first.AfterHash, "after-hash", nil, "the hash of that entry, as --json prints it; needed to go on past a restore")
	cmd.Flags().BoolVar(&first.AnyHistory, "any-history", false, "--after only skips ahead, and needs no hash")
	provisional := cmd.Flags().Bool("provisional", false, "with --server set to a tractor: also print what is not yet saved")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if first.Subject = args[0]; *provisional {
			return r.readProvisional(ctx, first, *follow)
		}
		read := r.Journal
		if *follow {
			// Following waits for ever, so first find out whether any server answers.
			if _, err := r.describe(ctx, args[0]); err != nil && !refusal.Is(err, refusal.NotFound) {
				return err
			}
			read = r.client.Follow
		}
		for entry, err := range fromOldest(ctx, read, first, cmd.ErrOrStderr()) {
			if *follow && ctx.Err() != nil {
				break
			}
			if err == nil {
				err = emit(r, entry, func(e *tesselv1.JournalEntry) string { return render.Entry(e.Entry) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
