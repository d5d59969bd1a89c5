package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

const endingsAtOnce = 32

const endEchoAdvice = `Nothing can repeat while an echo goes on: its actions fall in doubt, and you rule on each.
End echoes only where every round is new work, as with a meter, or where you have checked the work itself.
A job that waits for a departure or a deadline may have been done already, even if its echo is spent, and is then done twice.`

func endEchoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "end-echo SUBJECT... | --all", Short: "After a restore or an abandonment, list echoes, or let them start actions again",
		Long: "List the echoes of these subjects. With --yes, rule that the earlier site did none of the work that they lead to.\n\n" + endEchoAdvice +
			"\n\nAn echo that is not spent yet stays, so run this again later if any are left.",
		Example: "  tessel subject end-echo --all\n" + `  tessel subject end-echo --all --kind meter --reason "each round is new work" --yes`,
	}
	all := cmd.Flags().Bool("all", false, "every subject of the site; with --yes, of one --kind")
	var listing tesselv1.ListSubjectsRequest
	siteFlag(cmd, &listing.Site, "with --all, the site")
	cmd.Flags().StringVar(&listing.Kind, "kind", "", "with --all, only this kind")
	by, reason := byFlag(cmd), cmd.Flags().String("reason", "", "with --yes: why")
	yes := cmd.Flags().Bool("yes", false, "make the ruling, which is final")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		switch {
		case *all == (len(args) > 0) || !*all && listing.Kind != "":
			return errors.New("give either subjects, or --all with or without --kind")
		case *yes && *all && listing.Kind == "":
			return errors.New("rule on one --kind at a time, since only a kind's code says whether its work is new")
		case *yes == (strings.TrimSpace(*reason) == ""):
			return fmt.Errorf("give both --reason and --yes to rule, or neither to list the echoes\n\n%s", endEchoAdvice)
		}
		return nil
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, subjects []string) error {
		if *all {
			for listed, err := range r.Subjects(ctx, &listing) {
				if err != nil {
					return err
				}
				subjects = append(subjects, listed.Subject)
			}
		}
		if len(subjects) == 0 && listing.Kind != "" {
			return fmt.Errorf("the site has no subject of the kind %q", listing.Kind)
		}
		found, err := endEchoes(ctx, r, subjects, &tesselv1.EndEchoRequest{By: *by, Reason: *reason, DryRun: !*yes})
		switch {
		case err != nil || r.json:
		case !found:
			cmd.PrintErrln("No echo is at rest in these subjects.")
		case !*yes:
			cmd.PrintErrln("\nNothing was changed. To rule, add --reason and --yes.\n" + endEchoAdvice)
		}
		return err
	})
}

// endEchoes prints the answers for those subjects that have echoes.
func endEchoes(ctx context.Context, r *remote, subjects []string, ruling *tesselv1.EndEchoRequest) (found bool, err error) {
	line := func(e *tesselv1.EndEchoResponse) string {
		if ruling.DryRun {
			return fmt.Sprintf("%s  echoes that a ruling would end: %d; not yet: %d", render.Text(e.Subject), e.Ending, e.Staying)
		}
		return fmt.Sprintf("%s  echoes that become new work: %d; that stay for now: %d", render.Text(e.Subject), e.Ending, e.Staying)
	}
	var printing sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(endingsAtOnce)
	for _, subject := range subjects {
		calls.Go(func() error {
			request := ruling.CloneVT()
			request.Subject = subject
			answer, err := paging.Call(ctx, r.Timeout, r.API.EndEcho, request)
			if err != nil || answer.Ending+answer.Staying == 0 {
				return err
			}
			printing.Lock()
			defer printing.Unlock()
			found = true
			return emit(r, answer, line)
		})
	}
	err = calls.Wait()
	return found, err
}
