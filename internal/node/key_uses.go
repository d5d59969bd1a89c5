package node

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Keys do not move with their home. So servers remember which sites may have run the keys of each action and system, and a home
// starts nothing under them until an operator says that it has imported those. A site notes its own use, and that of a home which it accepts.
//
// The numbers only rise, and a site's servers take each other's. So one that was away, or has an old or empty disk, undoes nothing.
// A backup has them as they were at its cut, so a restored site waits for just the keys that it may lack.

// keyUsesFile is apart from keyHomesFile, which an operator deletes when a site is gone.
const keyUsesFile = "key-uses"

// keyUser is a site, as in pb.KeyUse, and the place of an action or system.
type keyUser struct {
	name  string
	place uint64
}

func (user keyUser) site() string { return pb.SiteOfUser(user.name) }

func placeOf(name string) uint64 { return kind.System{Name: name}.Place() }

// keyUse is as pb.KeyUse.
type keyUse struct{ begun, imported int64 }

type keyUses struct {
	mu    sync.Mutex
	known map[keyUser]keyUse
	// abandonments are those that this server has stored.
	abandonments *pb.Abandonments
	// running are those that could run keys at the last look.
	running map[keyUser]bool
	// awaited has the uses that hold this site's keys back, and says of each whether it has surely ended.
	awaited map[keyUser]bool
}

// recall goes on without a damaged file, since the other servers have theirs.
func (u *keyUses) recall(data *datadir.Folder) error {
	saved := new(pb.KeyUses)
	err := data.Load(keyUsesFile, saved)
	if errors.Is(err, datadir.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	u.known = map[keyUser]keyUse{}
	for _, use := range saved.Uses {
		u.take(use)
	}
	return err
}

// plantKeyUses gives a folder that no server runs on its uses. The site's other servers take them from there.
func plantKeyUses(data *datadir.Folder, uses []*pb.KeyUse) error {
	if len(uses) == 0 {
		return nil
	}
	return data.Save(keyUsesFile, &pb.KeyUses{Uses: uses})
}

// forgetImports is for a server that leaves its site for a restored one, whose backup may lack the imported keys.
func forgetImports(data *datadir.Folder) error {
	var saved keyUses
	if err := saved.recall(data); err != nil {
		return err
	}
	uses := saved.list()
	for _, use := range uses {
		use.Imported = 0
	}
	return plantKeyUses(data, uses)
}

// siteKeyUses implements backup.Config.KeyUses. A server that began empty may not have taken the others' yet.
func (n *lifetime) siteKeyUses() []*pb.KeyUse {
	n.keyUses.hear(n.roster.View(), n.cfg.Name, nil)
	return n.keyUses.forRestore()
}

// forRestore is list for a site that has had no abandonment, as a restored one has not.
func (u *keyUses) forRestore() []*pb.KeyUse {
	uses := u.list()
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, use := range uses {
		if u.isImported(keyUse{use.Begun, use.Imported}) {
			use.Imported = use.Begun
		} else {
			use.Imported = 0
		}
	}
	return uses
}

func (u *keyUses) isImported(use keyUse) bool {
	return use.imported >= u.abandonments.ImportMark(use.begun)
}

func (u *keyUses) take(heard *pb.KeyUse) {
	user := keyUser{heard.Site, heard.Place}
	known := u.known[user]
	u.known[user] = keyUse{max(known.begun, heard.Begun), max(known.imported, heard.Imported)}
}

func (u *keyUses) takeBegun(heard *pb.KeyUse) {
	u.take(&pb.KeyUse{Site: heard.Site, Place: heard.Place, Begun: heard.Begun})
}

// hear takes all that this site's servers know, and what the sites that it visits say of themselves.
func (u *keyUses) hear(view *membership.View, self string, guests []*lifetime) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if stored := view.Heard[self].GetAbandonments(); stored.Last() > u.abandonments.Last() {
		u.abandonments = stored
	}
	for use, abandonments := range view.KeyUses() {
		// An import must not outlast a crash without the abandonments before it, or it would seem to follow the next one.
		if abandonments.Last() > u.abandonments.Last() {
			u.takeBegun(use)
		} else {
			u.take(use)
		}
	}
	for _, guest := range guests {
		for use := range guest.roster.View().KeyUses() {
			if pb.SiteOfUser(use.Site) == guest.cfg.Site {
				u.takeBegun(use)
			}
		}
	}
}

