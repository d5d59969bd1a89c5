package nemesis

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/sim/audit"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// askers is how many subjects are asked about, or moved, at once.
	askers = 32
	// lookUpPatience is how long a fault waits to learn where its subjects run.
	lookUpPatience = 5 * time.Second
)

var errFoundAll = errors.New("every server has been found")

// withHosts adds to some members the servers that run their subjects now.
func (t *Timeline) withHosts(ctx context.Context, members scenario.Members) scenario.Members {
	if len(members.Subjects) == 0 {
		return members
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpPatience)
	defer cancel()
	var mu sync.Mutex
	hosts := map[string]bool{}
	err := together(allSites(t.plan), func(site uint32) error {
		here := slices.DeleteFunc(slices.Clone(members.Subjects), func(subject uint32) bool { return t.plan.SiteOf(subject) != int(site) })
		names := serverNames(t.plan, t.plan.Sites[site].Servers)
		err := reach.Each(ctx, askers, here, func(ctx context.Context, _ int, subject uint32) error {
			description, err := t.describe(ctx, subject)
			mu.Lock()
			defer mu.Unlock()
			if hosts[description.GetHolder().GetName()] = true; !slices.ContainsFunc(names, func(name string) bool { return !hosts[name] }) {
				return errFoundAll
			}
			return err
		})
		if errors.Is(err, errFoundAll) {
			return nil
		}
		return err
	})
	members.Servers = slices.DeleteFunc(slices.Clone(t.plan.Groups["servers"].Servers), func(server uint32) bool {
		return !hosts[t.plan.ServerName(server)] && !slices.Contains(members.Servers, server)
	})
	if err != nil {
		t.Warn("a fault may have missed servers, since it could not learn where its subjects run: %v", err)
	} else if len(members.Servers) == 0 {
		t.Warn("a fault was aimed at subjects that no server was running")
	}
	return members
}

func allSites(plan *scenario.Plan) []uint32 {
	sites := make([]uint32, len(plan.Sites))
	for i := range sites {
		sites[i] = uint32(i)
	}
	return sites
}

// describe returns nil for a subject that does not exist.
func (t *Timeline) describe(ctx context.Context, subject uint32) (*tesselv1.Description, error) {
	description, err := t.Cluster.Home(subject).Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: t.Cluster.IDs[subject]})
	if refusal.Is(err, refusal.NotFound) {
		return nil, nil
	}
	return description, err
}

// Write records the faults, after Run. Who ran each subject when is taken from
// the journals, since asking at the time would add to the load. Without hosts,
// that is left to WriteHosts.
func (t *Timeline) Write(part *record.Writer, hosts [][]audit.Tenure) {
	t.correctClocks(hosts)
	for i, hit := range t.plan.Hits {
		s := &t.strikes[i]
		if s.at == 0 {
			continue
		}
		subjects := slices.Concat(s.members.AllSubjects(), struck(t.plan, hosts, serverNames(t.plan, s.members.Servers), s.at))
		slices.Sort(subjects)
		offline := hit.Offline
		if len(hit.Members.Subjects) > 0 {
			offline = t.plan.Offline(hit.Fault, s.members)
		}
		part.Write(&record.Fault{
			Hit: uint32(i), At: s.at, Verb: string(hit.Fault.Verb), Targets: t.targets(hit, s), Subjects: slices.Compact(subjects), Offline: t.Share.Only(offline),
			LosesDisk: len(s.members.Tractors) > 0 && (hit.Fault.Disk == scenario.DiskOld || hit.Fault.Disk == scenario.DiskEmpty),
		})
		if s.lifted != 0 {
			part.Write(&record.Lifted{Hit: uint32(i), At: s.lifted})
		}
	}
	for _, ousted := range t.ousted {
		part.Write(&ousted)
	}
	for _, drained := range t.drained {
		part.Write(&drained)
	}
}

// WritePlacements records what each server ran at time 0.
func WritePlacements(part *record.Writer, plan *scenario.Plan, start record.Time, hosts [][]audit.Tenure) {
	for server := range uint32(plan.Servers) {
		name := plan.ServerName(server)
		part.Write(&record.Placement{Server: name, Subjects: runBy(hosts, []string{name}, start)})
	}
}

