package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

func actionName(kindName, action string) string { return kindName + "/" + action }

// actionNames is for pb.Presence.Actions.
func actionNames(kinds []kind.Hosted) (names []string) {
	for _, hosted := range kinds {
		for _, action := range slices.Sorted(maps.Keys(hosted.Performers)) {
			names = append(names, actionName(hosted.Kind.Name(), action))
		}
	}
	return names
}

// breakerWarnings has one line for each action, however many hosts hold it back.
func breakerWarnings(hosts []*tesselv1.HostStatus) (warnings []string) {
	holders, reasons := map[string][]string{}, map[string]string{}
	for _, host := range hosts {
		for _, b := range host.Breakers {
			name := actionName(b.Kind, b.Action)
			holders[name], reasons[name] = append(holders[name], host.Name), b.Reason
		}
	}
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		warnings = append(warnings, fmt.Sprintf("calls of %s fail, and are held back on %s: %s", name, strings.Join(holders[name], ", "), reasons[name]))
	}
	return warnings
}

// onBoardWarnings has one line for each action that fails on any linked tractor, and one for each other thing that stops them.
func onBoardWarnings(links []*pb.TractorLink) (warnings []string) {
	slices.SortFunc(links, func(a, b *pb.TractorLink) int { return cmp.Compare(a.Name, b.Name) })
	tractors, reasons := map[string][]string{}, map[string]string{}
	note := func(link *pb.TractorLink, trouble, reason string) {
		tractors[trouble], reasons[trouble] = append(tractors[trouble], link.Name), cmp.Or(reasons[trouble], refusal.Clip(reason))
	}
	for _, link := range links {
		id, _ := subject.Parse(link.Subject)
		for _, b := range link.Failing {
			note(link, "calls of "+actionName(id.Kind, b.Action)+" fail or are put off", b.Reason)
		}
		if link.UploadRefused != "" {
			note(link, "the site refuses the upload, so nothing is saved", link.UploadRefused)
		}
		if link.Stopped != "" {
			note(link, "a subject is stopped", link.Stopped)
		}
	}
	for _, trouble := range slices.Sorted(maps.Keys(tractors)) {
		where := tractors[trouble][0]
		if count := len(tractors[trouble]); count > 1 {
			where = fmt.Sprintf("%d tractors, such as %s", count, where)
		}
		warnings = append(warnings, fmt.Sprintf("%s on %s: %s", trouble, where, reasons[trouble]))
	}
	return warnings
}

// Query adds to a shard's answer what hosts have announced of why its commitments wait. A tractor's inquiry is for the hosts alone.
func (b backend) Query(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
	if ask := q.GetAtWork(); ask != nil {
		return &pb.Answer{Answer: &pb.Answer_AtWork{AtWork: b.node.host.StillAtWork(ctx, ask) || ctx.Err() != nil}}, nil
	}
	answer, err := b.queryInEra(ctx, shard, q)
	b.node.explain(answer.GetCommitment())
	b.node.explain(answer.GetCommitments().GetCommitments()...)
	b.node.explain(answer.GetDescription().GetOwes()...)
	return answer, err
}

func (n *lifetime) explain(commitments ...*tesselv1.Commitment) {
	for _, c := range commitments {
		wait := c.GetWait()
		if wait.GetCause() == tesselv1.Wait_TRACTOR {
			blameTarget(c, n.fleet.FailingOn(wait.Host, c.Subject))
		}
		if wait.GetCause() != tesselv1.Wait_TURN {
			continue
		}
		holder, heard := n.roster.View().Heard[wait.Host]
		id, _ := subject.Parse(c.Subject)
		action := c.Promise.GetAction()
		if !heard {
			wait.Cause, wait.Reason = tesselv1.Wait_HOST, wait.Host+" runs its subject, and is silent"
			continue
		}
		if !slices.Contains(holder.Actions, actionName(id.Kind, action)) {
			wait.Cause, wait.Reason = tesselv1.Wait_PERFORMER, fmt.Sprintf("%s has no target or performer for %q", wait.Host, action)
		}
		blameTarget(c, holder.Status.GetBreakers())
	}
}

// blameTarget takes the breakers of the host for which a commitment waits. A tractor's name no kind.
func blameTarget(c *tesselv1.Commitment, breakers []*tesselv1.Breaker) {
	id, _ := subject.Parse(c.Subject)
	for _, b := range breakers {
		if cmp.Or(b.Kind, id.Kind) == id.Kind && b.Action == c.Promise.GetAction() {
			c.Wait.Cause, c.Wait.Reason = tesselv1.Wait_BREAKER, fmt.Sprintf("calls of %q fail, so %s holds it back: %s", b.Action, c.Wait.Host, b.Reason)
		}
	}
}
