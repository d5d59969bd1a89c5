package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/render"
	coreversion "github.com/tessel-freight/tessel/internal/core/version"
)

func TestAnOlderServersAnswerPromisesNoWayBack(t *testing.T) {
	shown := func(otherRuns uint32, problems ...string) string {
		status := &tesselv1.SiteStatus{Problems: problems, Code: []*tesselv1.CodeInUse{
			{Code: &tesselv1.Code{Version: coreversion.Previous}, Servers: []string{"s1"}},
			{Code: &tesselv1.Code{Version: otherRuns}, Servers: []string{"s2", "s3"}},
		}}
		status.Upgrade = upgradeOf(status)
		return render.Upgrade(status)
	}
	require.Contains(t, shown(coreversion.Previous), "any server can go back")
	require.NotContains(t, shown(coreversion.Current), "any server can go back")
	require.NotContains(t, shown(0), "any server can go back")
	require.NotContains(t, shown(coreversion.Previous, "it has no site map"), "any server can go back")
}
