package nodetest

import (
	"bytes"
	"context"
	"net"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

const drillCluster = "drill"

// Backup takes a backup through the API.
func (s *Site) Backup() []byte {
	s.T.Helper()
	c := s.Client()
	defer c.Close()
	var file bytes.Buffer
	_, err := backup.Download(context.Background(), c.Admin(), time.Minute, 0, &file)
	require.NoError(s.T, err)
	return file.Bytes()
}

// TryRestore restores a backup to the disk of a server that does not run.
func (s *Site) TryRestore(name string, file []byte) error {
	from, err := backup.Open(context.Background(), bytes.NewReader(file))
	if err != nil {
		return err
	}
	return s.TryRestoreFrom(name, from)
}

// TryRestoreFrom is TryRestore for a backup that is open.
func (s *Site) TryRestoreFrom(name string, from *backup.Reader) error {
	err := s.RestoreUnchecked(name, from)
	if err == nil {
		from.CheckUnread(context.Background())
	}
	return err
}

// RestoreUnchecked is TryRestoreFrom up to the moment when the site can start.
func (s *Site) RestoreUnchecked(name string, from *backup.Reader) error {
	how := node.Restoring{Replaces: !s.RestoresUnasked, BringsBack: s.BringsBack, AboveEra: s.AboveEra}
	if s.cluster = ""; s.RestoresUnasked {
		s.cluster = drillCluster
	}
	if s.RestoresUnasked || from.Summary.Cluster == drillCluster {
		how.FromCluster = from.Summary.Cluster
	}
	cfg := s.config(name)
	if s.replacing {
		cfg.Env.Net = unplugged{cfg.Env.Net}
	}
	if err := node.Restore(context.Background(), cfg, from, how); err != nil {
		return err
	}
	return backup.CheckReplay(from.Summary)
}

// Restore replaces the site: it kills the servers, gives the founders empty disks, restores
// a backup to the last of them, cuts its power, and waits until all is well.
func (s *Site) Restore(file []byte) {
	s.T.Helper()
	s.replace(func(name string) error { return s.TryRestore(name, file) })
}

// RestoreFrom is Restore from a backup in an archive, or from the newest if the name is empty.
func (s *Site) RestoreFrom(objects archive.Store, backupName string) (found *pb.BackupSummary) {
	s.T.Helper()
	s.replace(func(name string) error {
		from, err := backup.Catalog{Store: objects, Cluster: "test", Site: s.Name}.Open(context.Background(), backupName)
		if err != nil {
			return err
		}
		defer from.Close()
		found = from.Summary
		return s.TryRestoreFrom(name, from)
	})
	return found
}

func (s *Site) replace(restore func(server string) error) {
	s.T.Helper()
	s.Restored = true
	s.Kill(s.Servers()...)
	clear(s.Disks)
	name := s.Founders[len(s.Founders)-1].Name
	s.replacing = true
	require.NoError(s.T, restore(name))
	s.replacing = false
	s.Disks[name] = s.Copy(name)
	s.Found()
}

// unplugged spares a restore its wait for servers that are known to be off.
type unplugged struct{ env.Network }

func (unplugged) Dial(context.Context, string) (net.Conn, error) { return nil, syscall.ENETUNREACH }
