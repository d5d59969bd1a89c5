package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Sites compare whose they say chosen keys are. One that gives some to a single site tells the others, as their guest.
// So sites whose keys are all their own need no link for this.

// keyHomesFile has a server's keyMemory, on a cluster of several sites.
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
	foreign, latest := map[string]string{}, keyHomes{}
	maps.Copy(latest, homes)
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

// keyMemory is what a server's file has.
type keyMemory struct {
	homes     keyHomes
	accepted  acceptances
	performed performed
}

// recallKeyHomes goes on without a damaged file, since the other servers have theirs.
func (n *lifetime) recallKeyHomes(data *datadir.Folder) (keyMemory, error) {
	memory, saved := keyMemory{homes: keyHomes{}, accepted: acceptances{}}, new(pb.KeyHomes)
	switch err := data.Load(keyHomesFile, saved); {
	case errors.Is(err, datadir.ErrDamaged):
		n.cfg.Log.Warn("forgetting the key homes that sites have named", "error", err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return memory, err
	}
	abandonments, err := topology.StoredAbandonments(data, n.cfg.Log)
	if err = cmp.Or(err, n.keyUses.recall(data)); err != nil {
		return memory, err
	}
	n.keyUses.abandonments = abandonments
	memory.performed = performed{saved.Actions, saved.Systems}
	for site, said := range saved.Sites {
		if len(said.GetHomes()) > 0 {
			memory.homes[site] = said.Homes
		}
		for _, name := range said.GetAccepted() {
			memory.accepted[acceptance{site, name}] = true
		}
	}
	return memory, nil
}

func (memory keyMemory) save(data *datadir.Folder) error {
	saved := &pb.KeyHomes{Sites: map[string]*pb.SiteKeyHomes{}, Actions: memory.performed.actions, Systems: memory.performed.systems}
	for site, said := range memory.homes {
		saved.Sites[site] = &pb.SiteKeyHomes{Homes: said}
	}
	for a := range memory.accepted {
		said := cmp.Or(saved.Sites[a.site], new(pb.SiteKeyHomes))
		said.Accepted, saved.Sites[a.site] = append(said.Accepted, a.name), said
	}
	return data.Save(keyHomesFile, saved)
}

// keyRules is nil if there is nothing to say. said is as in foreignTo.
func (n *lifetime) keyRules(memory keyMemory, said map[string]string) *pb.KeyRules {
	own, others := n.cfg.Site, n.otherSites()
	rules := &pb.KeyRules{SeveralSites: len(others) > 0, ForeignHomes: memory.homes.foreignTo(own, said)}
	rules.UnimportedSites = n.keyUses.unimported(memory.homes[own], own, func(site, name string) bool {
		return memory.accepted[acceptance{site, name}] || !slices.Contains(others, site)
	})
	if rules.SizeVT() == 0 {
		return nil
	}
	rules.AwaitedSites = memory.accepted.awaited(memory.homes[own], own, others)
	return rules
}

// compareKeyHomes keeps a server's announcement of its rules for keys up to date, and its guests', and its file.
func (n *lifetime) compareKeyHomes(ctx context.Context, memory keyMemory) {
	n.warnOfHomelessKeys()
	savedUses := &pb.KeyUses{Uses: n.keyUses.list()}
	for site, unsaved, warned := n.cfg.Site, false, false; ; {
		view, changed := n.roster.Watch()
		said, news := memory.homes.hear(view, site)
		n.visits.announceKeyHomes(said)
		news = memory.accepted.hear(n.visits.all(), memory.homes[site], site) || news
		news = len(n.otherSites()) > 0 && memory.performed.hear(view) || news
		n.keyUses.hear(view, n.cfg.Name, n.visits.all()) // After the acceptances, so that none is heard without its site's uses.
		rules, siteMap := n.keyRules(memory, said), n.maps.Map()
		if rules != nil {
			rules.AcceptedHomes = memory.acceptable(rules.ForeignHomes, view, site)
			n.keyUses.noteUsers(view, rules, site, siteMap, n.clock.Now().UnixMilli())
		}
		uses := &pb.KeyUses{Uses: n.keyUses.list()}
		// The folder of a server that only waits for its site must stay fit for a restore.
		if unsaved = unsaved || news || !proto.Equal(uses, savedUses); unsaved && siteMap != nil {
			err := errors.Join(memory.save(n.data), n.data.Save(keyUsesFile, uses))
			if unsaved = err != nil; unsaved && !warned {
				n.cfg.Log.Warn("cannot save the key homes that sites have named", "error", err)
			}
			warned, savedUses = unsaved, uses
		}
		if len(uses.Uses) > 0 {
			rules = cmp.Or(rules, new(pb.KeyRules))
			rules.Uses = uses.Uses
		}
		if rules != nil && unsaved {
			rules.AcceptedHomes = nil
		}
		if !proto.Equal(rules, view.Heard[n.cfg.Name].KeyRules) {
			n.roster.Announce(func(p *pb.Presence) { p.KeyRules = rules })
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-n.visits.heardKeyRules:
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
