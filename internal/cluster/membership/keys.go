package membership

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// KeyHomes is what a host announces of the actions whose chosen keys belong to one site.
func KeyHomes(kinds []kind.Hosted) map[string]string {
	homes := map[string]string{}
	for _, hosted := range kinds {
		for action, system := range hosted.Systems {
			if system.KeyHome != "" && system.KeyHome != kind.EachSite {
				for _, name := range system.KeyNames(hosted.Kind.Name(), action) {
					homes[name] = system.KeyHome
				}
			}
		}
	}
	return homes
}

// Performs reports whether a host of this site itself is heard that has the action, or calls the system, of one of kind.System.KeyNames.
func (v *View) Performs(name string) bool {
	return v.Disputes(name, kind.EachSite) // No host announces that as a home.
}

// Disputes reports whether such a host does not name that home.
func (v *View) Disputes(name, home string) bool {
	system := kind.System{Name: name}.Place()
	for _, member := range v.Heard {
		performs := slices.Contains(member.Actions, name) || slices.Contains(slices.Collect(maps.Values(member.Targets)), system)
		if performs && !member.Guest && member.KeyHomes[name] != home {
			return true
		}
	}
	return false
}

// KeyUses yields what each of the site's servers knows of who has used keys, with the abandonments that it has stored.
func (v *View) KeyUses() iter.Seq2[*pb.KeyUse, *pb.Abandonments] {
	return func(yield func(*pb.KeyUse, *pb.Abandonments) bool) {
		for _, member := range v.Heard {
			for _, use := range member.KeyRules.GetUses() {
				if !yield(use, member.Abandonments) {
					return
				}
			}
		}
	}
}

// KeyRules joins what the servers say. It never changes, and may be nil.
func (v *View) KeyRules() *pb.KeyRules {
	if v.keyRules == nil {
		return nil
	}
	return v.keyRules()
}

func (v *View) joinKeyRules() *pb.KeyRules {
	joined := &pb.KeyRules{ForeignHomes: map[string]string{}, AcceptedHomes: map[string]string{}, AwaitedSites: map[string]string{}, UnimportedSites: map[string]string{}}
	for _, member := range v.Heard {
		joined.SeveralSites = joined.SeveralSites || member.KeyRules.GetSeveralSites()
		maps.Copy(joined.ForeignHomes, member.KeyRules.GetForeignHomes())
		maps.Copy(joined.AcceptedHomes, member.KeyRules.GetAcceptedHomes())
		for name, sites := range member.KeyRules.GetUnimportedSites() {
			// Servers take each other's uses, so one that still waits may know more.
			joined.UnimportedSites[name] = max(joined.UnimportedSites[name], sites)
		}
		for name, sites := range member.KeyRules.GetAwaitedSites() {
			// One server's record of the agreement is enough.
			if known, found := joined.AwaitedSites[name]; !found || sites < known {
				joined.AwaitedSites[name] = sites
			}
		}
	}
	if !joined.SeveralSites {
		joined.Uses = v.unimportedUses()
	}
	return joined
}

// unimportedUses has one for each site and place, in a fixed order.
func (v *View) unimportedUses() (uses []*pb.KeyUse) {
	for use, abandonments := range v.KeyUses() {
		if use.Imported < abandonments.ImportMark(use.Begun) {
			uses = append(uses, use)
		}
	}
	slices.SortFunc(uses, func(a, b *pb.KeyUse) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Place, b.Place), cmp.Compare(b.Begun, a.Begun), cmp.Compare(a.Imported, b.Imported))
	})
	return slices.CompactFunc(uses, func(a, b *pb.KeyUse) bool { return a.Site == b.Site && a.Place == b.Place })
}
