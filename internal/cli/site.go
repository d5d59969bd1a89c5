package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const progressEvery = 200 * time.Millisecond

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status [SITE...]", Short: "Say how each site is, and what anything in it waits for"}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, sites []string) error {
		all, healthy := len(sites) == 0, true
		if all {
			sites = []string{""}
		}
		for i := 0; i < len(sites); i++ {
			status, err := r.site(ctx, sites[i])
			if err == nil {
				err = emit(r, status, render.Site)
			}
			if err != nil {
				return err
			}
			if healthy = healthy && len(status.Problems) == 0; all && i == 0 {
				sites = append(sites, slices.DeleteFunc(status.OtherSites, func(name string) bool { return name == status.Site })...)
			}
		}
		if !healthy {
			return errors.New("not all is well")
		}
		return nil
	})
}

func (r *remote) site(ctx context.Context, name string) (*tesselv1.SiteStatus, error) {
	return paging.Call(ctx, r.Timeout, r.client.Admin().GetSite, &tesselv1.GetSiteRequest{Site: name})
}

func serverCommand() *cobra.Command {
	return group("server", "Found a site, and drain, remove and abandon its servers",
		foundCommand(),
		abandonCommand(),
		serverStateCommand("drain", "Move a server's subjects and leaders away, so that it is safe to stop", tesselv1.AdminClient.DrainServer,
			func(h *tesselv1.HostStatus) bool { return h.SafeToStop || h.Drained && !h.Heard }),
		serverStateCommand("undrain", "Put a drained server back to work", tesselv1.AdminClient.UndrainServer,
			func(*tesselv1.HostStatus) bool { return true }),
		serverStateCommand("remove", "Drain a server and rebuild its replicas elsewhere, for good", tesselv1.AdminClient.RemoveServer,
			func(h *tesselv1.HostStatus) bool { return h.State == tesselv1.ServerState_REMOVED }))
}

type serverCall func(tesselv1.AdminClient, context.Context, *tesselv1.ServerRequest, ...grpc.CallOption) (*tesselv1.SiteStatus, error)

func serverStateCommand(verb, summary string, call serverCall, finished func(*tesselv1.HostStatus) bool) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " NAME", Short: summary, Args: cobra.ExactArgs(1)}
	var site string
	siteFlag(cmd, &site, "the server's site")
	detach := cmd.Flags().Bool("no-wait", false, "return once it is decided; it goes on in any case")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		ask := func(ctx context.Context, req *tesselv1.ServerRequest, _ ...grpc.CallOption) (*tesselv1.SiteStatus, error) {
			return call(r.client.Admin(), ctx, req)
		}
		status, err := paging.Call(ctx, r.Timeout, ask, &tesselv1.ServerRequest{Site: site, Server: args[0]})
		// An older map says nothing of this decision, whether it shows the server active or safe to stop.
		follow := &tesselv1.GetSiteRequest{Site: status.GetSite(), MapVersion: status.GetDecidedIn()}
		for shown, begun := "", follow.MapVersion > 0; err == nil; status, err = r.progress(ctx, follow) {
			stale := status.MapVersion < follow.MapVersion
			if follow.MapVersion = max(follow.MapVersion, status.MapVersion); stale && *detach {
				return nil
			}
			if i := slices.IndexFunc(status.Hosts, func(h *tesselv1.HostStatus) bool { return h.Name == args[0] }); i >= 0 && !stale {
				host := status.Hosts[i]
				if line := render.Progress(host); line != shown {
					shown, err = line, emit(r, host, render.Progress)
				}
				active := host.State == tesselv1.ServerState_ACTIVE
				if err != nil || *detach || finished(host) {
					return err
				}
				if begun && active {
					return fmt.Errorf("%s was undrained meanwhile", args[0])
				}
				begun = !active
			}
			if !syncx.Sleep(ctx, progressEvery) {
				return ctx.Err()
			}
		}
		return err
	})
}

func (r *remote) progress(ctx context.Context, req *tesselv1.GetSiteRequest) (*tesselv1.SiteStatus, error) {
	status, err := paging.Call(ctx, r.Timeout, r.client.Admin().GetSite, req)
	if refusal.Is(err, refusal.Unavailable) {
		err = refusal.New(refusal.Unavailable, "the decision is saved and goes on, but no server says how far it has come: %s", refusal.From(err).Reason)
	}
	return status, err
}

func hostCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List a site's servers, workers and tractors, with each tractor's link and backlog", Args: cobra.NoArgs}
	var site string
	siteFlag(list, &site, "the site")
	return group("host", "See the hosts of a site", remoteCommand(list, func(ctx context.Context, r *remote, _ []string) error {
		status, err := r.site(ctx, site)
		if err != nil {
			return err
		}
		return emit(r, &tesselv1.SiteStatus{Site: status.Site, Hosts: status.Hosts, Tractors: status.Tractors}, render.Hosts)
	}), hostVersionsCommand())
}

func hostVersionsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "versions", Short: "Show which hosts run which code, and the versions that it reads and writes", Args: cobra.NoArgs}
	var site string
	siteFlag(cmd, &site, "the site")
	return remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		status, err := r.site(ctx, site)
		if err != nil {
			return err
		}
		behind := slices.DeleteFunc(status.Tractors, func(t *tesselv1.TractorStatus) bool { return t.CannotRead == "" })
		return emit(r, &tesselv1.SiteStatus{Site: status.Site, Code: status.Code, Tractors: behind}, render.Code)
	})
}
