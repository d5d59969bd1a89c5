package membership

import (
	"fmt"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// CheckFinished refuses the status of a server whose site has not finished its upgrade to the last release.
// That site may have older programs still, which would halt on what this one writes.
func CheckFinished(status []byte) error {
	var p pb.Presence
	if p.UnmarshalVT(status) == nil && p.SiteId != 0 && p.ActiveFormat < version.Oldest {
		return fmt.Errorf("its site has not finished the upgrade to version %d; run that version's `tessel upgrade finish` first", version.Oldest)
	}
	return nil
}
