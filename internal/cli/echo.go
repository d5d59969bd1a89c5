package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

const endingsAtOnce = 32

func endEchoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "end-echo SUBJECT... | --all", Short: "After a restore, let timers start actions again",
		Long: "After a restore, rule that the earlier site did none of the work that these subjects' timers will do.\n" +
			"A timer that it had the time to fire stays an echo, so run this again later if any are left.\n" +
			"So does one on a tractor of version 3 or earlier, until you move its subject to a server.",
		Example: `  tessel subject end-echo --all --kind meter --reason "each round is new work"`,
	}
	all := cmd.Flags().Bool("all", false, "every subject of the site")
	var listing tesselv1.ListSubjectsRequest
	siteFlag(cmd, &listing.Site, "with --all, the site")
	cmd.Flags().StringVar(&listing.Kind, "kind", "", "with --all, only this kind")
	by, reason := signatureFlags(cmd)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if *all == (len(args) > 0) || !*all && listing.Kind != "" {
			return errors.New("give either subjects, or --all with or without --kind")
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
		found, err := endEchoes(ctx, r, subjects, *by, *reason)
		if err == nil && !found && !r.json {
			cmd.PrintErrln("No timer is an echo.")
		}
		return err
	})
}

// endEchoes prints the answers for those subjects that have echoes.
func endEchoes(ctx context.Context, r *remote, subjects []string, by, reason string) (found bool, err error) {
	var printing sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(endingsAtOnce)
	for _, subject := range subjects {
		calls.Go(func() error {
			answer, err := paging.Call(ctx, r.Timeout, r.API.EndEcho, &tesselv1.EndEchoRequest{Subject: subject, By: by, Reason: reason})
			if err != nil || answer.Ending+answer.Staying == 0 {
				return err
			}
			printing.Lock()
			defer printing.Unlock()
			found = true
			return emit(r, answer, echoEndingLine)
		})
	}
	err = calls.Wait()
	return found, err
}

func echoEndingLine(e *tesselv1.EndEchoResponse) string {
	return fmt.Sprintf("%s  timers that become new work: %d; that stay echoes for now: %d", render.Text(e.Subject), e.Ending, e.Staying)
}
