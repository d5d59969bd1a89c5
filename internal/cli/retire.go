package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const retirementsAtOnce = 64

func retireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "retire SUBJECT... | --kind KIND --idle SPAN", Short: "End finished subjects for good, and keep their journals",
		Long: "Say which of these subjects can be retired. With --yes, retire them.\n\n" +
			"A retired subject refuses requests and parks messages, and its name is never used again. One that owes or awaits anything is kept.",
		Example: "  tessel subject retire --kind job --idle 720h\n" + `  tessel subject retire --kind job --idle 720h --reason "done for a month" --yes`,
	}
	var listing tesselv1.ListSubjectsRequest
	subjectFilters(cmd, &listing)
	idle := cmd.Flags().String("idle", "", "only those with no tractor and no due time, whose last entry is from before this RFC 3339 time, or over this span ago, such as 720h")
	by, reason := byFlag(cmd), cmd.Flags().String("reason", "", "with --yes: why")
	yes := cmd.Flags().Bool("yes", false, "retire them, which is final; without this, nothing is changed")
	var request tesselv1.RetireSubjectRequest
	cmd.Args = func(_ *cobra.Command, args []string) (err error) {
		switch {
		case len(args) > 0 && listing.SizeVT() > 0, len(args) == 0 && listing.Kind == "":
			return errors.New("give either subjects, or --kind with any of --site, --prefix, --contains and --label")
		case len(args) == 0 && *idle == "":
			return errors.New("--kind needs --idle, such as --idle 720h, which keeps the subjects that are in use")
		case *yes && strings.TrimSpace(*reason) == "":
			return errors.New("--yes needs a --reason, which the journals record")
		}
		request.By, request.Reason, request.DryRun = *by, *reason, !*yes
		request.IdleSince, err = parseMoment("--idle", *idle, ago)
		return err
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, named []string) error {
		subjects := r.Subjects(ctx, &listing)
		if len(named) > 0 {
			subjects = summariesOf(named)
		}
		round := retirements{remote: r, cmd: cmd, request: &request, named: len(named) > 0}
		err := round.run(ctx, subjects)
		round.summarize()
		return cmp.Or(err, round.refusal)
	})
}

func summariesOf(ids []string) iter.Seq2[*tesselv1.SubjectSummary, error] {
	return func(yield func(*tesselv1.SubjectSummary, error) bool) {
		for _, id := range ids {
			if !yield(&tesselv1.SubjectSummary{Subject: id}, nil) {
				return
			}
		}
	}
}

// retirements makes one request of many subjects.
type retirements struct {
	*remote
	cmd     *cobra.Command
	request *tesselv1.RetireSubjectRequest
	// named says that a kept subject fails the command. Those that a filter finds are expected to be mixed.
	named bool

	mu                     sync.Mutex
	retired, kept, unknown int
	refusal                error
}

func (r *retirements) run(ctx context.Context, subjects iter.Seq2[*tesselv1.SubjectSummary, error]) error {
	calls, failed := errgroup.WithContext(ctx)
	calls.SetLimit(retirementsAtOnce)
	for listed, err := range subjects {
		if err != nil || failed.Err() != nil {
			return errors.Join(calls.Wait(), err, ctx.Err())
		}
		if !listed.Retired {
			// A failure or an interrupt lets the calls under way end, so that each subject that they retire is printed.
			calls.Go(func() error { return r.ask(context.WithoutCancel(ctx), listed.Subject) })
		}
	}
	return calls.Wait()
}

func (r *retirements) ask(ctx context.Context, subject string) error {
	request := r.request.CloneVT()
	request.Subject = subject
	answer, err := paging.Call(ctx, r.Timeout, r.client.Admin().RetireSubject, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err == nil:
		r.retired++
		return emit(r.remote, answer, render.Retired)
	case concernsOneSubject(err):
		if r.kept++; r.named {
			r.refusal = err
		}
		r.cmd.PrintErrln("kept:", render.Text(refusal.From(err).Reason))
		return nil
	case refusal.Is(err, refusal.Unknown) && !request.DryRun:
		r.unknown++
		r.cmd.PrintErrln("may have retired:", render.Text(subject))
	}
	return err
}

// concernsOneSubject reports whether a command over many subjects should go on after a failure.
func concernsOneSubject(err error) bool {
	return refusal.Is(err, refusal.WrongState) && !refusal.IsAwaitingFinish(err) || refusal.Is(err, refusal.NotFound) || refusal.Is(err, refusal.Retired)
}

func (r *retirements) summarize() {
	summary := fmt.Sprintf("Retired: %d. Kept: %d.", r.retired, r.kept)
	if r.unknown > 0 {
		summary += fmt.Sprintf(" Unknown: %d.", r.unknown)
	}
	if r.request.DryRun {
		summary = fmt.Sprintf("To retire: %d. To keep: %d. Nothing was changed. To retire them, add --reason and --yes.", r.retired, r.kept)
	}
	if !r.json {
		r.cmd.PrintErrln(summary)
	}
}
