package cli

import (
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/server"
	"github.com/tessel-freight/tessel/worker"
)

func serveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "serve", Short: "Run one server", Args: cobra.NoArgs, Example: "  tessel serve --config tessel.yaml --name s1"}
	cmd.Annotations = map[string]string{runsUnattended: "yes"}
	source := settingsFlags(cmd, config.ServerSettings())
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		settings, err := config.LoadServer(source())
		if err != nil {
			return err
		}
		return server.Run(cmd.Context(), settings)
	})
	return cmd
}

func workCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "work", Short: "Run one worker, which hosts an app's kinds and stores nothing", Args: cobra.NoArgs,
		Example: "  tessel work --config worker.yaml --app yard.ts", Annotations: map[string]string{runsUnattended: "yes"},
	}
	source := settingsFlags(cmd, config.WorkerSettings())
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		settings, err := config.LoadWorker(source())
		if err != nil {
			return err
		}
		return worker.Run(cmd.Context(), settings)
	})
	return cmd
}

func foundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "found", Short: "Say that a site is new, on the machine of its first founder", Args: cobra.NoArgs,
		Long: "Say that a site is new, on the machine of its first founder by name, and with that server's settings.\n" +
			"Every new site waits for this, since founders that have lost their disks look just like new ones.\n" +
			"The founding uses it up. Never put it in a script that runs at each start.",
		Example: "  tessel server found --config tessel.yaml",
	}
	source := settingsFlags(cmd, config.ServerSettings())
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		settings, err := config.LoadServer(source())
		if err == nil {
			err = server.Found(settings)
		}
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%s may found the site %s, once all its founders run.\n", settings.Name, settings.Site)
		}
		return err
	})
	return cmd
}

func edgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "edge", Short: "Run one tractor, which works on without a network", Args: cobra.NoArgs,
		Example:     "  tessel edge --name t17 --subject yard/log/t17 --uplinks 127.0.0.1:7411,127.0.0.1:7412 --data-dir t17",
		Annotations: map[string]string{runsUnattended: "yes"},
	}
	source := settingsFlags(cmd, config.TractorSettings())
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		settings, err := config.LoadTractor(source())
		if err != nil {
			return err
		}
		if os.Getenv("GOMAXPROCS") == "" { // Each core takes memory, and one subject has no use for many.
			runtime.GOMAXPROCS(min(2, runtime.GOMAXPROCS(0)))
		}
		return edge.Run(cmd.Context(), settings)
	})
	return cmd
}
