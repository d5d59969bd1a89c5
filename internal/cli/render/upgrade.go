package render

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// OlderAnswer is the blocker that marks an answer in which a finish would not show.
const OlderAnswer = "an older server answered"

// Upgrade shows who runs which version of Tessel, and what the finish waits for and brings.
func Upgrade(status *tesselv1.SiteStatus) string {
	var s sheet
	u := status.Upgrade
	s.add("site", Text(status.Site))
	s.add("upgrade", upgradeState(u))
	byVersion := map[uint32]*tesselv1.CodeInUse{}
	for _, use := range status.Code {
		runs := use.Code.GetVersion()
		byVersion[runs] = cmp.Or(byVersion[runs], new(tesselv1.CodeInUse))
		proto.Merge(byVersion[runs], use)
	}
	for _, version := range slices.Sorted(maps.Keys(byVersion)) {
		title := fmt.Sprint("version ", version)
		if version == 0 {
			title = "not heard"
		}
		s.add(title, hostsByClass(byVersion[version])...)
	}
	s.add("blocked by", list(u.Blockers, 0, Text)...)
	s.add("waiting", list(u.Waiting, 0, Text)...)
	return s.text()
}

// UpgradeProgress shows how a finish stands.
func UpgradeProgress(u *tesselv1.Upgrade) string {
	return strings.Join(append([]string{upgradeState(u)}, list(u.Blockers, 0, Text)...), "; ")
}

func upgradeState(u *tesselv1.Upgrade) string {
	switch {
	case slices.Contains(u.Blockers, OlderAnswer):
		return fmt.Sprintf("unknown: only a server of version %d can tell whether a finish has begun, so ask one with --server", u.Version)
	case u.Format >= u.Version:
		return fmt.Sprintf("finished: the site uses format %d", u.Format)
	case u.Finishing:
		return fmt.Sprintf("finishing: the site is taking up format %d, and no server can go back", u.Version)
	case len(u.Closed) > 0:
		return fmt.Sprintf("not finished: a finish was cut short, and %s cannot go back; it goes on when nothing blocks it", Text(strings.Join(u.Closed, ", ")))
	case len(u.Blockers) > 0:
		return fmt.Sprintf("not finished: the site uses format %d, and any server can go back", u.Format)
	}
	return fmt.Sprintf("ready to finish: the site uses format %d, and any server can go back until tessel upgrade finish", u.Format)
}
