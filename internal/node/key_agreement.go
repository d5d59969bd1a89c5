package node

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
)

// A site that has not heard of a home may run its keys too. So a home starts nothing under them until every other site has once accepted it.
// A site accepts a home when it has saved it, which holds its own keys back from then on, and its hosts name the same.

// acceptance is another site's word that this one has the keys of an action or system.
type acceptance struct{ site, name string }

// acceptances outlast cuts and restarts. They end when this site names another home.
type acceptances map[acceptance]bool

// hear reports whether there is anything new to remember. homes are those that this site has named.
func (accepted acceptances) hear(guests []*lifetime, homes map[string]string, own string) (changed bool) {
	before := len(accepted)
	maps.DeleteFunc(accepted, func(a acceptance, _ bool) bool { return homes[a.name] != own })
	changed = len(accepted) < before
	for _, guest := range guests {
		for name, home := range guest.roster.View().KeyRules().GetAcceptedHomes() {
			if a := (acceptance{guest.cfg.Site, name}); home == own && homes[name] == own && !accepted[a] {
				accepted[a], changed = true, true
			}
		}
	}
	return changed
}

// awaited is pb.KeyRules.AwaitedSites.
func (accepted acceptances) awaited(homes map[string]string, own string, others []string) map[string]string {
	awaited := map[string]string{}
	for name, home := range homes {
		if home == own {
			silent := slices.DeleteFunc(slices.Clone(others), func(site string) bool { return accepted[acceptance{site, name}] })
			awaited[name] = strings.Join(silent, ", ")
		}
	}
	return awaited
}

// performed has what a site's hosts have ever done. Servers start before workers, so those that are heard do not tell.
type performed struct {
	actions []string
	systems []uint64
}

// hear reports whether there is anything new to remember.
func (p *performed) hear(view *membership.View) (changed bool) {
	before := len(p.actions) + len(p.systems)
	for _, member := range view.Heard {
		if !member.Guest {
			p.actions = union(p.actions, slices.Values(member.Actions))
			p.systems = union(p.systems, maps.Values(member.Targets))
		}
	}
	return len(p.actions)+len(p.systems) > before
}

func union[T cmp.Ordered](sorted []T, more iter.Seq[T]) []T {
	for item := range more {
		if at, found := slices.BinarySearch(sorted, item); !found {
			sorted = slices.Insert(sorted, at, item)
		}
	}
	return sorted
}

// acceptable picks the homes that this site's own hosts name too, or that concern none of them.
func (memory keyMemory) acceptable(foreign map[string]string, view *membership.View, own string) map[string]string {
	homes := maps.Clone(foreign)
	maps.DeleteFunc(homes, func(name, home string) bool {
		concerned := slices.Contains(memory.performed.actions, name) || slices.Contains(memory.performed.systems, placeOf(name))
		return concerned && memory.homes[own][name] != home || view.Disputes(name, home)
	})
	return homes
}

// watchKeyRules wakes compareKeyHomes when the site that a guest visits accepts other homes than before, or tells of other uses.
func (v *visits) watchKeyRules(ctx context.Context, guest *lifetime) {
	for known, sum := map[string]string(nil), int64(0); ; {
		view, changed := guest.roster.Watch()
		var begun int64
		for use := range view.KeyUses() {
			begun += use.Begun
		}
		if accepted := view.KeyRules().GetAcceptedHomes(); !maps.Equal(accepted, known) || begun != sum {
			known, sum = accepted, begun
			v.heardKeyRules.Ring()
		}
		select {
		case <-ctx.Done():
			return
		case <-guest.closed.Done():
			return
		case <-changed:
		}
	}
}
