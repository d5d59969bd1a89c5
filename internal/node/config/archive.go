package config

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// mostLocalHistoryMiB is 1 PiB.
const mostLocalHistoryMiB = 1 << 30

// NoArchive is the archive of a site that is meant to have none. The status warns until there is one, or this.
const NoArchive = "none"

// HasArchive reports whether Archive is an address.
func (s Server) HasArchive() bool { return s.Archive != "" && s.Archive != NoArchive }

func (s *Server) archiveSettings() []Setting {
	return []Setting{
		text("archive", "where sealed history and backups go: file:///FOLDER, s3://BUCKET/PREFIX or none", &s.Archive),
		number("local_history_mib", "how much sealed history stays on this server once it is archived (default: all)", &s.LocalHistoryMiB),
		{Key: "continuous_backup", Help: "keep a backup in the archive that is seconds old (default: true with an archive)", Switch: true, set: func(v string) error {
			on, err := strconv.ParseBool(v)
			s.ContinuousBackup = &on
			return err
		}},
	}
}

func (s Server) checkArchive() error {
	switch {
	case s.LocalHistoryMiB < 0 || s.LocalHistoryMiB > mostLocalHistoryMiB:
		return fmt.Errorf("local_history_mib is %d; it must be from 0 to %d", s.LocalHistoryMiB, mostLocalHistoryMiB)
	case !s.HasArchive() && (s.LocalHistoryMiB > 0 || s.ContinuousBackup != nil && *s.ContinuousBackup):
		return errors.New("local_history_mib and continuous_backup need an archive")
	case !s.HasArchive():
		return nil
	}
	_, err := archive.ParseAddress(s.Archive)
	return err
}
