package membership

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// disarmBefore keeps subjects from a worker or guest that lacks a version. A guest still brings its own site's messages and requests.
func (m *Member) disarmBefore(version uint32) {
	if m.GetCode().GetVersion() < version && len(m.Kinds) > 0 && m.Class != tesselv1.HostClass_SERVER {
		m.Presence, m.Outdated = m.CloneVT(), true
		m.Kinds, m.Actions, m.Code = nil, nil, &tesselv1.Code{Version: m.GetCode().GetVersion()}
	}
}

// Role is "server", "worker" or "guest".
func (m Member) Role() string {
	if m.Guest {
		return "guest"
	}
	return strings.ToLower(m.Class.String())
}

// Mixed reports whether the hosts of a kind differ in what they read, or in their commands. Only then does that decide where a subject runs.
func (v *View) Mixed(kindName string) bool { return v.mixedKinds != nil && v.mixedKinds()[kindName] }

func (v *View) findMixedKinds() map[string]bool {
	first, mixed := map[string]*tesselv1.KindCode{}, map[string]bool{}
	for _, member := range v.Heard {
		for _, code := range member.GetCode().GetKinds() {
			other := first[code.Name]
			if other != nil && !readAlike(other, code) {
				mixed[code.Name] = true
			}
			if len(other.GetStateVersions()) == 0 {
				first[code.Name] = code
			}
		}
	}
	return mixed
}

// readAlike passes over the versions of the state if either is older code, which does not give them.
func readAlike(a, b *tesselv1.KindCode) bool {
	return a.ReadsAll == b.ReadsAll && slices.EqualFunc(a.Reads, b.Reads, sameForm) && slices.Equal(a.Commands, b.Commands) &&
		(len(a.StateVersions) == 0 || len(b.StateVersions) == 0 || slices.Equal(a.StateVersions, b.StateVersions))
}

func sameForm(a, b *tesselv1.Form) bool {
	return a.Name == b.Name && a.Version == b.Version && a.Action == b.Action
}

// CannotRead says why a member's code does not read a subject of a kind that it runs, or returns "".
func (m Member) CannotRead(kindName string, needs kind.Forms) string {
	return kind.CannotRead(m.GetCode().Kind(kindName), needs)
}

// Readers is the view without the hosts that cannot read a subject, for choosing where it runs.
func (v *View) Readers(kindName string, needs kind.Forms) *View {
	return v.without(func(m Member) bool { return m.CannotRead(kindName, needs) != "" })
}

// Unlike narrows the view to the hosts whose code differs from that of one.
func (v *View) Unlike(host string) *View {
	return v.without(func(m Member) bool { return proto.Equal(m.GetCode(), v.Heard[host].GetCode()) })
}

// Replaceable reports whether each kind that a host runs has another that takes it, and reads all that the first does.
func (v *View) Replaceable(host string) bool {
	return !slices.ContainsFunc(v.Heard[host].GetKinds(), func(kindName string) bool {
		for name, other := range v.Heard {
			if name != host && !other.Guest && v.TakesAllOf(name, host, kindName) {
				return false
			}
		}
		return true
	})
}

// TakesAllOf reports whether an heir takes a kind, and reads all of it that a host does.
func (v *View) TakesAllOf(heir, host, kindName string) bool {
	return v.Takes(heir, kindName) && readsAllOf(v.Heard[heir].GetCode().Kind(kindName), v.Heard[host].GetCode().Kind(kindName))
}

// readsAllOf takes nil for code that reads everything, as kind.CannotRead does.
func readsAllOf(code, of *tesselv1.KindCode) bool {
	if of == nil || of.ReadsAll {
		return code == nil || code.ReadsAll
	}
	return kind.CannotRead(code, of.Reads) == ""
}

func (v *View) without(unfit func(Member) bool) *View {
	rest := *v
	rest.Heard = maps.Clone(v.Heard)
	maps.DeleteFunc(rest.Heard, func(_ string, member Member) bool { return unfit(member) })
	return &rest
}

// For narrows the view to the hosts that can read a subject. It calls ask, which is given a query for the subject's shard,
// only while the hosts differ. If none can read the subject they all stay, so that the one that is chosen says why.
func (v *View) For(id, kindName string, ask func(*pb.Query) *pb.Answer) (_ *View, answered bool) {
	if !v.Mixed(kindName) {
		return v, true
	}
	needs := ask(pb.AskNeeds(id)).GetNeeds()
	if needs == nil {
		return nil, false
	}
	if readers := v.Readers(kindName, needs.Forms); readers.Choose(id, kindName, "") != "" {
		return readers, true
	}
	return v, true
}

// AnnounceUnreadable replaces what this process says of the subjects that it cannot read, or else that only it can.
func (r *Roster) AnnounceUnreadable(byOthers bool, list []*tesselv1.Unreadable) {
	replace := func(old []*tesselv1.Unreadable) []*tesselv1.Unreadable {
		next := append(slices.DeleteFunc(slices.Clone(old), func(u *tesselv1.Unreadable) bool { return u.ByOthers == byOthers }), list...)
		slices.SortFunc(next, func(a, b *tesselv1.Unreadable) int { return cmp.Compare(a.Subject, b.Subject) })
		return next
	}
	own := r.View().Heard[r.Name()].Unreadable
	if !slices.EqualFunc(own, replace(own), func(a, b *tesselv1.Unreadable) bool { return proto.Equal(a, b) }) {
		r.Announce(func(p *pb.Presence) { p.Unreadable = replace(p.Unreadable) })
	}
}
