package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func parkedCommand() *cobra.Command {
	return group("parked", "List, retry and discard the work that handlers have failed on",
		listParkedCommand(), retryParkedCommand(), discardParkedCommand())
}

func listParkedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list [SUBJECT]", Short: "List what is parked or set aside, for a subject or the whole site", Args: cobra.MaximumNArgs(1)}
	var request tesselv1.ListParkedRequest
	var filter parkedFilter
	siteFlag(cmd, &request.Site, "the site")
	filter.addFlags(cmd)
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if len(args) > 0 {
			request.Subject = args[0]
		}
		return emitAll(cmd, r, filter.list(ctx, r, &request), render.ParkedLine, "Nothing is parked.")
	})
}

func retryParkedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "retry SUBJECT... | --all", Short: "Try parked work at once, and bring back subjects that are set aside"}
	all := cmd.Flags().Bool("all", false, "every subject that tessel parked list names")
	id := cmd.Flags().Uint64("id", 0, "with one subject: an item that is parked as may_repeat, and which you have found to be new")
	var listing tesselv1.ListParkedRequest
	siteFlag(cmd, &listing.Site, "with --all, the site")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if *all == (len(args) > 0) {
			return errors.New("give either subjects or --all")
		}
		if *id != 0 && len(args) != 1 {
			return errors.New("--id needs exactly one subject")
		}
		return nil
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, subjects []string) (err error) {
		if *all {
			if subjects, err = parkedSubjects(ctx, r, &listing); err != nil {
				return err
			}
		}
		if len(subjects) == 0 && !r.json {
			cmd.PrintErrln("Nothing is parked.")
		}
		var refused error
		for _, subject := range subjects {
			words := func(*tesselv1.RetryParkedResponse) string { return render.Text(subject) + " will try again now." }
			if err := emitAnswer(ctx, r, r.API.RetryParked, &tesselv1.RetryParkedRequest{Subject: subject, Id: *id}, words); concernsOneSubject(err) && (*all || len(subjects) > 1) {
				cmd.PrintErrln("passed over:", render.Text(refusal.From(err).Reason))
				refused = err
			} else if err != nil {
				return err
			}
		}
		if *all {
			return nil // Late messages for retired subjects are usual.
		}
		return refused
	})
}

func parkedSubjects(ctx context.Context, r *remote, listing *tesselv1.ListParkedRequest) (subjects []string, _ error) {
	seen := map[string]bool{}
	for parked, err := range r.Parked(ctx, listing) {
		if err != nil {
			return nil, err
		}
		if !seen[parked.Subject] {
			seen[parked.Subject], subjects = true, append(subjects, parked.Subject)
		}
	}
	return subjects, nil
}
