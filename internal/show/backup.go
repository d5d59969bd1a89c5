package show

import (
	"fmt"

	"github.com/tessel-freight/tessel/internal/pb"
)

// Backup shows what was found in a backup.
func Backup(b *pb.BackupSummary) string {
	var s sheet
	s.add("backup of", fmt.Sprintf("site %s in cluster %s", Text(b.Site), Text(b.Cluster)))
	s.add("taken", moment(b.Taken))
	s.add("size", fmt.Sprintf("%d bytes, in %d shards", b.Bytes, b.Shards))
	if b.Subjects > 0 {
		s.add("journals", fmt.Sprintf("%d entries of %d subjects, with every hash chain whole", b.Entries, b.Subjects))
		s.add("unsettled", fmt.Sprintf("%d commitments", b.Unsettled))
	}
	if b.EpochFloor > 0 {
		s.add("epochs", fmt.Sprintf("go on above %d", b.EpochFloor))
		s.add("next", "start this server, and the site's others with empty data folders", "then see to: tessel commitment list --state in-doubt")
	}
	return s.text()
}
