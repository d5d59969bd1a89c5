// Failover puts a checked load with commitments on a site, and reports the time away of each fault that it meets.
//
// With --local it starts the site and makes the faults. With --server it only watches: a server that
// stops answering for a second is a fault, whatever was done to it. See docs/reference/performance.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

// plan is what the flags ask for.
type plan struct {
	loadgen.Shape
	commitEvery, owing int
	httpRate           int
	bays, bayKiB       int
	bayRate            int
	servers            []string
	listen             string
	program, fault     string
	size, serverCores  int
	tractors, workers  int
	faultCount         int
	cold, together     bool
	every, down        time.Duration
	actionTime         time.Duration
	dir                string
}

func main() {
	debug.SetGCPercent(400) // The load's own collections would count against the servers.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	p, err := parse(os.Args[1:])
	if err == nil {
		err = p.run(ctx, os.Stdout)
	}
	if stop(); err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "failover:", err)
		os.Exit(1)
	}
}

func parse(args []string) (*plan, error) {
	p := &plan{Shape: loadgen.Shape{Size: 200, Skew: 0.8}}
	flags := pflag.NewFlagSet("failover", pflag.ContinueOnError)
	flags.IntVar(&p.Rate, "rate", 50_000, "requests a second through the Go client")
	flags.IntVar(&p.Subjects, "subjects", 200_000, "how many subjects they go to")
	flags.DurationVar(&p.Duration, "duration", time.Minute, "how long to measure")
	flags.DurationVar(&p.Warmup, "warmup", 5*time.Second, "unmeasured load first")
	flags.Uint64Var(&p.Seed, "seed", 1, "seed of the subjects chosen and the payloads")
	flags.IntVar(&p.commitEvery, "commit-every", 100, "one request in so many opens a commitment to the target crane; 0 for none")
	flags.DurationVar(&p.actionTime, "action-time", 100*time.Millisecond, "how long the crane takes, so that a fault meets calls under way")
	flags.IntVar(&p.owing, "owing", 0, "so many subjects first open a commitment to the target closed, which must refuse connections")
	flags.IntVar(&p.httpRate, "http-rate", 500, "requests a second by HTTP/JSON, to any server")
	flags.IntVar(&p.bays, "bays", 0, "how many subjects of the typed kind bay to keep busy too")
	flags.IntVar(&p.bayKiB, "bay-kib", 1024, "the size of a bay's state")
	flags.IntVar(&p.bayRate, "bay-rate", 3000, "requests a second for all bays")
	flags.StringSliceVar(&p.servers, "server", nil, "the API address of every server of a running site")
	flags.StringVar(&p.listen, "listen", "127.0.0.1:0", "where the target crane listens; with --server, their settings must name it")
	flags.StringVar(&p.program, "local", "", "start servers of this program, which is built from ./failover/host")
	flags.IntVar(&p.size, "site-size", devcluster.Size, "with --local: how many servers, on three racks")
	flags.IntVar(&p.serverCores, "server-cores", 0, "with --local: pin each server to this many cores")
	flags.IntVar(&p.workers, "workers", 0, "with --local: run the bays on so many workers")
	flags.IntVar(&p.tractors, "tractors", 0, "with --local: also send 20 requests a second to each of so many tractors")
	flags.StringVar(&p.fault, "fault", "freeze", "with --local: kill or freeze, for each server and worker in turn")
	flags.IntVar(&p.faultCount, "faults", 0, "with --local: make so many faults, and measure for as long as they take")
	flags.BoolVar(&p.cold, "cold", false, "with --fault kill: drop the victim's files from the page cache, as a loss of power does")
	flags.BoolVar(&p.together, "together", false, "with --local: hit all processes at once, and report how soon after their return the load is calm")
	flags.DurationVar(&p.every, "every", 10*time.Second, "with --local: the time from one fault to the next")
	flags.DurationVar(&p.down, "down", 2*time.Second, "with --local: how long a fault lasts")
	flags.StringVar(&p.dir, "dir", "", "with --local: keep the logs and data in this folder")
	if err := flags.Parse(args); err != nil {
		return nil, err
	}
	switch {
	case (p.program == "") == (len(p.servers) == 0):
		return nil, errors.New("give either --local or --server")
	case p.program == "" && p.serverCores+p.workers+p.tractors+p.faultCount > 0, p.program == "" && p.together:
		return nil, errors.New("--server-cores, --workers, --tractors, --faults and --together need --local")
	case p.size < devcluster.Size, p.size > devcluster.Size && (p.program == "" || p.serverCores > 0):
		return nil, errors.New("--site-size must be at least 3, and more needs --local without --server-cores")
	case p.cold && (p.program == "" || p.fault != "kill"):
		return nil, errors.New("--cold needs --local and --fault kill")
	case p.faultCount > 0 && flags.Changed("duration"):
		return nil, errors.New("give either --faults or --duration")
	case p.fault != "kill" && p.fault != "freeze":
		return nil, fmt.Errorf("--fault is %q; it must be kill or freeze", p.fault)
	case p.down < leastOutage+2*pollEvery || p.every <= p.down+aftermath/2:
		return nil, fmt.Errorf("--down must be at least %v, and --every over %v longer", leastOutage+2*pollEvery, aftermath/2)
	case min(p.commitEvery, p.owing, p.httpRate, p.bays, p.bayKiB, p.serverCores, p.workers, p.tractors, p.faultCount) < 0 || p.owing > p.Subjects:
		return nil, errors.New("no count may be negative, and --owing may not pass --subjects")
	}
	if p.faultCount > 0 {
		p.Duration = firstFaultAfter + time.Duration(p.faultCount)*p.every
	}
	return p, p.Check()
}
