package cli

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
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
	oldDisks := cmd.Flags().Bool("old-disks", false, "for survivors that have restarted: you accept that their disks may be old copies, and lose all that was saved since")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, servers []string) error {
		result, err := paging.Call(ctx, r.Timeout, r.client.Admin().AbandonServers, &tesselv1.AbandonRequest{Site: site, Servers: servers, Yes: *yes, NothingLost: *nothingLost, RoomsDown: *roomsDown, OldDisks: *oldDisks})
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
