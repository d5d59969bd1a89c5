package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/crane"
	"github.com/tessel-freight/tessel/internal/demo"
	"github.com/tessel-freight/tessel/internal/local"
	"github.com/tessel-freight/tessel/internal/show"
)

const (
	devPort = 7411
	// restartGap is how often dead servers are looked for, and so keeps one that cannot start from spinning.
	restartGap = 2 * time.Second
)

// outliveOutput lets a command clean up even if its output was piped to one that has ended.
func outliveOutput(*cobra.Command, []string) { signal.Ignore(syscall.SIGPIPE) }

func demoCommand() *cobra.Command {
	return &cobra.Command{
		Use: "demo", Short: "Watch a commitment outlive the crash of its server", Args: cobra.NoArgs, PreRun: outliveOutput,
		RunE: action(func(cmd *cobra.Command, _ []string) error { return demo.Run(cmd.Context(), cmd.OutOrStdout()) }),
	}
}

func devCommand() *cobra.Command {
	var options local.Options
	cmd := &cobra.Command{Use: "dev", Short: "Run three servers, a tractor and a stand-in crane on this machine", Args: cobra.NoArgs}
	cmd.Flags().IntVar(&options.FirstPort, "port", devPort, "the first of four API ports, or 0 for any free ones")
	cmd.Flags().StringVar(&options.Dir, "data", "", "keep the data in this folder, instead of deleting it on exit")
	laneTime := cmd.Flags().Duration("lane-time", 20*time.Second, "the tractor is online for this long, and then offline for as long; 0 keeps it online")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		outliveOutput(cmd, args)
		if last := math.MaxUint16 - local.Size; options.FirstPort < 0 || options.FirstPort > last {
			return fmt.Errorf("--port must be from 0 to %d", last)
		}
		return nil
	}
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		return runDev(cmd.Context(), cmd.OutOrStdout(), options, *laneTime)
	})
	return cmd
}

func runDev(ctx context.Context, out io.Writer, options local.Options, laneTime time.Duration) (err error) {
	standIn, err := crane.Start()
	if err != nil {
		return err
	}
	defer standIn.Close()
	options.Targets = standIn.Targets()
	cluster, err := local.Start(ctx, options)
	if errors.Is(err, local.ErrPort) {
		return fmt.Errorf("%w; --port moves the servers", err)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()

	tractor, err := startTractor(ctx, cluster, options)
	if err != nil {
		return err
	}

	welcome(out, cluster, tractor, standIn, options)
	lanes, online := time.Tick(laneTime), true
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-lanes:
			online = !online
			tractor.SetWiFi(online)
			fmt.Fprintln(out, tractor.Name, map[bool]string{true: "is back in the Wi-Fi, and syncs", false: "has dropped off in the lanes, and works on"}[online])
		case <-time.After(restartGap):
		}
		if err := revive(out, cluster, tractor); err != nil {
			return err
		}
	}
}

func startTractor(ctx context.Context, cluster *local.Cluster, options local.Options) (*local.Tractor, error) {
	port := 0
	if options.FirstPort != 0 {
		port = options.FirstPort + local.Size
	}
	tractor, err := cluster.AddTractor("tractor-9", port, options.Targets)
	if err != nil {
		return nil, err
	}
	return tractor, tractor.AwaitHolding(ctx)
}

func revive(out io.Writer, cluster *local.Cluster, tractor *local.Tractor) error {
	processes := []*local.Process{tractor.Process}
	for _, s := range cluster.Servers {
		processes = append(processes, s.Process)
	}
	for _, s := range processes {
		if s.Running() {
			continue
		}
		if err := s.Start(); err != nil {
			return err
		}
		fmt.Fprintf(out, "%s died, and is now process %d. Its log is %s\n", s.Name, s.PID(), show.Text(s.LogPath))
	}
	return nil
}

func welcome(out io.Writer, cluster *local.Cluster, tractor *local.Tractor, standIn *crane.Crane, options local.Options) {
	fmt.Fprintf(out, "Site %q is up, with gRPC and HTTP/JSON on each address.\n\n", local.Site)
	for _, s := range cluster.Servers {
		fmt.Fprintf(out, "  %-9s %s  (process %d)\n", s.Name, s.API, s.PID())
	}
	fmt.Fprintf(out, "  %-9s %s  (process %d, a tractor)\n", tractor.Name, tractor.API, tractor.PID())
	fate := "deleted on exit"
	if options.Dir != "" {
		fate = "kept"
	}
	fmt.Fprintf(out, "  %-9s http://%s/\n", "console", cluster.Servers[1].API)
	fmt.Fprintf(out, "  %-9s %s\n  %-9s %s  (%s)\n\nTry, in another terminal:\n\n", crane.TargetName, standIn.URL, "data", show.Text(cluster.Dir), fate)
	if options.FirstPort != devPort {
		fmt.Fprintf(out, "  export %s=%s\n", serverVariable, strings.Join(cluster.Addresses(), ","))
	}
	fmt.Fprintf(out, `  tessel subject send %[1]s append '{"events":[{"type":"assigned","data":{"container":"K-4471"}}],"commitments":[{"target":"crane","data":{"container":"K-4471"}}]}'
  tessel subject describe %[1]s
  tessel commitment list
  curl http://%[2]s/v1/journal/%[1]s
  curl %[3]s   # the calls that the crane has had
  kill -9 %[4]d   # %[5]s's subjects move, and it is started again
  tessel subject send %[6]s append '{"events":[{"type":"moved"}]}' --server %[7]s   # on board, offline too
  tessel host list

Press Ctrl-C to stop.
`, local.Site+"/log/tractor-17", cluster.Servers[1].API, standIn.URL, cluster.Servers[0].PID(), cluster.Servers[0].Name, tractor.Subject, tractor.API)
}
