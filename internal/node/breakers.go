package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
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

// troubleWords say what is wrong with an action's calls, on a server or worker and on a tractor.
var troubleWords = map[tesselv1.Breaker_Trouble]struct{ ashore, onBoard string }{
	tesselv1.Breaker_HELD_BACK:   {"calls of %s fail, and are held back", "calls of %s fail or are put off"},
	tesselv1.Breaker_CALLS_FAIL:  {"calls of %s keep failing", "calls of %s fail or are put off"},
	tesselv1.Breaker_CHECKS_FAIL: {"checks of %s keep failing", "checks of %s keep failing"},
	tesselv1.Breaker_CANCELS:     {"calls of %s were refused for good, many in a row,", "calls of %s were refused for good, many in a row,"},
	tesselv1.Breaker_SLOW:        {"calls of %s are slow", "calls of %s are slow"},
}

// mostNamed is how many of an action's destinations a warning names.
const mostNamed = 3

// breakerWarnings has one line for each trouble of each action, however many hosts and destinations have it.
func breakerWarnings(hosts []*tesselv1.HostStatus) (warnings []string) {
	type trouble struct {
		action string
		sort   tesselv1.Breaker_Trouble
	}
	holders, found := map[trouble][]string{}, map[trouble][]*tesselv1.Breaker{}
	for _, host := range hosts {
		for _, b := range host.Breakers {
			t := trouble{actionName(b.Kind, b.Action), b.Trouble}
			holders[t], found[t] = append(holders[t], host.Name), append(found[t], b)
		}
	}
	for t, all := range found {
		var count uint32
		for _, b := range all {
			count += b.Commitments
		}
		line := fmt.Sprintf(cmp.Or(troubleWords[t.sort].ashore, "calls of %s have trouble"), t.action+destinations(all))
		line += " on " + strings.Join(slices.Compact(holders[t]), ", ")
		last := all[len(all)-1]
		if count == 1 {
			line += fmt.Sprintf(", for commitment %s of %s", last.Commitment, last.Subject)
		} else if count > 1 {
			line += fmt.Sprintf(", for %d commitments such as %s of %s", count, last.Commitment, last.Subject)
		}
		warnings = append(warnings, line+": "+last.Reason)
	}
	slices.Sort(warnings)
	return warnings
}

func destinations(breakers []*tesselv1.Breaker) string {
	var names []string
	more := false
	for _, b := range breakers {
		if more = more || b.Unlisted > 0; b.Destination != "" {
			names = append(names, strconv.Quote(b.Destination))
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) == 0 {
		return ""
	}
	if more || len(names) > mostNamed {
		names = append(names[:min(len(names), mostNamed)], "and others")
	}
	return " to " + strings.Join(names, ", ")
}

// troublesOnBoard is for the metrics. A tractor's own name no kind.
func (n *lifetime) troublesOnBoard() (all []*tesselv1.Breaker) {
	for _, link := range n.fleet.Links(func(string) bool { return true }) {
		id, _ := subject.Parse(link.Subject)
		for _, b := range link.Failing {
			b = b.CloneVT()
			b.Kind, b.Action = id.Kind, strings.ToValidUTF8(b.Action, "?")
			all = append(all, b)
		}
	}
	return all
}

// onBoardWarnings has one line for each action that fails on any linked tractor, and one for each other thing that stops them.
func onBoardWarnings(links []*pb.TractorLink) (warnings []string) {
	slices.SortFunc(links, func(a, b *pb.TractorLink) int { return cmp.Compare(a.Name, b.Name) })
	tractors, reasons := map[string][]string{}, map[string]string{}
	note := func(link *pb.TractorLink, trouble, reason string) {
		tractors[trouble], reasons[trouble] = slices.Compact(append(tractors[trouble], link.Name)), cmp.Or(reasons[trouble], refusal.Clip(reason))
	}
	for _, link := range links {
		id, _ := subject.Parse(link.Subject)
		for _, b := range link.Failing {
			reason := b.Reason
			if b.Destination != "" {
				reason = fmt.Sprintf("%q: %s", b.Destination, reason)
			}
			note(link, fmt.Sprintf(cmp.Or(troubleWords[b.Trouble].onBoard, "calls of %s have trouble"), actionName(id.Kind, b.Action)), reason)
		}
		if link.UploadRefused != "" {
			note(link, "the site refuses the upload, so nothing is saved", link.UploadRefused)
		}
		if link.FailingApp != "" {
			note(link, "a child of the app was started again", link.FailingApp)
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
	if ask := q.GetState(); ask != nil {
		state, err := b.node.states.read(ctx, ask)
		return &pb.Answer{Answer: &pb.Answer_State{State: state}}, err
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
		if cause := wait.GetCause(); (cause == tesselv1.Wait_TURN || cause == tesselv1.Wait_TRACTOR) && commitment.TooEarly(c.Promise, n.clock.Now()) {
			wait.Cause, wait.Reason = tesselv1.Wait_TIME, "its earliest start is "+c.Promise.EarliestStart.AsTime().Format(time.RFC3339)
		}
		if wait.GetCause() == tesselv1.Wait_TRACTOR {
			blameTarget(c, n.fleet.FailingOn(wait.Host, c.Subject))
		}
		if wait.GetCause() == tesselv1.Wait_HOST {
			n.explainAsleep(c)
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
		if c.LastFailure != "" && wait.Cause == tesselv1.Wait_TURN {
			wait.Reason = fmt.Sprintf("it waits on %s for its next try, after: %s", wait.Host, c.LastFailure)
		}
		blameTarget(c, holder.Status.GetBreakers())
	}
}

// explainAsleep is for a subject with no host, which its shard's leader does not wake for a destination that is held back.
func (n *lifetime) explainAsleep(c *tesselv1.Commitment) {
	view := n.roster.View()
	c.Wait.Host = view.Leaders[subject.Shard(c.Subject, view.Shards())].Link.Name
	if blameTarget(c, view.Heard[c.Wait.Host].GetStatus().GetBreakers()); c.Wait.Cause == tesselv1.Wait_HOST {
		c.Wait.Host = ""
	}
}

// blameTarget takes the breakers of the host for which a commitment waits. A tractor's name no kind.
func blameTarget(c *tesselv1.Commitment, breakers []*tesselv1.Breaker) {
	id, _ := subject.Parse(c.Subject)
	for _, b := range breakers {
		if cmp.Or(b.Kind, id.Kind) != id.Kind || b.Action != c.Promise.GetAction() || b.Destination != c.Promise.GetDestination() {
			continue
		}
		switch fails := b.Trouble == tesselv1.Breaker_CALLS_FAIL; {
		// A tractor keeps the releases of calls that fail, and so has no room for more.
		case b.Trouble == tesselv1.Breaker_HELD_BACK, fails && b.Kind == "":
			c.Wait.Cause, c.Wait.Reason = tesselv1.Wait_BREAKER, fmt.Sprintf("calls of %q fail, so %s holds it back: %s", b.Action, c.Wait.Host, b.Reason)
		case fails && b.Commitment == c.Id:
			c.Wait.Cause, c.Wait.Reason = tesselv1.Wait_BREAKER, fmt.Sprintf("its calls keep failing, and %s goes on trying it: %s", c.Wait.Host, b.Reason)
		}
	}
}
