package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// needsTime bounds the wait for a shard to say what a subject needs.
	needsTime       = 2 * time.Second
	unreadableEvery = time.Second
)

func (n *lifetime) announceUnreadable(ctx context.Context) {
	for syncx.Sleep(ctx, unreadableEvery) {
		n.roster.AnnounceUnreadable(false, n.host.Unreadable())
	}
}

// viewFor is the view of the hosts that can read a subject. It is empty if the shard does not answer.
func (n *lifetime) viewFor(id string) (_ *membership.View, kindName string) {
	parsed, _ := subject.Parse(id)
	view, answered := n.roster.View().For(id, parsed.Kind, func(q *pb.Query) *pb.Answer {
		ctx, cancel := context.WithTimeout(context.Background(), needsTime)
		defer cancel()
		answer, _ := n.router.Query(ctx, subject.Shard(id, n.cfg.Shards), q)
		return answer
	})
	if !answered {
		return new(membership.View), parsed.Kind
	}
	return view, parsed.Kind
}

// codeInUse groups the hosts by what they run.
func codeInUse(view *membership.View, tractors map[string]*tesselv1.Code) (groups []*tesselv1.CodeInUse) {
	byCode := map[string]*tesselv1.CodeInUse{}
	groupOf := func(code *tesselv1.Code) *tesselv1.CodeInUse {
		key := string(pb.Encode(code))
		if byCode[key] == nil {
			byCode[key] = &tesselv1.CodeInUse{Code: code}
			groups = append(groups, byCode[key])
		}
		return byCode[key]
	}
	for _, name := range slices.Sorted(maps.Keys(view.Heard)) {
		switch member := view.Heard[name]; {
		case member.Class == tesselv1.HostClass_SERVER:
			group := groupOf(member.Code)
			group.Servers = append(group.Servers, name)
		case len(member.Kinds) > 0:
			group := groupOf(member.Code)
			group.Workers = append(group.Workers, name)
			if member.Guest {
				group.Guests = append(group.Guests, name)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(tractors)) {
		group := groupOf(tractors[name])
		group.Tractors = append(group.Tractors, name)
	}
	return groups
}

// codeWarnings names the subjects that are stopped, or kept from where they belong, by code that cannot read them.
func codeWarnings(view *membership.View, tractors []*tesselv1.TractorStatus) (warnings []string) {
	for _, name := range slices.Sorted(maps.Keys(view.Heard)) {
		member := view.Heard[name]
		for _, u := range member.Unreadable {
			if !u.ByOthers {
				warnings = append(warnings, fmt.Sprintf("%s was asked to run %d subjects that it cannot read, such as %s: %s", name, u.Subjects, u.Subject, u.Reason))
			} else if member.Draining {
				warnings = append(warnings, fmt.Sprintf("%s keeps %d subjects that no other host can read, such as %s (%s)", name, u.Subjects, u.Subject, u.Reason))
			}
		}
	}
	behind := slices.DeleteFunc(slices.Clone(tractors), func(t *tesselv1.TractorStatus) bool { return t.CannotRead == "" })
	if len(behind) > 0 {
		first := behind[0]
		warnings = append(warnings, fmt.Sprintf("%d tractors cannot run their subjects until they get newer code, such as %s (%s): %s",
			len(behind), first.Name, cmp.Or(first.Subject, "no subject"), first.CannotRead))
	}
	return warnings
}

// commandWarnings names, for each kind, a host that lacks a command which another has.
func commandWarnings(view *membership.View) (warnings []string) {
	hosts, warned := slices.Sorted(maps.Keys(view.Heard)), map[string]bool{}
	for _, having := range hosts {
		for _, code := range view.Heard[having].GetCode().GetKinds() {
			for _, other := range hosts {
				if warned[code.Name] || !view.Mixed(code.Name) {
					break
				}
				its := view.Heard[other].GetCode().Kind(code.Name)
				if i := slices.IndexFunc(code.Commands, func(command string) bool { return kind.LacksCommand(its, command) }); i >= 0 {
					warned[code.Name] = true
					warnings = append(warnings, fmt.Sprintf("the hosts of the kind %s differ: %s lacks the command %q, which %s has; finish the deployment, or rename one of the kinds",
						code.Name, other, code.Commands[i], having))
				}
			}
		}
	}
	return warnings
}

// oldTractorWarnings names the tractors that the site refuses, and whose subjects wait for them.
func oldTractorWarnings(old []*tesselv1.TractorStatus) []string {
	const named = 10
	if len(old) == 0 {
		return nil
	}
	var names []string
	for _, t := range old[:min(len(old), named)] {
		names = append(names, fmt.Sprintf("%s (version %d)", t.Name, t.Version))
	}
	if len(old) > named {
		names = append(names, fmt.Sprintf("and %d more in tessel host list", len(old)-named))
	}
	return []string{"tractors that are too old are refused, and keep their subjects and steps until you upgrade them or take those over: " + strings.Join(names, ", ")}
}

// unreadable counts the site's subjects that are stopped for want of newer code.
func (n *lifetime) unreadable() (count int64) {
	for _, member := range n.roster.View().Heard {
		for _, u := range member.Unreadable {
			if !u.ByOthers {
				count += int64(u.Subjects)
			}
		}
	}
	return count
}
