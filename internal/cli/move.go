package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// moveWait is how long a move is watched before it is shown as pending.
const moveWait = 2 * time.Second

func moveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "move SUBJECT [HOST]", Short: "Have a subject handed over to a host and pinned there, or with no host unpin it", Args: cobra.RangeArgs(1, 2),
		Example: "  tessel subject move yard/log/tractor-9 --any-server   # dock\n  tessel subject move yard/log/tractor-9 tractor-9      # undock",
	}
	anyServer := cmd.Flags().Bool("any-server", false, "pin it to whichever server suits")
	by := byFlag(cmd)
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		request := &tesselv1.MoveSubjectRequest{Subject: args[0], To: append(args, "")[1], ToAnyServer: *anyServer, By: *by}
		now, err := paging.Call(ctx, r.Timeout, r.client.Admin().MoveSubject, request)
		pending := func(item *tesselv1.InboxItem) bool { return item.GetMove() != nil }
		for end := time.Now().Add(moveWait); err == nil && slices.ContainsFunc(now.Inbox, pending) && time.Now().Before(end); {
			syncx.Sleep(ctx, progressEvery/10)
			now, err = r.describe(ctx, args[0])
		}
		if err != nil {
			return err
		}
		return emit(r, now, render.Description)
	})
}

func takeoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "takeover SUBJECT [HOST] --reason TEXT", Args: cobra.RangeArgs(1, 2),
		Short: "Restart a subject elsewhere without its holder's help, which puts its actions under way in doubt",
	}
	stopped := cmd.Flags().Bool("stopped", false, "you know that its holder, or the tractor that it was taken from, has stopped, so new actions need not wait out the lease")
	epoch := cmd.Flags().Uint64("epoch", 0, "end only this epoch, so that running the command again ends no later one (default: the current one)")
	by, reason := signatureFlags(cmd)
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		request := &tesselv1.TakeOverSubjectRequest{Subject: args[0], To: append(args, "")[1], Epoch: *epoch, Stopped: *stopped, By: *by, Reason: *reason}
		return emitAnswer(ctx, r, r.client.Admin().TakeOverSubject, request, render.Description)
	})
}
