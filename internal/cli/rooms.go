package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

func roomsCommand() *cobra.Command {
	return group("rooms", "See what the loss of each server room would do, and say whether replicas may share one",
		roomsSubcommand("status", "Say which shards would not survive which room", nil),
		roomsSubcommand("relax", "Let replicas share a room until there are three again; steps may then be saved in one room alone", new(true)),
		roomsSubcommand("enforce", "Make no more replicas that share a room", new(false)))
}

// roomsSubcommand shows the rooms, after it has set their rule if one is given.
func roomsSubcommand(use, short string, relaxed *bool) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	var site string
	siteFlag(cmd, &site, "the site")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		status, err := r.site(ctx, site)
		if err == nil && relaxed != nil {
			status, err = paging.Call(ctx, r.Timeout, r.client.Admin().SetRoomRule, &tesselv1.SetRoomRuleRequest{Site: site, Relaxed: *relaxed, MapVersion: status.MapVersion})
		}
		if err != nil {
			return err
		}
		return emit(r, &tesselv1.SiteStatus{Site: status.Site, Rooms: status.Rooms, RoomsRelaxed: status.RoomsRelaxed}, render.Rooms)
	})
}
