package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

func historyCommand() *cobra.Command {
	return group("history", "See what has expired, and let old history expire or stop that", showHistoryCommand(), expireHistoryCommand(), keepHistoryCommand())
}

func (r *remote) expiry(ctx context.Context, site string) (*tesselv1.Expiry, error) {
	return paging.Call(ctx, r.Timeout, r.client.Admin().GetExpiry, &tesselv1.GetExpiryRequest{Site: site})
}

func (r *remote) confirmExpiry(ctx context.Context, site string, periodMS uint64) error {
	expiry, err := paging.Call(ctx, r.Timeout, r.client.Admin().ConfirmExpiry, &tesselv1.ConfirmExpiryRequest{Site: site, PeriodMs: periodMS})
	if err != nil {
		return err
	}
	return emit(r, expiry, render.Expiry)
}

func showHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Say where the site's history begins, what is due to expire, and what holds that back", Args: cobra.NoArgs}
	var site string
	siteFlag(cmd, &site, "the site")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		expiry, err := r.expiry(ctx, site)
		if err != nil {
			return err
		}
		return emit(r, expiry, render.Expiry)
	})
}

func expireHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "expire", Short: "Confirm the servers' keep_history, so that older entries are deleted for good from now on", Args: cobra.NoArgs}
	var site string
	siteFlag(cmd, &site, "the site")
	yes := cmd.Flags().Bool("yes", false, "go ahead; without this, it only says what would go")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		switch expiry, err := r.expiry(ctx, site); {
		case err != nil:
			return err
		case expiry.PeriodMs == 0:
			return errors.New("no server has the setting keep_history")
		case *yes:
			return r.confirmExpiry(ctx, site, expiry.PeriodMs)
		default:
			return errors.Join(emit(r, expiry, render.Expiry), errors.New("nothing was changed; to delete what is due, and all that falls due later, add --yes"))
		}
	})
}

func keepHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "keep", Short: "Take the confirmation back, so that nothing more expires", Args: cobra.NoArgs}
	var site string
	siteFlag(cmd, &site, "the site")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error { return r.confirmExpiry(ctx, site, 0) })
}
