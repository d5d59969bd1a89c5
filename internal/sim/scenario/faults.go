package scenario

import (
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Verb is what a fault does.
type Verb string

// The verbs.
const (
	Cut      Verb = "cut"
	Pause    Verb = "pause"
	Kill     Verb = "kill"
	Restart  Verb = "restart"
	Stall    Verb = "stall"
	Delay    Verb = "delay"
	Lose     Verb = "lose"
	Throttle Verb = "throttle"
	Clock    Verb = "clock"
	Drain    Verb = "drain"
	Dock     Verb = "dock"
	Takeover Verb = "takeover"
)

var verbs = []Verb{Cut, Pause, Kill, Restart, Stall, Delay, Lose, Throttle, Clock, Drain, Dock, Takeover}

// Hinders reports whether the verb holds a machine up, and leaves it alive.
func (v Verb) Hinders() bool {
	return slices.Contains([]Verb{Cut, Pause, Stall, Delay, Lose, Throttle}, v)
}

func (v Verb) onlyForServers() bool { return v == Drain || v == Restart || v == Throttle }

// Disk is what a killed machine restarts with.
type Disk string

// The disks.
const (
	DiskSame   Disk = "same"
	DiskSynced Disk = "synced"
	DiskOld    Disk = "old"
	DiskEmpty  Disk = "empty"
)

// Fault is an entry of `faults`.
type Fault struct {
	Line int
	Verb Verb
	// Names is the target as written.
	Names []string
	// Target is the whole target, whose members still reach each other in a cut.
	// Unless the verb is Takeover, its Subjects stand for the servers that run
	// them when the fault strikes.
	Target Members
	// From, if set, limits a cut to the links to these members.
	From *Members
	// Backlog is already part of what Plan.Generate gives.
	Backlog time.Duration
	Disk    Disk          // of Kill
	By      time.Duration // of Stall, Delay and Clock
	// Share is that of the packets that Lose loses, or of the time for which Throttle lets a server run.
	Share float64
}

// Hit is one moment at which a fault strikes some or all of its target.
type Hit struct {
	Fault *Fault
	// Until is when the hit is undone: at the latest, when settling starts.
	At, Until time.Duration
	Members   Members
	// Offline lists the tractors that this hit alone stops, or leaves with no
	// server of their site to talk to.
	Offline []uint32
}

func (p *Plan) parseFault(n *yaml.Node) {
	f := fieldsOf(n, "a fault", append(words(verbs), "at", "for", "from", "backlog", "disk", "by", "share")...)
	verb := f.exactlyOne(words(verbs)...)
	fault := &Fault{Line: n.Line, Verb: Verb(verb), Names: names(f.at[verb])}
	fault.Target = p.target(fault.Verb, f.at[verb])
	p.parseExtras(fault, f)
	r := newRandom(p.Seed, forFaults, uint64(len(p.Faults)))
	p.Faults = append(p.Faults, fault)
	lasts := optional(f, "for", p.Duration, timeSpan)
	for _, at := range oneOrMore(f.required("at")) {
		span := rangeOf(timeSpan)(at)
		if span.Max > p.Duration {
			fail(at, "%q is after the run has ended, at %v", at.Value, p.Duration)
		}
		turns := []Members{fault.Target}
		if span.Min < span.Max {
			turns = oneByOne(fault.Target, r)
		}
		for i, members := range turns {
			start := span.Min + (span.Max-span.Min)/time.Duration(len(turns))*time.Duration(i)
			p.Hits = append(p.Hits, Hit{fault, start, min(start+lasts, p.Duration), members, p.Offline(fault, members)})
		}
	}
}

func (p *Plan) parseExtras(fault *Fault, f fields) {
	for _, extra := range []struct {
		key   string
		verbs []Verb
	}{{"from", []Verb{Cut}}, {"backlog", []Verb{Cut}}, {"disk", []Verb{Kill}}, {"by", []Verb{Stall, Clock, Delay}}, {"share", []Verb{Lose, Throttle}}} {
		if n := f.at[extra.key]; n != nil && !slices.Contains(extra.verbs, fault.Verb) {
			fail(n, "%q goes with %s, and not with %s", extra.key, strings.Join(words(extra.verbs), " or "), fault.Verb)
		}
	}
	switch fault.Verb {
	case Cut:
		fault.Backlog = optional(f, "backlog", 0, positiveTime)
		if n := f.at["from"]; n != nil {
			fault.From = new(p.target(Cut, n))
		}
	case Kill:
		fault.Disk = optional(f, "disk", DiskSame, disk)
	case Lose, Throttle:
		n := f.required("share")
		if fault.Share = share(n); fault.Share == 0 || fault.Share == 1 {
			fail(n, "the share of %s must be above 0%% and below 100%%; cut and pause stop a machine altogether", fault.Verb)
		}
	case Stall, Delay:
		fault.By = timeSpan(f.required("by"))
	case Clock:
		fault.By = signedTime(f.required("by"))
	}
}

func disk(n *yaml.Node) Disk {
	d := Disk(text(n))
	if !slices.Contains([]Disk{DiskSame, DiskSynced, DiskOld, DiskEmpty}, d) {
		fail(n, "disk must be same, synced, old or empty, and not %q", n.Value)
	}
	return d
}

// target joins the named groups. Of a site it takes what the verb can act on.
func (p *Plan) target(verb Verb, n *yaml.Node) (all Members) {
	for _, name := range oneOrMore(n) {
		m := p.members(name)
		if p.isSite(text(name)) {
			if verb != Takeover {
				m.Subjects = nil
			}
			if verb.onlyForServers() {
				m.Tractors = nil
			}
			if verb == Dock || verb == Takeover {
				m.Servers = nil
			}
		}
		if m.Outside && verb != Cut ||
			verb.onlyForServers() && len(m.Tractors) > 0 ||
			verb == Dock && len(m.Servers)+len(m.Subjects) > 0 ||
			verb == Takeover && len(m.Servers) > 0 {
			fail(name, "%s cannot be aimed at %q: drain, restart and throttle are for servers, dock for tractors, takeover for subjects or tractors, and outside can only be cut", verb, name.Value)
		}
		all = all.union(m)
	}
	return all
}

// oneByOne splits a target into single members, in a random order.
func oneByOne(target Members, r *random) []Members {
	var singles []Members
	for _, class := range []string{"servers", "tractors", "subjects"} {
		for _, n := range *target.class(class) {
			var m Members
			*m.class(class) = []uint32{n}
			singles = append(singles, m)
		}
	}
	if target.Outside {
		singles = append(singles, Members{Outside: true})
	}
	for i := range singles {
		j := Range[int]{0, i}.draw(r)
		singles[i], singles[j] = singles[j], singles[i]
	}
	return singles
}

// Absences gives the times for which a tractor is paused, and those for which
// it is stopped or has no server. Their windows may overlap.
func (p *Plan) Absences(tractor uint32) (pauses, outages Windows) {
	for _, hit := range p.Hits {
		if has(hit.Offline, tractor) {
			outages = append(outages, Window{hit.At, hit.Until})
		}
		if hit.Fault.Verb == Pause && has(hit.Members.Tractors, tractor) {
			pauses = append(pauses, Window{hit.At, hit.Until})
		}
	}
	return pauses, outages
}

// Strikes reports whether a fault that is wanted has the tractor in its target.
func (p *Plan) Strikes(tractor uint32, wanted func(*Fault) bool) bool {
	return slices.ContainsFunc(p.Faults, func(f *Fault) bool { return wanted(f) && has(f.Target.Tractors, tractor) })
}

// MayMislead reports whether several servers' clocks are put so far ahead that a time which they agree on would outlast the run.
func (p *Plan) MayMislead() bool {
	var servers []uint32
	holders := 0
	for _, f := range p.Faults {
		if f.Verb == Clock && f.By > Settling/2 {
			servers, holders = append(servers, f.Target.Servers...), holders+len(f.Target.Subjects)
		}
	}
	slices.Sort(servers)
	return len(slices.Compact(servers))+holders > 1
}

// Offline lists the tractors that a fault stops, or leaves with no server of their site, when it strikes these members.
func (p *Plan) Offline(f *Fault, hit Members) (tractors []uint32) {
	if f.Verb != Cut && f.Verb != Pause && f.Verb != Kill && f.Verb != Restart {
		return nil
	}
	for _, site := range p.Sites {
		candidates := site.Tractors
		if len(hit.Servers) == 0 {
			candidates = hit.Tractors
		}
		for _, tractor := range candidates {
			reaches := func(server uint32) bool { return !f.separates(hit, tractor, server) }
			if within(site.Tractors, tractor) && !slices.ContainsFunc(site.Servers, reaches) {
				tractors = append(tractors, tractor)
			}
		}
	}
	return tractors
}

func (f *Fault) separates(hit Members, tractor, server uint32) bool {
	tractorHit, serverHit := has(hit.Tractors, tractor), has(hit.Servers, server)
	switch {
	case f.Verb != Cut:
		return tractorHit || serverHit
	case has(f.Target.Tractors, tractor) && has(f.Target.Servers, server):
		return false
	case f.From == nil:
		return tractorHit || serverHit
	}
	return tractorHit && has(f.From.Servers, server) || serverHit && has(f.From.Tractors, tractor)
}
