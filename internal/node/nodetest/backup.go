package nodetest

import (
	"bytes"
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/backup"
	"github.com/tessel-freight/tessel/internal/node"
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
	return node.Restore(context.Background(), s.config(name), from, "")
}

// Restore replaces the site: it kills the servers, gives the founders empty disks, restores
// a backup to the last of them, cuts its power, and waits until all is well.
func (s *Site) Restore(file []byte) {
	s.T.Helper()
	s.Kill(s.Servers()...)
	clear(s.Disks)
	name := s.Founders[len(s.Founders)-1].Name
	require.NoError(s.T, s.TryRestore(name, file))
	s.Disks[name] = s.Copy(name)
	s.Found()
}
