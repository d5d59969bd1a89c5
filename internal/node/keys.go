package node

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Sites compare whose they say chosen keys are. One that gives some to a single site tells the others, as their guest.
// So sites whose keys are all their own need no link for this, and no claim ever waits for another site.

// keyHomesFile has a server's keyHomes, once any site has named a home.
const keyHomesFile = "key-homes"

// keyHomes has, for each site, the homes that its hosts have named for each action or system.
// One that was withdrawn is kind.EachSite. Silence withdraws nothing, so neither a cut nor a restart lifts a hold.
type keyHomes map[string]map[string]string

// hear returns what the hosts of this server's own site say now, and whether there is anything new to remember.
func (homes keyHomes) hear(view *membership.View, own string) (said map[string]string, changed bool) {
	heard := keyHomes{own: {}}
	for _, name := range slices.Sorted(maps.Keys(view.Heard)) {
		member, site := view.Heard[name], own
		if member.Guest {
			site, _, _ = strings.Cut(name, ".")
		}
		if heard[site] == nil {
			heard[site] = map[string]string{}
		}
		for key, home := range member.KeyHomes {
			if known := heard[site][key]; known == "" || known == kind.EachSite || known == own && home != kind.EachSite {
				heard[site][key] = home
			}
		}
	}
	for key := range homes[own] {
		if heard[own][key] == "" && view.Performs(key) {
			heard[own][key] = kind.EachSite
		}
	}
	for site, named := range heard {
		for key, home := range named {
			if homes[site] == nil {
				homes[site] = map[string]string{}
			}
			changed = changed || homes[site][key] != home
			homes[site][key] = home
		}
	}
	return heard[own], changed
}

// foreignTo goes by what a site's own hosts say now, and by what other sites last said.
func (homes keyHomes) foreignTo(own string, said map[string]string) map[string]string {
	foreign, latest := map[string]string{}, maps.Clone(homes)
	latest[own] = said
	for _, site := range slices.Sorted(maps.Keys(latest)) {
		for key, home := range latest[site] {
			if home != own && home != kind.EachSite {
				foreign[key] = home
			}
		}
	}
	return foreign
}

// recallKeyHomes goes on without a damaged file, since the other servers have theirs.
func (n *lifetime) recallKeyHomes(data *datadir.Folder) (keyHomes, error) {
	homes, saved := keyHomes{}, new(pb.KeyHomes)
	switch err := data.Load(keyHomesFile, saved); {
	case errors.Is(err, datadir.ErrDamaged):
		n.cfg.Log.Warn("forgetting the key homes that sites have named", "error", err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	for site, said := range saved.Sites {
		homes[site] = said.GetHomes()
	}
	return homes, nil
}

func (homes keyHomes) save(data *datadir.Folder) error {
	saved := &pb.KeyHomes{Sites: map[string]*pb.SiteKeyHomes{}}
	for site, said := range homes {
		saved.Sites[site] = &pb.SiteKeyHomes{Homes: said}
	}
	return data.Save(keyHomesFile, saved)
}

// keyRules is nil if there is nothing to say.
func (n *lifetime) keyRules(foreign map[string]string) *pb.KeyRules {
	if several := len(n.otherSites()) > 0; several || len(foreign) > 0 {
		return &pb.KeyRules{SeveralSites: several, ForeignHomes: foreign}
	}
	return nil
}

// compareKeyHomes keeps a server's announcement of its rules for keys up to date, and its guests', and its file.
func (n *lifetime) compareKeyHomes(ctx context.Context, homes keyHomes) {
	n.warnOfHomelessKeys()
	for site, unsaved, warned := n.cfg.Site, false, false; ; {
		view, changed := n.roster.Watch()
		said, news := homes.hear(view, site)
		if foreign := homes.foreignTo(site, said); !maps.Equal(foreign, view.Heard[n.cfg.Name].KeyRules.GetForeignHomes()) {
			n.roster.Announce(func(p *pb.Presence) { p.KeyRules = n.keyRules(foreign) })
		}
		n.visits.announceKeyHomes(said)
		// The folder of a server that only waits for its site must stay fit for a restore.
		if unsaved = unsaved || news; unsaved && n.maps.Map() != nil {
			err := homes.save(n.data)
			if unsaved = err != nil; unsaved && !warned {
				n.cfg.Log.Warn("cannot save the key homes that sites have named", "error", err)
			}
			warned = unsaved
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (n *lifetime) warnOfHomelessKeys() {
	var homeless []string
	for _, hosted := range n.cfg.Kinds {
		for action := range hosted.Performers {
			if hosted.Systems[action].KeyHome == "" && hosted.Aliases[action] == "" {
				homeless = append(homeless, hosted.Kind.Name()+"/"+action)
			}
		}
	}
	if slices.Sort(homeless); len(homeless) > 0 && len(n.otherSites()) > 0 {
		n.cfg.Log.Warn("the cluster has several sites, so these actions take no chosen key until they have a key home", "actions", strings.Join(homeless, ", "))
	}
}

// announceKeyHomes has this server's guests say what its site does. Guests that start later say it too.
func (v *visits) announceKeyHomes(homes map[string]string) {
	if last := v.keyHomes.Load(); last == nil && len(homes) == 0 || last != nil && maps.Equal(*last, homes) {
		return
	}
	v.keyHomes.Store(&homes)
	for site := range v.configs {
		if guest := v.to(site); guest != nil {
			v.tellKeyHomes(guest)
		}
	}
}

func (v *visits) tellKeyHomes(guest *lifetime) {
	if homes := v.keyHomes.Load(); homes != nil {
		guest.roster.Announce(func(p *pb.Presence) { p.KeyHomes = *homes })
	}
}
