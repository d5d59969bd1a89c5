package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// lossTimeout is added to --timeout, since a shard may have to ask the archive.
const lossTimeout = time.Minute

func lossCommand() *cobra.Command {
	return group("loss", "After a restore or an abandonment, see what waits for your word, and give it", showLossCommand(), closeLossCommand(), allowUndatedCommand())
}

func keysCommand() *cobra.Command {
	return group("keys", "Tell a site of chosen keys that were used elsewhere", importKeysCommand())
}

func showLossCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Say what the site may have lost, and what waits", Args: cobra.NoArgs}
	var site string
	siteFlag(cmd, &site, "the site")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		loss, err := r.loss(ctx, site)
		if err != nil {
			return err
		}
		return emit(r, loss, render.Loss)
	})
}

func (r *remote) loss(ctx context.Context, site string) (*tesselv1.Loss, error) {
	return paging.Call(ctx, r.Timeout+lossTimeout, r.client.Admin().GetLoss, &tesselv1.GetLossRequest{Site: site})
}

func closeLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "close (--keys FILE | --no-keys-missing) --reason TEXT", Short: "Let claims of keys go on, once the site has the keys that its lost steps used",
		Long: "Let claims of keys go on. Lost steps may have used any chosen key, and only the outside systems know which.\n" +
			"Wait until `tessel loss show` awaits no tractor, and then ask each system for the keys that it has seen since the time shown there.\n" +
			"If this site took over as a key home from one that is gone, and its status does not ask for those keys, first give it all that site's keys with `tessel keys import FILE --from-site SITE`, even if you did before.\n\n" + keysFileHelp,
		Example: `  tessel loss close --keys seen.txt --reason "from the cranes' logs"`,
	}
	req := new(tesselv1.CloseLossRequest)
	siteFlag(cmd, &req.Site, "the site")
	path := cmd.Flags().String("keys", "", "a `FILE` of the keys that outside systems have seen, or - for standard input")
	cmd.Flags().BoolVar(&req.NoKeysMissing, "no-keys-missing", false, "you know that no outside system has seen a chosen key that the site lacks")
	cmd.Flags().BoolVar(&req.WriteOff, "write-off", false, "go on for good without the files that have no copy left; if they hold keys, give every key that was ever used")
	cmd.Flags().StringVar(&req.Reason, "reason", "", "how you know")
	by := byFlag(cmd)
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if req.NoKeysMissing == (*path != "") || strings.TrimSpace(req.Reason) == "" {
			return errors.New("give --reason, and either --keys or --no-keys-missing")
		}
		return cobra.NoArgs(cmd, args)
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		loss, err := r.loss(ctx, req.Site)
		if err != nil {
			return err
		}
		if refused := loss.CheckClosable(); refused != nil {
			return refused
		}
		req.By, req.LossUnixMs = *by, loss.UnixMs
		if *path != "" {
			if req.Keys, err = r.readKeys(ctx, *path, loss.Site); err != nil {
				return err
			}
		}
		// The last page goes with the closing, and so does any write-off that an earlier page needs.
		if extra := len(req.Keys) - limits.ImportedKeys; extra > 0 {
			if req.WriteOff {
				if _, err := r.ruleOnLoss(ctx, &tesselv1.CloseLossRequest{Site: req.Site, LossUnixMs: req.LossUnixMs, By: req.By, Reason: req.Reason, WriteOff: true, StaysOpen: true}); err != nil {
					return err
				}
			}
			if _, err := r.importKeys(ctx, &tesselv1.ImportKeysRequest{Site: req.Site, Keys: req.Keys[:extra]}); err != nil {
				return err
			}
			req.Keys = req.Keys[extra:]
		}
		if loss, err = r.ruleOnLoss(ctx, req); err != nil {
			return err
		}
		return emit(r, loss, render.Loss)
	})
}

func (r *remote) ruleOnLoss(ctx context.Context, req *tesselv1.CloseLossRequest) (*tesselv1.Loss, error) {
	return paging.Call(ctx, r.Timeout+lossTimeout, r.client.Admin().CloseLoss, req)
}

func allowUndatedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "allow-undated --reason TEXT", Short: "Let requests with no date run, though the retry of a lost one then runs again", Args: cobra.NoArgs,
		Long: "For 24 hours after a loss, a request under a caller's own id needs a date. End that sooner only once no caller will retry a request from before the loss.",
	}
	req := new(tesselv1.AllowUndatedRequest)
	siteFlag(cmd, &req.Site, "the site")
	cmd.Flags().StringVar(&req.Reason, "reason", "", "how you know that no such retry will come")
	by := byFlag(cmd)
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		loss, err := r.loss(ctx, req.Site)
		if err != nil {
			return err
		}
		req.By, req.LossUnixMs = *by, loss.UnixMs
		return emitAnswer(ctx, r, r.client.Admin().AllowUndated, req, render.Loss)
	})
}

func importKeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import [FILE]", Short: "Make keys used for good, so that every later claim of one is denied", Args: cobra.MaximumNArgs(1),
		Long: "Make keys used for good, so that every later claim of one is denied. This cannot be undone. With -, they come from standard input. With --complete, leave FILE out if there are none.\n\n" + keysFileHelp,
	}
	req := new(tesselv1.ImportKeysRequest)
	siteFlag(cmd, &req.Site, "the site that takes them")
	cmd.Flags().StringVar(&req.FromSite, "from-site", "", "the site whose name they begin with, if that is another")
	cmd.Flags().BoolVar(&req.Complete, "complete", false, "these are all that --from-site has used for the actions whose key home this site now is, so those may start")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if len(args) == 0 && !req.Complete {
			return errors.New("give a file of keys, or - for standard input")
		}
		from := req.FromSite
		if from == "" {
			status, err := r.site(ctx, req.Site)
			if err != nil {
				return err
			}
			from = status.Site
		}
		if len(args) > 0 {
			var err error
			if req.Keys, err = r.readKeys(ctx, args[0], from); err != nil {
				return err
			}
		}
		sum, err := r.importKeys(ctx, req)
		if err != nil {
			return err
		}
		return emit(r, sum, func(sum *tesselv1.ImportKeysResponse) string {
			return fmt.Sprintf("keys that are now used: %d; skipped, since the runtime made them: %d", sum.Used, sum.Skipped)
		})
	})
}

// importKeys takes any number.
func (r *remote) importKeys(ctx context.Context, all *tesselv1.ImportKeysRequest) (*tesselv1.ImportKeysResponse, error) {
	sum := new(tesselv1.ImportKeysResponse)
	for keys := range slices.Chunk(all.Keys, limits.ImportedKeys) {
		page, err := paging.Call(ctx, r.Timeout+lossTimeout, r.client.Admin().ImportKeys, &tesselv1.ImportKeysRequest{Site: all.Site, FromSite: all.FromSite, Keys: keys})
		if err != nil {
			return nil, fmt.Errorf("%w (after %d keys; it is safe to give them all again)", err, sum.Used+sum.Skipped)
		}
		sum.Used, sum.Skipped = sum.Used+page.Used, sum.Skipped+page.Skipped
	}
	if all.Complete {
		last := &tesselv1.ImportKeysRequest{Site: all.Site, FromSite: all.FromSite, Complete: true}
		if _, err := paging.Call(ctx, r.Timeout, r.client.Admin().ImportKeys, last); err != nil {
			return nil, err
		}
	}
	return sum, nil
}
