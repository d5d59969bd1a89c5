package cli

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/tessel-freight/tessel/internal/core/version"
)

// These are set by deploy/build.bash.
var release, commit string

const commitDigits = 12

func versionLine() string {
	build, _ := debug.ReadBuildInfo()
	return describeBuild(cmp.Or(build, new(debug.BuildInfo)), release, commit)
}

// describeBuild falls back on what Go recorded, which has no commit after a `go install` of a tag.
func describeBuild(build *debug.BuildInfo, release, commit string) string {
	recorded := map[string]string{}
	for _, setting := range build.Settings {
		recorded[setting.Key] = setting.Value
	}
	if revision := recorded["vcs.revision"]; commit == "" && revision != "" {
		if commit = revision[:min(len(revision), commitDigits)]; recorded["vcs.modified"] == "true" {
			commit += "-dirty"
		}
	}
	line := fmt.Sprint(version.Current)
	if release = cmp.Or(release, build.Main.Version); strings.HasPrefix(release, "v") {
		line += ", release " + release
	}
	return line + ", commit " + cmp.Or(commit, "unknown")
}
