package scenario

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

const bystanders = "bystanders"

// drawAttempts bounds the search for draws that leave every group enough members.
const drawAttempts = 100

// group is an entry of `groups`.
type group struct {
	fields
	name  string
	class string // servers, tractors or subjects
	count int    // -1 for all
	// parents holds the groups that `in` names, built-in ones apart.
	parents []*group
	drawn   bool
}

func (m *Members) class(name string) *[]uint32 {
	switch name {
	case "servers":
		return &m.Servers
	case "tractors":
		return &m.Tractors
	}
	return &m.Subjects
}

func names(n *yaml.Node) (all []string) {
	for _, item := range oneOrMore(n) {
		all = append(all, text(item))
	}
	return all
}

// members joins the groups that a value names.
func (p *Plan) members(n *yaml.Node) (all Members) {
	for _, item := range oneOrMore(n) {
		m, ok := p.Groups[text(item)]
		if !ok {
			fail(item, "%q is not a group that can be used here", item.Value)
		}
		all = all.union(m)
	}
	return all
}

// subjectsOf is members for a place that needs subjects or tractors.
func (p *Plan) subjectsOf(n *yaml.Node) Members {
	for _, item := range oneOrMore(n) {
		if m := p.members(item); m.Outside || len(m.Servers) > 0 && !p.isSite(text(item)) {
			fail(item, "%q is not a group of subjects or tractors", item.Value)
		}
	}
	m := p.members(n)
	if len(m.Tractors)+len(m.Subjects) == 0 {
		fail(n, "there are no subjects or tractors in %s", strings.Join(names(n), ", "))
	}
	return Members{Tractors: m.Tractors, Subjects: m.Subjects}
}

func (p *Plan) isSite(name string) bool {
	return slices.ContainsFunc(p.Sites, func(s Site) bool { return s.Name == name })
}

func (p *Plan) parseGroups(n *yaml.Node) (groups []*group) {
	for _, entry := range pairs(n, "groups") {
		groups = append(groups, p.parseGroup(entry, groups))
	}
	// Groups with a narrow pool go first, so that a wide draw cannot use it up.
	var order []*group
	for _, narrow := range []bool{true, false} {
		for _, g := range groups {
			if (g.at["in"] != nil) == narrow {
				order = append(order, g)
			}
		}
	}
	for attempt := uint64(1); ; attempt++ {
		short := p.drawAll(order, groups, newRandom(p.Seed, forGroups, attempt))
		if short == nil {
			return groups
		}
		if attempt == drawAttempts {
			fail(short.at[short.class], "too few %s are left to draw %d for %q; groups drawn by number share no members", short.class, short.count, short.name)
		}
		for _, g := range groups {
			g.drawn = false
		}
	}
}

func (p *Plan) parseGroup(entry pair, earlier []*group) *group {
	g := &group{name: text(entry.key), count: -1}
	if _, taken := p.Groups[g.name]; taken || g.name == bystanders {
		fail(entry.key, "the name %q is built in", g.name)
	}
	g.fields = fieldsOf(entry.value, "the group "+g.name, "servers", "tractors", "subjects", "in", "history", "state", "room", "far")
	g.class = g.exactlyOne("servers", "tractors", "subjects")
	if count := g.at[g.class]; text(count) != "all" {
		g.count = whole(0, maxMembers)(count)
	}
	if g.class == "servers" && (g.at["history"] != nil || g.at["state"] != nil) {
		fail(entry.value, "history and state are for subjects and tractors, not servers")
	}
	if in := g.at["in"]; in != nil {
		p.members(in)
		for _, name := range names(in) {
			if name != g.class && slices.Contains([]string{"servers", "tractors", "subjects", "outside"}, name) {
				fail(in, "%q has no %s to draw", name, g.class)
			}
		}
		for _, parent := range earlier {
			if !slices.Contains(names(in), parent.name) {
				continue
			}
			if parent.class != g.class {
				fail(in, "%q is a group of %s, so it has no %s to draw", parent.name, parent.class, g.class)
			}
			g.parents = append(g.parents, parent)
		}
	}
	p.Groups[g.name] = Members{}
	return g
}

func (g *group) inside(other *group) bool {
	return slices.ContainsFunc(g.parents, func(parent *group) bool { return parent == other || parent.inside(other) })
}

// drawAll draws some groups, each after its parents. It returns the first that finds too few members.
func (p *Plan) drawAll(some, all []*group, r *random) (short *group) {
	for _, g := range some {
		if g.drawn {
			continue
		}
		if short := p.drawAll(g.parents, all, r); short != nil {
			return short
		}
		if g.drawn = p.draw(g, all, r); !g.drawn {
			return g
		}
	}
	return nil
}

func (p *Plan) draw(g *group, all []*group, r *random) bool {
	from := optional(g.fields, "in", p.Groups[g.class], p.members)
	pool := slices.Clone(*from.class(g.class))
	if g.count >= 0 {
		for _, other := range all {
			if other.drawn && other.count >= 0 && !g.inside(other) {
				taken := p.Groups[other.name]
				pool = slices.DeleteFunc(pool, func(n uint32) bool { return has(*taken.class(g.class), n) })
			}
		}
		if len(pool) < g.count {
			return false
		}
		r.shuffle(pool)
		pool = merged(pool[:g.count], nil)
	}
	var m Members
	*m.class(g.class) = pool
	p.Groups[g.name] = m
	return true
}

// assignSetups lets a later group's history or state replace an earlier one's.
func (p *Plan) assignSetups(groups []*group) {
	p.setups = map[uint32]Setup{}
	for _, g := range groups {
		history, state := optional(g.fields, "history", -1, whole(0, maxHistory)), optional(g.fields, "state", -1, size)
		var like *Stream
		if i := slices.IndexFunc(p.Streams, func(s *Stream) bool { return slices.Contains(s.names, g.name) }); i >= 0 {
			like = p.Streams[i]
		}
		for _, subject := range p.Groups[g.name].AllSubjects() {
			setup := p.Setup(subject)
			if history >= 0 {
				setup.History, setup.like = history, like
			} else if setup.like == nil && setup.History == 1 {
				setup.like = like
			}
			if state >= 0 {
				setup.State = state
			}
			p.setups[subject] = setup
		}
	}
}
