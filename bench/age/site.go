package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	localHistoryMiB = 64
	steadyTime      = 3 * time.Second
	wellTime        = 5 * time.Minute
)

// site is three servers on this machine, with an archive.
type site struct {
	*plan
	folder, archive string
	cluster         *devcluster.Cluster
	// The keys below used have been claimed, and some of them again in each of the checks.
	used, checks int
}

func (p *plan) startSite(ctx context.Context) (_ *site, err error) {
	s := &site{plan: p}
	if s.program, err = exec.LookPath(p.program); err != nil {
		return nil, err
	}
	if s.folder, err = os.MkdirTemp(p.dir, "tessel-age-"); err != nil {
		return nil, err
	}
	s.archive, err = filepath.Abs(filepath.Join(s.folder, "archive"))
	if err = errors.Join(err, os.Mkdir(s.archive, 0o700), os.WriteFile(filepath.Join(s.archive, "archive.confirmed"), nil, 0o600)); err == nil {
		s.cluster, err = devcluster.Start(ctx, devcluster.Options{
			Dir: s.folder, Targets: map[string]config.Target{"counter": {URL: "builtin:counter"}},
			Prepare: func(cmd *exec.Cmd) { cmd.Path = s.program },
			Adjust: func(c *config.Server) {
				c.Archive, c.LocalHistoryMiB, c.CacheMiB, c.SegmentKiB = "file://"+s.archive, localHistoryMiB, p.cacheMiB, p.segmentKiB
				c.ContinuousBackup = new(false)
			},
		})
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.folder))
	}
	return s, nil
}

func (s *site) close() error {
	return errors.Join(s.cluster.Obituary(), s.cluster.Close(), os.RemoveAll(s.folder))
}

func (s *site) tessel(ctx context.Context, args ...string) error {
	if output, err := exec.CommandContext(ctx, s.program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("tessel %s: %w: %s", args[0], err, output)
	}
	return nil
}

func (s *site) servers() string { return "--server=" + strings.Join(s.cluster.Addresses(), ",") }

func (s *site) awaitWell(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, wellTime)
	defer cancel()
	return syncx.Insist(ctx, 200*time.Millisecond, func() error { return s.tessel(ctx, "status", s.servers(), "--timeout=2s") })
}

// cpuFor is the servers' CPU time during some work.
func (s *site) cpuFor(work func() error) (cpu time.Duration, _ error) {
	add := func(sign time.Duration) (err error) {
		for _, server := range s.cluster.Servers {
			usage, failed := server.Usage()
			cpu, err = cpu+sign*usage.CPU, errors.Join(err, failed)
		}
		return err
	}
	err := errors.Join(add(-1), work(), add(1))
	return cpu, err
}

func (s *site) path(server *devcluster.Server, within string) string {
	return filepath.Join(s.folder, server.Name, within)
}

func (s *site) empty(server *devcluster.Server) error {
	server.Kill()
	return os.RemoveAll(s.path(server, ""))
}

func (s *site) rebuilt() *devcluster.Server { return s.cluster.Servers[devcluster.Size-1] }

// rebuild times an emptied server, from its start until the site is well.
func (s *site) rebuild(ctx context.Context) (time.Duration, error) {
	if err := errors.Join(s.awaitWell(ctx), s.empty(s.rebuilt()), s.rebuilt().Start()); err != nil {
		return 0, err
	}
	began := time.Now()
	err := s.awaitWell(ctx)
	return time.Since(began), err
}

// restore empties every server, and times a restore from the archive until the site is well.
func (s *site) restore(ctx context.Context) (time.Duration, error) {
	err := errors.Join(s.awaitWell(ctx), s.tessel(ctx, "backup", "take", "--to-archive", s.servers()))
	for _, server := range s.cluster.Servers {
		err = errors.Join(err, s.empty(server))
	}
	began := time.Now()
	err = errors.Join(err, s.tessel(ctx, append([]string{"backup", "restore", "file://" + s.archive, "--replace"}, s.cluster.Servers[0].Args[1:]...)...))
	for _, server := range s.cluster.Servers {
		err = errors.Join(err, server.Start())
	}
	if err == nil {
		err = s.awaitWell(ctx)
	}
	took := time.Since(began)
	return took, errors.Join(err, s.tessel(ctx, "loss", "close", "--no-keys-missing", "--reason", "the backup has every step", s.servers()))
}

func (s *site) withoutArchive(work func() error) error {
	away := s.archive + ".away"
	if err := os.Rename(s.archive, away); err != nil {
		return err
	}
	return errors.Join(work(), os.Rename(away, s.archive))
}

// kept is what a server cannot leave to the archive.
type kept struct{ liveBytes, digestBytes, digestFiles int64 }

// measure waits until the rebuilt server has stopped fetching digests.
func (s *site) measure(ctx context.Context) (kept, error) {
	var last kept
	for syncx.Sleep(ctx, steadyTime) {
		now, err := s.look()
		if err != nil || now.digestBytes == last.digestBytes {
			return now, err
		}
		last = now
	}
	return last, ctx.Err()
}

// look leaves out the entry logs, which swing by hundreds of megabytes at any age.
func (s *site) look() (k kept, _ error) {
	store, err := devcluster.FolderBytes(s.path(s.rebuilt(), "store"))
	entryLogs, failed := devcluster.FolderBytes(s.path(s.rebuilt(), "store/tapes"))
	files, unlisted := os.ReadDir(s.path(s.rebuilt(), "segments"))
	for _, file := range files {
		if info, ok := segment.ParseName(file.Name()); ok && info.IsDigests() {
			k.digestBytes, k.digestFiles = k.digestBytes+info.Bytes, k.digestFiles+1
		}
	}
	k.liveBytes = store - entryLogs
	return k, errors.Join(err, failed, unlisted)
}
