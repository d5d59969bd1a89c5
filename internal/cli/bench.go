package cli

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

// The load's own garbage collection would be counted against the servers, so make it rare.
const benchGCPercent = 400

// Later versions are measured against earlier ones: no flag here may change its name, meaning or default.
func benchCommand() *cobra.Command {
	var shape loadgen.Shape
	var rig loadgen.Rig
	var addresses []string
	cmd := &cobra.Command{
		Use: "bench", Short: "Put a checked load on a cluster, and print one line of figures", Args: cobra.NoArgs,
		Example: "  tessel bench --local --rate 50000\n  tessel bench --local --concurrency 4096 --server-cores 4\n  tessel bench --local --kill-at 10s --duration 20s\n  tessel bench --local --action http --concurrency 4096",
	}
	flags := cmd.Flags()
	shapeFlags(flags, &shape)
	rigFlags(flags, &rig)
	servers, credential := serverFlag(flags), credentialFlag(flags)
	own := flags.Bool("local", false, "start three servers in a temporary folder, and measure them too")
	windows := flags.Bool("windows", false, "before the figures, print the waits of each 5 s, a line each")
	listen := flags.String("listen", "", "with --server and --action http: the address at which the servers' target bench-http finds this process")
	cmd.MarkFlagsMutuallyExclusive("rate", "concurrency")
	cmd.MarkFlagsMutuallyExclusive("new", "skew")
	cmd.MarkFlagsMutuallyExclusive("local", "server")

	cmd.PreRunE = func(*cobra.Command, []string) (err error) {
		if flags.Changed("concurrency") {
			shape.Rate = 0
		}
		if shape.New && !flags.Changed("subjects") {
			shape.Subjects = shape.EnoughNew()
		}
		if shape.New {
			shape.Skew = 0
		}
		if !*own && rig != (loadgen.Rig{}) {
			return errors.New("--server-cores, --tls, --app, --kill-at and --freeze-at need --local")
		}
		if (*listen != "") != (!*own && shape.Action == loadgen.ByHTTP) {
			return errors.New("--action http needs --listen with a running cluster, and nothing else takes it")
		}
		if err := shape.Check(); err != nil {
			return err
		}
		addresses, err = servers()
		return errors.Join(err, rig.Check(shape))
	}
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) (err error) {
		debug.SetGCPercent(benchGCPercent)
		var figures loadgen.Figures
		if *own {
			figures, err = loadgen.Local(cmd.Context(), shape, rig)
		} else {
			figures, err = loadgen.Remote(cmd.Context(), shape, addresses, credential(), *listen)
		}
		if err != nil {
			return err
		}
		if figures.Behind() {
			cmd.PrintErrf("The generator fell behind its schedule by up to %v. The waits include that.\n", figures.Lag.Round(time.Millisecond))
		}
		if *windows {
			for _, window := range figures.Windows {
				fmt.Fprintln(cmd.OutOrStdout(), window)
			}
		}
		fmt.Fprintln(cmd.OutOrStdout(), figures)
		return figures.Err()
	})
	return cmd
}

func shapeFlags(flags *pflag.FlagSet, shape *loadgen.Shape) {
	flags.IntVar(&shape.Rate, "rate", 50_000, "open loop: requests a second")
	flags.IntVar(&shape.Concurrency, "concurrency", 0, "closed loop: requests in flight")
	flags.IntVar(&shape.Subjects, "subjects", 200_000, "how many subjects")
	flags.IntVar(&shape.Size, "size", 200, "bytes in each event")
	flags.Float64Var(&shape.Skew, "skew", 0.8, "Zipf exponent of the choice of subject, capped at 1% each; 0 is even")
	flags.DurationVar(&shape.Duration, "duration", time.Minute, "how long to measure")
	flags.DurationVar(&shape.Warmup, "warmup", 5*time.Second, "unmeasured load first, once the subjects are created")
	flags.DurationVar(&shape.Patience, "patience", 0, "for overload: give a request up this long after it is due, and count it as refused or late, not as an error")
	flags.Uint64Var(&shape.Seed, "seed", 1, "seed of the subjects chosen and the payloads")
	flags.StringVar((*string)(&shape.Action), "action", "", "open a commitment with each event, and wait for its settlement; its action runs in the servers (process) or calls this process (http)")
	flags.BoolVar(&shape.New, "new", false, "have each request create its subject; --subjects is then the most, by default enough for --rate, or 5 million")
	flags.BoolVar(&shape.IDs, "ids", false, "choose a random id of 36 bytes for each request")
	flags.BoolVar(&shape.Keys, "keys", false, "with --action: choose each commitment's idempotency key")
}

func rigFlags(flags *pflag.FlagSet, rig *loadgen.Rig) {
	flags.IntVar(&rig.ServerCores, "server-cores", 0, "with --local: pin each server to this many cores, and the load to the rest")
	flags.BoolVar(&rig.TLS, "tls", false, "with --local: use mutual TLS on every connection")
	flags.StringVar(&rig.App, "app", "", "with --local: load the kind bench of this file, in place of the built-in one")
	flags.DurationVar(&rig.KillAt, "kill-at", 0, "with --local: kill a server this far into the measured time")
	flags.DurationVar(&rig.FreezeAt, "freeze-at", 0, "with --local: freeze a server this far into the measured time")
}
