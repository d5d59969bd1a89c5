package config

import (
	"errors"
	"fmt"

	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// mostLocalHistoryMiB is 1 PiB.
const mostLocalHistoryMiB = 1 << 30

func (s *Server) archiveSettings() []Setting {
	return []Setting{
		text("archive", "where sealed history and backups go: file:///FOLDER or s3://BUCKET/PREFIX", &s.Archive),
		number("local_history_mib", "how much sealed history stays on this server once it is archived (default: all)", &s.LocalHistoryMiB),
		toggle("continuous_backup", "keep a backup in the archive that is seconds old", &s.ContinuousBackup),
	}
}

func (s Server) checkArchive() error {
	switch {
	case s.LocalHistoryMiB < 0 || s.LocalHistoryMiB > mostLocalHistoryMiB:
		return fmt.Errorf("local_history_mib is %d; it must be from 0 to %d", s.LocalHistoryMiB, mostLocalHistoryMiB)
	case s.Archive == "" && (s.LocalHistoryMiB > 0 || s.ContinuousBackup):
		return errors.New("local_history_mib and continuous_backup need an archive")
	case s.Archive == "":
		return nil
	}
	_, err := archive.ParseAddress(s.Archive)
	return err
}