// WriteHosts is for a cluster on separate machines. It records whose hosts the
// plan's drains struck, and the faults that someone made on the servers.
func WriteHosts(part *record.Writer, plan *scenario.Plan, start record.Time, hosts [][]audit.Tenure, made []scenario.Hit) {
	WritePlacements(part, plan, start, hosts)
	for i, hit := range slices.Concat(plan.Hits, made) {
		planned := i < len(plan.Hits)
		if planned && hit.Fault.Verb != scenario.Drain {
			continue
		}
		at, names := start.Add(hit.At), serverNames(plan, hit.Members.Servers)
		for _, subject := range hit.Members.Subjects {
			names = append(names, hostAt(hosts[subject], at))
		}
		names = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return name == "" })
		part.Write(&record.Fault{
			Hit: uint32(i), At: at, Verb: string(hit.Fault.Verb), Targets: names,
			Subjects: struck(plan, hosts, names, at), Offline: plan.Offline(hit.Fault, hit.Members),
		})
		if !planned {
			part.Write(&record.Lifted{Hit: uint32(i), At: start.Add(hit.Until)})
		}
	}
}

// hostAt is empty if no one held the subject.
func hostAt(tenures []audit.Tenure, at record.Time) string {
	for _, tenure := range slices.Backward(tenures) {
		if tenure.From <= at {
			return tenure.Host
		}
	}
	return ""
}

// runBy lists the subjects that one of some hosts held at a time.
func runBy(hosts [][]audit.Tenure, names []string, at record.Time) (subjects []uint32) {
	if len(names) == 0 {
		return nil
	}
	for subject, tenures := range hosts {
		if slices.Contains(names, hostAt(tenures, at)) {
			subjects = append(subjects, uint32(subject))
		}
	}
	return subjects
}

// struck lists the subjects that a fault of some hosts meets. One that is between two hosts needs
// some server of its site, so a fault of them all meets it too.
func struck(plan *scenario.Plan, hosts [][]audit.Tenure, names []string, at record.Time) []uint32 {
	spared := func(name string) bool { return !slices.Contains(names, name) }
	between := slices.DeleteFunc(runBy(hosts, []string{""}, at), func(subject uint32) bool {
		return slices.ContainsFunc(serverNames(plan, plan.Sites[plan.SiteOf(subject)].Servers), spared)
	})
	return slices.Sorted(slices.Values(append(between, runBy(hosts, names, at)...)))
}

// correctClocks takes the jumps of their writers' clocks out of the times of tenures.
func (t *Timeline) correctClocks(hosts [][]audit.Tenure) {
	jumps := map[string][]jump{}
	for i, hit := range t.plan.Hits {
		if s := t.strikes[i]; hit.Fault.Verb == scenario.Clock {
			for _, name := range t.machineNames(s.members) {
				jumps[name] = append(jumps[name], jump{s.at, s.lifted, hit.Fault.By})
			}
		}
	}
	for _, tenures := range hosts {
		earliest := t.made
		for i, tenure := range tenures {
			earliest = trueTime(jumps[tenure.Writer], tenure.From, earliest)
			tenures[i].From = earliest
		}
	}
}

// jump is a stretch in which a clock was wrong.
type jump struct {
	from, to record.Time
	by       time.Duration
}

func skewAt(jumps []jump, at record.Time) (skew time.Duration) {
	for _, j := range jumps {
		if j.from <= at && at < j.to {
			skew += j.by
		}
	}
	return skew
}

// trueTime finds the first time, from earliest on, at which a clock showed this reading.
func trueTime(jumps []jump, shown, earliest record.Time) record.Time {
	var fitting []record.Time
	for _, j := range jumps {
		for _, skew := range []time.Duration{0, skewAt(jumps, j.from), skewAt(jumps, j.to)} {
			if at := shown.Add(-skew); at >= earliest && skewAt(jumps, at) == skew {
				fitting = append(fitting, at)
			}
		}
	}
	if len(fitting) == 0 {
		return shown
	}
	return slices.Min(fitting)
}
