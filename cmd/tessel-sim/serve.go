package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/gctune"
	"github.com/tessel-freight/tessel/internal/platform/threads"
	"github.com/tessel-freight/tessel/internal/sim/behaviour/serving"
	"github.com/tessel-freight/tessel/internal/sim/outside"
	"github.com/tessel-freight/tessel/internal/sim/process"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

func needs(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

type serverFlags struct {
	name, data, outside, rack           string
	peerListen, apiListen, apiAdvertise string
	peers                               []string
	founders, shards                    int
}

func serverCommand() *cobra.Command {
	var f serverFlags
	cmd := &cobra.Command{
		Use: "server FILE", Short: "Run one of a scenario's servers alone, with no faults", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.serve(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.name, "name", "", "which server this is: server1, server2, ...")
	flags.StringSliceVar(&f.peers, "peers", nil, "the peer `addresses` of all the scenario's servers, in order")
	flags.IntVar(&f.founders, "founders", 0, "how many of a site's servers found it; the rest join (default: all)")
	flags.IntVar(&f.shards, "shards", 0, "how many shards each site has (default: as for tessel serve)")
	flags.StringVar(&f.data, "data", "", "the data `folder`")
	flags.StringVar(&f.rack, "rack", "", "a `label` for servers that fail together, such as those of one machine")
	flags.StringVar(&f.outside, "outside", "", "the `address` of the outside system")
	flags.StringVar(&f.peerListen, "peer-listen", "", "the `address` to listen on for peers (default: its own in --peers)")
	flags.StringVar(&f.apiListen, "api-listen", "", "the `address` to listen on for the API")
	flags.StringVar(&f.apiAdvertise, "api-advertise", "", "the `address` at which callers reach the API (default: --api-listen)")
	needs(cmd, "name", "peers", "data", "outside", "api-listen")
	return cmd
}

func serverNumber(plan *scenario.Plan, name string) (uint32, error) {
	number := slices.IndexFunc(plan.Groups["servers"].Servers, func(server uint32) bool { return plan.ServerName(server) == name })
	if number < 0 {
		return 0, fmt.Errorf("the scenario's servers are server1 to server%d, and not %q", plan.Servers, name)
	}
	return uint32(number), nil
}

func (f *serverFlags) serve(cmd *cobra.Command, file string) error {
	job, err := readJob(cmd, file, "")
	if err != nil {
		return err
	}
	plan := job.Plan
	number, err := serverNumber(plan, f.name)
	switch {
	case err != nil:
		return err
	case len(f.peers) != plan.Servers:
		return fmt.Errorf("the scenario has %d servers, and --peers has %d", plan.Servers, len(f.peers))
	case f.data == "":
		return errors.New("--data is empty")
	}
	cfg := serving.Config(plan, number, f.peers)
	if f.founders > 0 && f.founders < len(cfg.Servers) {
		cfg.Servers, cfg.Contacts = cfg.Servers[:f.founders], cfg.Servers[f.founders:]
		if slices.ContainsFunc(cfg.Servers, func(founder node.Member) bool { return founder.Name == cfg.Name }) {
			cfg.Contacts = nil // A founder would wait for them.
		}
	}
	cfg.DataDir, cfg.APIListen, cfg.APIAdvertise = f.data, f.apiListen, f.apiAdvertise
	cfg.PeerListen, cfg.Rack, cfg.Shards = cmp.Or(f.peerListen, cfg.PeerListen), f.rack, f.shards
	cfg.Env, cfg.Log = env.Real(), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	go gctune.Tune(cmd.Context())
	go threads.Follow(cmd.Context())
	server, err := serving.Start(cfg, plan, f.outside, nil)
	if err != nil {
		return err
	}
	select {
	case <-cmd.Context().Done():
	case err = <-server.Failed():
	}
	return errors.Join(err, server.Close())
}

func outsideCommand() *cobra.Command {
	var listen, recordDir string
	cmd := &cobra.Command{
		Use: "outside", Short: "Run the outside system alone, until it is interrupted after the audit", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			system, err := outside.Start(env.Real(), listen, record.Dir(recordDir))
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.ErrOrStderr(), "the outside system listens on", system.Address())
			<-cmd.Context().Done()
			return system.Close()
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "", "the `address` to listen on")
	cmd.Flags().StringVar(&recordDir, "record", "", "the `folder` of the record")
	needs(cmd, "listen", "record")
	return cmd
}

// startSteered is a process.StartServer.
func startSteered(at process.Berth) (process.Server, error) {
	cfg := serving.Config(at.Plan, at.Number, at.Peers)
	cfg.DataDir, cfg.APIListen, cfg.Env, cfg.Log, cfg.TLS = at.DataDir, at.APIListen, at.Env, at.Log, at.TLS
	return serving.Start(cfg, at.Plan, at.OutsideAddress, nil)
}
