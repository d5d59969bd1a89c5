package metrics

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// archive gives zeros on a site that has none.
func archive(out sink, status *tesselv1.SiteStatus, now time.Time) {
	a := status.Archive
	var failing, age int64
	if a.GetFailure() != "" {
		failing = 1
	}
	if a.GetContinuousBackup() {
		age = int64(now.Sub(a.BackedUp.AsTime()).Seconds())
	}
	out.gauge("archive_failing", "1 while a server's calls to the archive fail.", failing)
	out.gauge("archive_segments", "Segments of the site that are in its archive.", int64(a.GetArchivedSegments()))
	out.gauge("archive_segments_waiting", "Segments of the site that have yet to reach its archive.", int64(a.GetWaitingSegments()))
	out.gauge("archive_objects_bad", "Objects in the archive that were found missing or damaged, and are not yet mended.", int64(a.GetBadObjects()))
	out.siteGauge(status, "backup_age_seconds", "The age of the continuous backup, if the site keeps one. It counts from 1970 while none is known.", age)
}
