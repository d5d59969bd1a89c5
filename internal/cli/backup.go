package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/backup"
	"github.com/tessel-freight/tessel/internal/config"
	"github.com/tessel-freight/tessel/internal/durable"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/launch"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/show"
	"github.com/tessel-freight/tessel/internal/store"
)

func backupCommand() *cobra.Command {
	return group("backup", "Back up a running site, check a backup, or restore one", takeCommand(), verifyBackupCommand(), restoreCommand())
}

func takeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "take FILE", Short: "Write a backup of a running site to a new file", Args: cobra.ExactArgs(1)}
	rate := cmd.Flags().Uint32("rate", backup.DefaultRate, "MiB a second that the backup may read")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		if args[0] == "" || args[0] == "-" {
			return errors.New("a backup needs the name of a file, and cannot go to standard output")
		}
		return nil
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		var summary *pb.BackupSummary
		err := durable.Create(args[0], 0o600, func(file io.Writer) (err error) {
			summary, err = backup.Download(ctx, r.client.Admin(), r.Timeout, *rate, file)
			return err
		})
		if err != nil {
			return err
		}
		return emit(r, summary, show.Backup)
	})
}

// readCommand completes a command that reads a backup, from a file or standard input, and says what was in it.
func readCommand(cmd *cobra.Command, use func(context.Context, *backup.Reader) error) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = action(func(cmd *cobra.Command, args []string) error {
		from, _, err := openInput(cmd.Context(), args[0], cmd.InOrStdin())
		if err != nil {
			return err
		}
		defer from.Close()
		reader, err := backup.Open(cmd.Context(), from)
		if err != nil {
			return err
		}
		if err := use(cmd.Context(), reader); err != nil {
			return err
		}
		return emit(&remote{json: *asJSON, out: cmd.OutOrStdout()}, reader.Summary, show.Backup)
	})
	return cmd
}

func verifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify FILE", Short: "Check a backup's checksums and every hash chain, with no cluster"}
	return readCommand(cmd, func(ctx context.Context, from *backup.Reader) error {
		dir, err := os.MkdirTemp("", "tessel-verify-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		scratch, err := store.Open(store.Config{FS: env.Real().FS, Dir: dir, Site: from.Summary.Site})
		if err != nil {
			return err
		}
		return cmp.Or(from.Verify(ctx, scratch), scratch.Close())
	})
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "restore FILE", Short: "Fill the empty data folder of one founder of a new site from a backup",
		Long: "Stop the earlier site's servers first. Run this on one server only, with the settings of its tessel serve.\n" +
			"Then start it, and the site's other servers with empty data folders.",
		Example: "  tessel backup restore yard.backup --config tessel.yaml --name s1",
	}
	source := settingsFlags(cmd, config.ServerSettings())
	fromCluster := cmd.Flags().String("from-cluster", "", "the name of the backup's cluster, if the config has another")
	return readCommand(cmd, func(ctx context.Context, from *backup.Reader) error {
		s, err := config.LoadServer(source())
		if err != nil {
			return err
		}
		return node.Restore(ctx, node.Config{
			Cluster: s.Cluster, Site: s.Site, Name: s.Name, Servers: launch.Members(s.Servers), Shards: s.Shards, DataDir: s.DataDir, Env: env.Real(),
		}, from, *fromCluster)
	})
}
