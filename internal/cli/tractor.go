package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/internal/collector"
	"github.com/tessel-freight/tessel/internal/config"
	"github.com/tessel-freight/tessel/internal/paging"
	"github.com/tessel-freight/tessel/internal/show"
)

func edgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "edge", Short: "Run one tractor, which works on without a network", Args: cobra.NoArgs,
		Example: "  tessel edge --name t17 --subject yard/log/t17 --uplinks 127.0.0.1:7411,127.0.0.1:7412 --data-dir t17",
	}
	source := settingsFlags(cmd, config.TractorSettings())
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		settings, err := config.LoadTractor(source())
		if err != nil {
			return err
		}
		collector.KeepSmall()
		return edge.Run(cmd.Context(), settings)
	})
	return cmd
}

func hostCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List a site's servers, workers and tractors, with each tractor's link and backlog", Args: cobra.NoArgs}
	site := list.Flags().String("site", "", "the site (default: that of the server that is asked)")
	return group("host", "See the hosts of a site", remoteCommand(list, func(ctx context.Context, r *remote, _ []string) error {
		status, err := r.site(ctx, *site)
		if err != nil {
			return err
		}
		return emit(r, &tesselv1.SiteStatus{Site: status.Site, Hosts: status.Hosts, Tractors: status.Tractors}, show.Hosts)
	}))
}

func rejectedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rejected SUBJECT", Short: "Print the steps that a tractor recorded and the site rejected", Args: cobra.ExactArgs(1)}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		for ask := (&tesselv1.ListRejectedRequest{Subject: args[0]}); ; {
			page, err := paging.Call(ctx, r.Timeout, r.API.ListRejected, ask)
			for _, step := range page.GetSteps() {
				if err == nil {
					err = emit(r, step, show.Rejected)
				}
			}
			if ask.PageToken = page.GetNextPageToken(); err != nil || ask.PageToken == "" {
				return err
			}
		}
	})
}

// readProvisional prints a journal page by page, since an entry may come twice: provisional, and then saved.
func (r *remote) readProvisional(ctx context.Context, ask *tesselv1.ReadJournalRequest, follow bool) error {
	ask.Provisional = true
	pages := r.JournalPages(ctx, ask)
	if follow {
		pages = r.FollowPages(ctx, ask)
	}
	for page, err := range pages {
		if follow && ctx.Err() != nil {
			break
		}
		if err == nil && (page.Withdrawn || len(page.Entries)+len(page.Provisional) > 0) {
			err = emit(r, page, show.Page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
