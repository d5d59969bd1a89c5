package render

import (
	"cmp"
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Backup shows what was found in a backup.
func Backup(b *pb.BackupSummary) string {
	var s sheet
	if b.Site != "" {
		s.add("backup of", fmt.Sprintf("site %s in cluster %s", Text(b.Site), Text(b.Cluster)))
	}
	if b.Name != "" {
		s.add("name", Text(b.Name))
	}
	s.add("taken", moment(b.Taken))
	if b.Bytes > 0 {
		s.add("size", fmt.Sprintf("%d bytes, in %d shards", b.Bytes, b.Shards))
	}
	if b.Subjects > 0 {
		chains := "with their history in the archive"
		if b.Verified {
			chains = "with every hash chain whole"
		} else if b.MissingSegments > 0 {
			chains = "with gaps in their history"
		}
		s.add("journals", fmt.Sprintf("%d entries of %d subjects, %s", b.Entries, b.Subjects, chains))
		s.add("unsettled", fmt.Sprintf("%d commitments", b.Unsettled))
	}
	if b.EpochFloor > 0 {
		lost := []string{"all that was saved after " + moment(cmp.Or(b.LostAfter, b.Taken))}
		if b.KnownUntil != nil {
			lost = append(lost, fmt.Sprintf("that is at least %d entries, since the site is known to have run until %s", b.LostEntries, moment(b.KnownUntil)))
		}
		s.add("lost", lost...)
	}
	if b.MissingSegments > 0 {
		missing := fmt.Sprintf("%d segments of the history are lost or damaged; their entries cannot be read until they are put back", b.MissingSegments)
		s.add("missing", append([]string{missing}, list(b.MissingObjects, uint32(b.MissingSegments), Text)...)...)
	}
	if len(b.DivergedShards) > 0 {
		s.add("diverged", fmt.Sprintf("shards %v are not as the site had them, so saved steps may be lost or changed", b.DivergedShards))
	}
	if b.UnreadSegments > 0 {
		s.add("unread", fmt.Sprintf("%d segments are in the archive, but were not checked for damage; tessel backup verify reads them all", b.UnreadSegments))
	}
	if b.EpochFloor > 0 {
		s.add("epochs", fmt.Sprintf("go on above %d", b.EpochFloor))
	}
	if b.EpochFloor > 0 && len(b.DivergedShards) == 0 {
		s.add("next", "start this server, and the site's others with empty data folders", "then let claims of keys go on: tessel loss close",
			"then see to: tessel commitment list --state in-doubt",
			"then see which timers start no actions until you rule: tessel subject end-echo --all")
	}
	return s.text()
}

// Backups shows the names of those in an archive.
func Backups(all *pb.BackupList) string {
	var s sheet
	s.add("backups", list(all.Backups, 0, func(b *pb.BackupSummary) string { return Text(b.Name) })...)
	if len(all.Backups) == 0 {
		s.add("backups", "none")
	}
	s.add("unfinished", list(all.Unfinished, 0, Text)...)
	return s.text()
}

func (s *sheet) archive(a *tesselv1.ArchiveStatus) {
	if a != nil {
		s.add("archive", fmt.Sprintf("%s has %d segments, and %d more wait", Text(a.Address), a.ArchivedSegments, a.WaitingSegments))
	}
	if a.GetBackedUp() != nil {
		s.add("backed up", moment(a.BackedUp))
	}
}
