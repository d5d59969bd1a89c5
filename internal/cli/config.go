package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/node/config"
)

func configCommand() *cobra.Command {
	return group("config", "Check or print settings without starting anything",
		configVerb("check", "Report every mistake in the settings", func(any) ([]byte, error) { return []byte("The settings are valid.\n"), nil }),
		configVerb("print", "Print the settings in effect, with defaults and overrides", config.Format))
}

func configVerb(name, summary string, report func(settings any) ([]byte, error)) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	source := settingsFlags(cmd, append(config.ServerSettings(), config.TractorSettings()...))
	forWorker := cmd.Flags().Bool("worker", false, "the settings are a worker's")
	forTractor := cmd.Flags().Bool("tractor", false, "the settings are a tractor's")
	cmd.MarkFlagsMutuallyExclusive("worker", "tractor")
	load := func() (any, error) {
		if *forTractor {
			settings, err := config.LoadTractor(source())
			return settings.Redacted(), err
		}
		if *forWorker {
			return config.LoadWorker(source())
		}
		settings, err := config.LoadServer(source())
		return settings.Redacted(), err
	}
	cmd.RunE = action(func(cmd *cobra.Command, _ []string) error {
		settings, err := load()
		if err != nil {
			return err
		}
		text, err := report(settings)
		if err == nil {
			_, err = cmd.OutOrStdout().Write(text)
		}
		return err
	})
	return cmd
}

// settingsFlags adds a flag for the file and for each setting, and returns a function that reads them.
func settingsFlags(cmd *cobra.Command, settings []config.Setting) func() (string, config.Flags) {
	flags := cmd.Flags()
	path := flags.StringP("config", "c", "", "the YAML file of settings")
	for _, s := range settings {
		if flags.Lookup(s.Flag()) != nil {
			continue // Servers and tractors share it.
		}
		help := fmt.Sprintf("%s [$%s]", s.Help, s.Variable())
		if s.Switch {
			flags.Bool(s.Flag(), false, help)
		} else {
			flags.String(s.Flag(), "", help)
			flags.Lookup(s.Flag()).Annotations = map[string][]string{clearsSetting: nil}
		}
	}
	return func() (string, config.Flags) {
		given := config.Flags{}
		for _, s := range settings {
			if flag := flags.Lookup(s.Flag()); flag.Changed {
				given[s.Key] = flag.Value.String()
			}
		}
		return *path, given
	}
}
