package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/node/launch"
	"github.com/tessel-freight/tessel/internal/platform/atomicfile"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/s3"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

func backupCommand() *cobra.Command {
	return group("backup", "Back up a running site, check a backup, or restore one",
		takeCommand(), verifyBackupCommand(), restoreCommand(), listBackupsCommand(), deleteBackupCommand())
}

func takeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "take [FILE]", Short: "Write a backup of a running site to a new file, or to its archive", Args: cobra.MaximumNArgs(1)}
	rate := cmd.Flags().Uint32("rate", backup.DefaultRate, "MiB a second that the backup may read")
	toArchive := cmd.Flags().Bool("to-archive", false, "write it to the site's archive, which has most of it already")
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		switch {
		case *toArchive == (len(args) == 1) || !*toArchive && archive.IsAddress(args[0]):
			return errors.New("a backup needs either the name of a file or --to-archive")
		case !*toArchive && (args[0] == "" || args[0] == "-"):
			return errors.New("a backup needs the name of a file, and cannot go to standard output")
		}
		return nil
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) (err error) {
		var summary *pb.BackupSummary
		if *toArchive {
			summary, err = backup.TakeToArchive(ctx, r.client.Admin(), r.Timeout, *rate)
		} else {
			err = atomicfile.Create(args[0], 0o600, func(file io.Writer) (err error) {
				summary, err = backup.Download(ctx, r.client.Admin(), r.Timeout, *rate, file)
				return err
			})
		}
		if err != nil {
			return err
		}
		return emitBackup(r, summary)
	})
}

// emitBackup fails for a backup that diverged, and for one with gaps, unless it has just been restored.
func emitBackup(r *remote, summary *pb.BackupSummary) error {
	if err := cmp.Or(emit(r, summary, render.Backup), backup.CheckReplay(summary)); err != nil || summary.MissingSegments == 0 || summary.EpochFloor > 0 {
		return err
	}
	return fmt.Errorf("the backup can be restored, but lacks %d segments that are lost or damaged", summary.MissingSegments)
}

// openCatalog finds a site's backups in the archive at an address.
type openCatalog func(ctx context.Context, address string) (backup.Catalog, error)

// catalogFlags adds --cluster and --site.
func catalogFlags(cmd *cobra.Command) openCatalog {
	cluster, site := cmd.Flags().String("cluster", "", "with an archive: the cluster's name"), cmd.Flags().String("site", "", "with an archive: the site's name")
	return func(ctx context.Context, address string) (backup.Catalog, error) {
		if *cluster == "" || *site == "" {
			return backup.Catalog{}, errors.New("an archive may hold many sites, so give --cluster and --site")
		}
		objects, err := s3.Open(ctx, address)
		return backup.Catalog{Store: objects, Cluster: *cluster, Site: *site}, errors.Join(err, subject.CheckLabel("cluster", *cluster), subject.CheckLabel("site", *site))
	}
}

// readCommand completes a command that reads a backup, from a file, standard input or an archive, and says what was in it.
func readCommand(cmd *cobra.Command, catalog openCatalog, use func(context.Context, *backup.Reader) error) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	name := cmd.Flags().String("backup", "", "with an archive: a name from tessel backup list (default: the newest)")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = action(func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		read := func(reader *backup.Reader, err error) error {
			if err != nil {
				return err
			}
			defer reader.Close()
			if err := use(ctx, reader); err != nil {
				return err
			}
			return emitBackup(&remote{json: *asJSON, out: cmd.OutOrStdout()}, reader.Summary)
		}
		if archive.IsAddress(args[0]) {
			backups, err := catalog(ctx, args[0])
			if err != nil {
				return err
			}
			return read(backups.Open(ctx, *name))
		}
		if *name != "" {
			return errors.New("--backup picks one from an archive, and a file holds only one")
		}
		from, _, err := openInput(ctx, args[0], cmd.InOrStdin())
		if err != nil {
			return err
		}
		defer from.Close()
		return read(backup.Open(ctx, from))
	})
	return cmd
}

func listBackupsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list ARCHIVE", Short: "List a site's backups in an archive, oldest first", Args: cobra.ExactArgs(1)}
	catalog, asJSON := catalogFlags(cmd), cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = action(func(cmd *cobra.Command, args []string) error {
		backups, err := catalog(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		list, err := backups.List(cmd.Context())
		if list == nil {
			return err
		}
		return cmp.Or(emit(&remote{json: *asJSON, out: cmd.OutOrStdout()}, list, render.Backups), err)
	})
	return cmd
}

func deleteBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete ARCHIVE NAME", Short: "Delete a backup from an archive, and keep the site's history", Args: cobra.ExactArgs(2)}
	catalog := catalogFlags(cmd)
	cmd.RunE = action(func(cmd *cobra.Command, args []string) error {
		backups, err := catalog(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return backups.Delete(cmd.Context(), args[1])
	})
	return cmd
}

func verifyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify FILE|ARCHIVE", Short: "Check a backup's checksums and every hash chain, with no cluster"}
	return readCommand(cmd, catalogFlags(cmd), func(ctx context.Context, from *backup.Reader) error {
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
		Use: "restore FILE|ARCHIVE", Short: "Fill the empty data folder of one founder of a new site from a backup",
		Long: "Run this on one server only, with the settings of its tessel serve. Then start it, and the site's other servers with empty data folders.\n" +
			"To replace the earlier site, stop its servers first, and give --replace. Otherwise the new site is a drill, which needs another cluster and touches nothing outside.",
		Example: "  tessel backup restore yard.backup --replace --config tessel.yaml --name s1",
	}
	source := settingsFlags(cmd, config.ServerSettings())
	var how node.Restoring
	cmd.Flags().StringVar(&how.FromCluster, "from-cluster", "", "the name of the backup's cluster, if the config has another, as a drill's must")
	cmd.Flags().BoolVar(&how.Replaces, "replace", false, "the earlier site is gone for good, and this one takes its place")
	cmd.Flags().StringSliceVar(&how.BringsBack, "bring-back", nil, "founders that the earlier site had removed, and that will start on empty data folders")
	cmd.Flags().Int64Var(&how.AboveEra, "above-era", 0, "the era of an earlier restore, for which another site refuses this one's messages")
	settings := sync.OnceValues(func() (config.Server, error) { return config.LoadServer(source()) })
	// own is the site's archive. If the backup comes from there, its history stays where it is.
	var own archive.Store
	catalog := func(ctx context.Context, address string) (backup.Catalog, error) {
		s, err := settings()
		if err != nil {
			return backup.Catalog{}, err
		}
		objects, err := s3.Open(ctx, address)
		given, _ := archive.ParseAddress(address)
		if set, _ := archive.ParseAddress(s.Archive); set == given {
			own = objects
		}
		return backup.Catalog{Store: objects, Cluster: cmp.Or(how.FromCluster, s.Cluster), Site: s.Site}, err
	}
	return readCommand(cmd, catalog, func(ctx context.Context, from *backup.Reader) error {
		s, err := settings()
		if err == nil && own == nil && s.HasArchive() {
			own, err = s3.Open(ctx, s.Archive)
		}
		if err != nil {
			return err
		}
		err = node.Restore(ctx, node.Config{
			Cluster: s.Cluster, Site: s.Site, Name: s.Name, Servers: launch.Members(s.Servers), Contacts: launch.Members(s.Contacts),
			Shards: s.Shards, DataDir: s.DataDir, Archive: own, TLS: s.TLSFiles(), Env: env.Real(),
		}, from, how)
		if err == nil {
			cmd.PrintErrln(foundersAwaited(s.Servers))
		}
		if err == nil && from.Summary.Drill {
			cmd.PrintErrln("This site is a DRILL: it will call no outside system, reach no other site and write nothing to an archive.\n" +
				"If it is to replace the earlier site, empty its data folder and restore again with --replace, under the live cluster's name.")
		}
		if unread := from.Summary.UnreadSegments; err == nil && unread > 0 && backup.CheckReplay(from.Summary) == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The data folder is restored, so the site can start now. Checking its %d segments in the archive; an interrupt ends only that.\n", unread)
			from.CheckUnread(ctx)
		}
		return err
	})
}

func foundersAwaited(founders []config.Member) string {
	var names []string
	for _, founder := range founders {
		names = append(names, founder.Name)
	}
	return "The site will wait for the founders that the setting servers lists: " + strings.Join(names, ", ") + ". It can do without one.\n" +
		"If more will not start, list the servers that will in every server's settings, empty this folder and restore again."
}
