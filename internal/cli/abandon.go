package cli

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	coreversion "github.com/tessel-freight/tessel/internal/core/version"
)

func abandonCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "abandon [NAME...]", Args: cobra.ArbitraryArgs,
		Short: "Last resort: have the shards that wait for a lost server go on without it, which may lose saved steps",
		Long: "Last resort: have the shards that wait for a lost server go on without it, which may lose saved steps.\n" +
			"With no name, have the shards whose replicas have lost their copies, or whose survivors have restarted, go on from the latest that is left.",
	}
	var site string
	siteFlag(cmd, &site, "the server's site")
	yes := cmd.Flags().Bool("yes", false, "go ahead: the server is stopped, and its disk is gone for good")
	nothingLost := cmd.Flags().Bool("nothing-lost", false, "you know that the survivors have every saved step, so pending work goes on and is not put in doubt")
	roomsDown := cmd.Flags().Bool("rooms-down", false, "you know that the two or more silent rooms are down, and not just cut off")
	mayRepeat := cmd.Flags().Bool("may-repeat", false, "on a site of format 4 that still runs an older program: you accept that actions may run twice, and messages be lost")
	oldDisks := cmd.Flags().Bool("old-disks", false, "for survivors that have restarted: you accept that their disks may be old copies, and lose all that was saved since")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, servers []string) error {
		if *yes && !*mayRepeat {
			status, err := r.site(ctx, site)
			if err == nil {
				err = checkNoRepeats(status)
			}
			if err != nil {
				return err
			}
		}
		result, err := paging.Call(ctx, r.Timeout, r.client.Admin().AbandonServers, &tesselv1.AbandonRequest{Site: site, Servers: servers, Yes: *yes, NothingLost: *nothingLost, RoomsDown: *roomsDown, MayRepeat: *mayRepeat, OldDisks: *oldDisks})
		if err == nil {
			err = emit(r, result, render.Abandonment)
		}
		switch {
		case err != nil || len(result.Shards) == 0:
			return err
		case !*yes:
			return errors.New("nothing was changed; to accept the loss, add --yes")
		case slices.ContainsFunc(result.Shards, func(loss *tesselv1.ShardLoss) bool { return !loss.Forced }):
			return errors.New("not every shard went on")
		}
		return nil
	})
}

// checkNoRepeats does what this version's servers do, since an older one may get the call. One of version 4 tells no format.
func checkNoRepeats(status *tesselv1.SiteStatus) error {
	older := slices.ContainsFunc(status.Code, func(use *tesselv1.CodeInUse) bool {
		return len(use.Servers) > 0 && use.Code.GetVersion() < coreversion.Current
	})
	if !older || status.Upgrade.GetFormat() >= coreversion.DatesAbandonments {
		return nil
	}
	return refusal.New(refusal.WrongState, "the site still uses format 4, which cannot put pending work in doubt, so actions may run twice and messages be lost; "+
		"upgrade the survivors, so that this command can finish the upgrade, or bring a lost server back, or restore a backup, or accept that with --may-repeat")
}
