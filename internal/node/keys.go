package node

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Sites compare whose they say chosen keys are. One that gives some to a single site tells the others, as their guest.
// So sites whose keys are all their own need no link for this, and no claim ever waits for another site.

// keyHomes has, for each site, the homes that its hosts have named for each action or system.
type keyHomes map[string]map[string]string

// hear keeps what a silent site last said, so that a cut between sites lifts no hold.
func (homes keyHomes) hear(view *membership.View, own string) {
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
			if known := heard[site][key]; known == "" || known == own {
				heard[site][key] = home
			}
		}
	}
	maps.Copy(homes, heard)
}

func (homes keyHomes) foreignTo(own string) map[string]string {
	foreign := map[string]string{}
	for _, site := range slices.Sorted(maps.Keys(homes)) {
		for key, home := range homes[site] {
			if home != own {
				foreign[key] = home
			}
		}
	}
	return foreign
}

// compareKeyHomes keeps a server's announcement of its rules for keys up to date, and its guests'.
func (n *lifetime) compareKeyHomes(ctx context.Context) {
	n.warnOfHomelessKeys()
	site, homes := n.cfg.Site, keyHomes{}
	for {
		view, changed := n.roster.Watch()
		homes.hear(view, site)
		rules := &pb.KeyRules{SeveralSites: len(n.otherSites()) > 0, ForeignHomes: homes.foreignTo(site)}
		if said := view.Heard[n.cfg.Name].KeyRules; !maps.Equal(rules.ForeignHomes, said.GetForeignHomes()) {
			n.roster.Announce(func(p *pb.Presence) { p.KeyRules = rules })
		}
		n.visits.announceKeyHomes(homes[site])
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
