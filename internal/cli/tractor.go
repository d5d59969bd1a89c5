package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

func rejectedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rejected SUBJECT", Short: "Print the steps that a tractor recorded and the site rejected", Args: cobra.ExactArgs(1)}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		return emitAll(cmd, r, r.Rejected(ctx, args[0]), render.Rejected, "No rejected steps.")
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
			err = emit(r, page, render.Page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
