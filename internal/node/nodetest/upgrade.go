package nodetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node"
)

// Unfinished has the site founded in the oldest format. It comes after any other Adjust is set.
func (s *Site) Unfinished() *Site { return s.UnfinishedAt(version.Oldest) }

// UnfinishedAt is Unfinished for any earlier format.
func (s *Site) UnfinishedAt(format uint32) *Site {
	adjust := s.Adjust
	s.Adjust = func(cfg *node.Config) {
		if cfg.FoundsAt = format; adjust != nil {
			adjust(cfg)
		}
	}
	return s
}

// WriteFormat has the leaders that start from now on write an earlier format than a site may have, so that a test can make such a log.
// That holds for the whole process, until it is undone or the test ends.
func WriteFormat(t *testing.T, format uint32) (undo func()) {
	usual := version.Peers
	undo = func() { version.Peers = usual }
	t.Cleanup(undo)
	version.Peers = version.Range{Oldest: format, Newest: format}
	return undo
}

// Finish finishes the site's upgrade as soon as nothing blocks that, and waits for its end.
func (s *Site) Finish() {
	s.T.Helper()
	s.Await("nothing to block the finish", func(status *tesselv1.SiteStatus) bool {
		return status.Upgrade != nil && len(status.Upgrade.Blockers) == 0
	})
	_, err := s.Client().Admin().FinishUpgrade(s.T.Context(), new(tesselv1.FinishUpgradeRequest))
	require.NoError(s.T, err)
	s.Await("the end of the finish", func(status *tesselv1.SiteStatus) bool { return status.Upgrade.GetFormat() == version.Current })
}
