package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	coreversion "github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

func upgradeCommand() *cobra.Command {
	return group("upgrade", "See how a site's upgrade stands, and finish it", upgradeStatusCommand(), upgradeFinishCommand(), upgradeFolderCommand())
}

func upgradeFolderCommand() *cobra.Command {
	return &cobra.Command{
		Use: "folder DATA_DIR...", Args: cobra.MinimumNArgs(1),
		Short: "Let this version open a stopped server's data folder from before the last release",
		Long: "Let this version open a stopped server's data folder from before the last release.\n" +
			"Stop all of the site's servers first, and run this for each. The site can then go back no further than the last release.",
		RunE: action(func(cmd *cobra.Command, dirs []string) error {
			for _, dir := range dirs {
				from, err := datadir.Upgrade(env.Real().FS, dir)
				if err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "%s had format %d, and has format %d.\n", dir, from, max(from, coreversion.Oldest))
			}
			return nil
		}),
	}
}

func upgradeStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Say who runs which version, what blocks the finish, and which fixes wait for it", Args: cobra.NoArgs}
	var site string
	siteFlag(cmd, &site, "the site")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		status, err := r.site(ctx, site)
		if err != nil {
			return err
		}
		return emit(r, &tesselv1.SiteStatus{Site: status.Site, Code: status.Code, Upgrade: upgradeOf(status)}, render.Upgrade)
	})
}

func upgradeFinishCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "finish", Short: "Have a site take up this version's format, after which no server can go back", Args: cobra.NoArgs}
	var site string
	siteFlag(cmd, &site, "the site")
	detach := cmd.Flags().Bool("no-wait", false, "return once it is decided; it goes on in any case")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		status, err := r.site(ctx, site)
		if err != nil {
			return err
		}
		if u := upgradeOf(status); !u.Finishing && len(u.Blockers) > 0 { // An older server lacks the call, or would finish its own version.
			return refusal.FinishBlocked(u.Blockers...)
		}
		status, err = paging.Call(ctx, r.Timeout, r.client.Admin().FinishUpgrade, &tesselv1.FinishUpgradeRequest{Site: site})
		follow := &tesselv1.GetSiteRequest{Site: status.GetSite(), MapVersion: status.GetDecidedIn()}
		for shown := ""; err == nil; status, err = r.progress(ctx, follow) {
			u := upgradeOf(status)
			if status.MapVersion < follow.MapVersion {
				u = &tesselv1.Upgrade{Format: u.Format, Version: u.Version, Finishing: true}
			}
			if line := render.UpgradeProgress(u); line != shown {
				shown, err = line, emit(r, u, render.UpgradeProgress)
			}
			if err != nil || *detach || u.Format >= u.Version {
				return err
			}
			if !syncx.Sleep(ctx, progressEvery) {
				return ctx.Err()
			}
		}
		return err
	})
}

func upgradeOf(status *tesselv1.SiteStatus) *tesselv1.Upgrade {
	if status.Upgrade.GetVersion() >= coreversion.Current {
		return status.Upgrade
	}
	u := controller.UpgradeByCode(status)
	// A server that a finished site has shut out hears only itself, and has problems.
	if len(status.Problems) > 0 || slices.ContainsFunc(status.Code, mayHaveFinished) {
		u.Blockers = append(u.Blockers, render.OlderAnswer)
	}
	return u
}

func mayHaveFinished(use *tesselv1.CodeInUse) bool {
	runs := use.Code.GetVersion()
	return len(use.Servers) > 0 && (runs == 0 || runs >= coreversion.Current)
}