// noteUsers notes who may run keys by the rules that this server is about to announce. Hosts of version 6 heeded none.
func (u *keyUses) noteUsers(view *membership.View, rules *pb.KeyRules, own string, site *pb.SiteMap, nowMS int64) {
	running, barred := map[keyUser]bool{}, map[uint64]bool{}
	for name, home := range rules.AcceptedHomes {
		running[keyUser{home, pb.AcceptedPlace(placeOf(name))}] = true
	}
	for name := range rules.ForeignHomes {
		barred[placeOf(name)] = true
	}
	for name, sites := range rules.AwaitedSites {
		barred[placeOf(name)] = barred[placeOf(name)] || sites != ""
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if site != nil {
		name, upgraded := pb.OwnUser(own, site.SiteId, u.abandonments), site.Active() < version.Current
		for _, place := range placesPerformed(view) {
			if !barred[place] || upgraded && !u.hasBegun(own, place) {
				running[keyUser{name, place}] = true
			}
		}
	}
	for user := range running {
		if use := u.known[user]; !u.running[user] {
			// The time keeps it rising in a server that has missed the last beginning.
			u.known[user] = keyUse{max(use.begun+1, nowMS), use.imported}
		}
	}
	u.running = running
}

func (u *keyUses) hasBegun(site string, place uint64) bool {
	for user := range u.known {
		if user.place == place && user.site() == site {
			return true
		}
	}
	return false
}

func placesPerformed(view *membership.View) (places []uint64) {
	for _, member := range view.Heard {
		if !member.Guest {
			places = slices.AppendSeq(places, maps.Values(member.Targets))
			for _, action := range member.Actions {
				places = append(places, placeOf(action))
			}
		}
	}
	return places
}

// unimported is pb.KeyRules.UnimportedSites. stopped reports whether a site starts nothing more under a name.
func (u *keyUses) unimported(homes map[string]string, own string, stopped func(site, name string) bool) map[string]string {
	u.mu.Lock()
	defer u.mu.Unlock()
	unimported := map[string]string{}
	u.awaited = map[keyUser]bool{}
	for name, home := range homes {
		var sites []string
		place := placeOf(name)
		for user, use := range u.known {
			if home == own && pb.IsUseOf(user.place, place) && user.site() != own && !u.isImported(use) {
				sites, u.awaited[user] = append(sites, user.site()), stopped(user.site(), name)
			}
		}
		if slices.Sort(sites); len(sites) > 0 {
			unimported[name] = strings.Join(slices.Compact(sites), ", ")
		}
	}
	return unimported
}

// list is in a fixed order.
func (u *keyUses) list() (uses []*pb.KeyUse) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for user, use := range u.known {
		uses = append(uses, &pb.KeyUse{Site: user.name, Place: user.place, Begun: use.begun, Imported: use.imported})
	}
	slices.SortFunc(uses, func(a, b *pb.KeyUse) int { return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Place, b.Place)) })
	return uses
}

// complete takes an operator's word that this site has all of another's keys. It is safe to repeat.
func (u *keyUses) complete(from string) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	var ended []keyUser
	for user, stopped := range u.awaited {
		if user.site() != from {
			continue
		}
		if !stopped {
			return refusal.New(refusal.WrongState, "%s has yet to accept this site as the key home, and may use more keys; list them once it has", from)
		}
		ended = append(ended, user)
	}
	for _, user := range ended {
		begun := u.known[user].begun
		u.known[user] = keyUse{begun, u.abandonments.ImportMark(begun)}
	}
	for user, use := range u.known {
		if user.site() == from && u.isImported(use) {
			return nil
		}
	}
	return refusal.New(refusal.WrongState, "this site waits for no keys of %s; first give all hosts of all sites the new key home", from)
}

// completeImport implements gateway.Config.CompleteImport. If the word is lost before it is saved, the keys only wait for it again.
func (n *lifetime) completeImport(from string) error {
	defer n.visits.heardKeyRules.Ring()
	return n.keyUses.complete(from)
}
