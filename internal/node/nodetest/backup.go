package nodetest

import (
	"bytes"
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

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
	if err := node.Restore(context.Background(), s.config(name), from, "", !s.RestoresUnasked); err != nil {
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
	s.Kill(s.Servers()...)
	clear(s.Disks)
	name := s.Founders[len(s.Founders)-1].Name
	require.NoError(s.T, restore(name))
	s.Disks[name] = s.Copy(name)
	s.Found()
}
