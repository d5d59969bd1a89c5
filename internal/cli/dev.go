package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/cli/crane"
	"github.com/tessel-freight/tessel/internal/cli/demo"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node/config"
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
	var options devcluster.Options
	cmd := &cobra.Command{Use: "dev", Short: "Run three servers, a tractor and a stand-in crane on this machine", Args: cobra.NoArgs}
	cmd.Flags().IntVar(&options.FirstPort, "port", devPort, "the first of four API ports, or 0 for any free ones")
	cmd.Flags().StringVar(&options.Dir, "data", "", "keep the data in this folder, instead of deleting it on exit")
	cmd.Flags().StringVar(&options.App, "app", "", "a TypeScript or JavaScript file whose kinds to host")
	onBoard := cmd.Flags().String("on-board", subject.LogKind, "the kind of the tractor's subject")
	laneTime := cmd.Flags().Duration("lane-time", 20*time.Second, "the tractor is online for this long, and then offline for as long; 0 keeps it online")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		outliveOutput(cmd, args)
		if last := math.MaxUint16 - devcluster.Size; options.FirstPort < 0 || options.FirstPort > last {
			return fmt.Errorf("--port must be from 0 to %d", last)
		}
		return nil
	}
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		d := &dev{out: cmd.OutOrStdout(), options: options, onBoard: *onBoard}
		return d.run(cmd.Context(), *laneTime)
	})
	return cmd
}

// dev is all that `tessel dev` runs.
type dev struct {
	out          io.Writer
	options      devcluster.Options
	crane        *crane.Crane
	cluster      *devcluster.Cluster
	tractor      *devcluster.Tractor
	workerConfig string
	onBoard      string
}

func (d *dev) run(ctx context.Context, laneTime time.Duration) (err error) {
	if d.crane, err = crane.Start(); err != nil {
		return err
	}
	defer d.crane.Close()
	d.options.Targets = d.crane.Targets()
	d.options.Prepare = func(cmd *exec.Cmd) { cmd.Env = append([]string{"CRANE_URL=" + d.crane.URL}, cmd.Env...) }
	d.options.Adjust = devcluster.WithoutBackup
	if d.cluster, err = devcluster.Start(ctx, d.options); errors.Is(err, devcluster.ErrPort) {
		return fmt.Errorf("%w; --port moves the servers", err)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	if d.workerConfig, err = d.cluster.WriteWorkerConfig("worker"); err != nil {
		return err
	}
	if err := d.startTractor(ctx); err != nil {
		return err
	}
	d.listParts()
	d.suggestCommands()
	return d.tend(ctx, laneTime)
}

func (d *dev) startTractor(ctx context.Context) (err error) {
	port := 0
	if d.options.FirstPort != 0 {
		port = d.options.FirstPort + devcluster.Size
	}
	if d.tractor, err = d.cluster.NewTractor("tractor-9", "edge", port, func(settings *config.Tractor) {
		if settings.Targets = d.options.Targets; d.onBoard != subject.LogKind {
			settings.Subject, settings.App = subject.ID{Site: devcluster.Site, Kind: d.onBoard, Name: settings.Name}.String(), d.cluster.App
			settings.AppEnv = d.cluster.AppEnv()
		}
	}); err != nil {
		return err
	}
	if err := d.tractor.Start(); err != nil {
		return err
	}
	return d.tractor.AwaitHolding(ctx)
}

// tend drives the tractor in and out of the Wi-Fi, and restarts what dies, until ctx ends.
func (d *dev) tend(ctx context.Context, laneTime time.Duration) error {
	lanes, online := time.Tick(laneTime), true
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-lanes:
			online = !online
			d.tractor.SetWiFi(online)
			if online {
				fmt.Fprintln(d.out, d.tractor.Name, "is back in the Wi-Fi, and syncs")
			} else {
				fmt.Fprintln(d.out, d.tractor.Name, "has dropped off in the lanes, and works on")
			}
		case <-time.After(restartGap):
		}
		if err := d.revive(); err != nil {
			return err
		}
	}
}

func (d *dev) revive() error {
	processes := []*devcluster.Process{d.tractor.Process}
	for _, s := range d.cluster.Servers {
		processes = append(processes, s.Process)
	}
	for _, p := range processes {
		if p.Running() {
			continue
		}
		if err := p.Start(); err != nil {
			return err
		}
		fmt.Fprintf(d.out, "%s died, and is now process %d. Its log is %s\n", p.Name, p.PID(), render.Text(p.LogPath))
	}
	return nil
}

func (d *dev) listParts() {
	part := func(name, format string, args ...any) {
		fmt.Fprintf(d.out, "  %-9s %s\n", name, fmt.Sprintf(format, args...))
	}
	fmt.Fprintf(d.out, "Site %q is up, with gRPC and HTTP/JSON on each address.\n\n", devcluster.Site)
	for _, s := range d.cluster.Servers {
		part(s.Name, "%s  (process %d)", s.API, s.PID())
	}
	part(d.tractor.Name, "%s  (process %d, a tractor)", d.tractor.API, d.tractor.PID())
	part("console", "http://%s/", d.cluster.Servers[1].API)
	if token, err := os.ReadFile(d.tractor.TokenFile); err == nil {
		part("on board", "http://%s/#api-token=%s", d.tractor.API, strings.TrimSpace(string(token)))
	}
	part(crane.TargetName, "%s", d.crane.URL)
	fate := "deleted on exit"
	if d.options.Dir != "" {
		fate = "kept"
	}
	part("data", "%s  (%s)", render.Text(d.cluster.Dir), fate)
	part("worker", "%s  (settings for a worker with your own kinds)", render.Text(d.workerConfig))
}

func (d *dev) suggestCommands() {
	fmt.Fprint(d.out, "\nTry, in another terminal:\n\n")
	if d.options.FirstPort != devPort {
		fmt.Fprintf(d.out, "  export %s=%s\n", serverVariable, strings.Join(d.cluster.Addresses(), ","))
	}
	victim, survivor := d.cluster.Servers[0], d.cluster.Servers[1]
	fmt.Fprintf(d.out, `  tessel subject send %[1]s append '{"events":[{"type":"assigned","data":{"container":"K-4471"}}],"commitments":[{"target":"crane","data":{"container":"K-4471"}}]}'
  tessel subject describe %[1]s
  tessel commitment list
  curl http://%[2]s/v1/journal/%[1]s
  curl %[3]s   # the calls that the crane has had
  kill -9 %[4]d   # %[5]s's subjects move, and it is started again
  tessel subject send %[6]s append '{"events":[{"type":"moved"}]}' --id move-1 --server %[7]s --api-token-file %[8]s   # on board, offline too
  tessel host list

Press Ctrl-C to stop.
`, devcluster.Site+"/log/tractor-17", survivor.API, d.crane.URL, victim.PID(), victim.Name, d.tractor.Subject, d.tractor.API, "'"+strings.ReplaceAll(render.Text(d.tractor.TokenFile), "'", `'\''`)+"'")
}
