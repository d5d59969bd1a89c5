package freight

import (
	"regexp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel"
)

// Vessel is the state of one call of a ship.
type Vessel struct {
	Quay string `json:"quay"`
	// Waiting is the cargo that has no job yet, and Moving counts the jobs under way.
	Waiting []Cargo  `json:"waiting"`
	Moving  int      `json:"moving"`
	Ended   []Ending `json:"ended"`
}

// Manifest says what to discharge, where, and with which tractors.
type Manifest struct {
	Quay     string   `json:"quay"`
	Cargo    []Cargo  `json:"cargo"`
	Tractors []string `json:"tractors"`
}

// Cargo is a container, and the crane that stacks it. Its move has Seconds from the start of its job.
type Cargo struct {
	Container string `json:"container"`
	Crane     string `json:"crane"`
	Seconds   uint32 `json:"seconds"`
}

// Ending is how a container's job ended.
type Ending struct {
	Container string `json:"container"`
	Tractor   string `json:"tractor"`
	Progress
}

// Vessels is the kind "vessel".
var Vessels = tessel.Define[Vessel]("vessel")

var (
	berthed    = tessel.Event(Vessels, "berthed", func(v *Vessel, m Manifest) { v.Quay, v.Waiting = m.Quay, m.Cargo })
	jobStarted = tessel.Event(Vessels, "job-started", func(v *Vessel, _ string) { v.Waiting, v.Moving = v.Waiting[1:], v.Moving+1 })
	tallied    = tessel.Event(Vessels, "tallied", func(v *Vessel, e Ending) { v.Ended, v.Moving = append(v.Ended, e), v.Moving-1 })
)

// Discharge gives each tractor a job, and another whenever it has done one.
var Discharge = tessel.Command(Vessels, "discharge", func(d *tessel.Decision, v Vessel, m Manifest) error {
	if v.Quay != "" {
		return tessel.Refuse("begun", "%s already has its manifest", d.Name())
	}
	var containers []string
	for _, c := range m.Cargo {
		if c.Crane == "" || c.Seconds == 0 {
			return tessel.Refuse("invalid", "container %q needs a crane and its seconds", c.Container)
		}
		containers = append(containers, c.Container)
	}
	if m.Quay == "" || !distinctNames(containers) || !distinctNames(m.Tractors) {
		return tessel.Refuse("invalid", "a manifest needs a quay, containers and tractors, each named once, in up to 32 letters, digits and hyphens")
	}
	berthed.Record(d, m)
	for i := range min(len(m.Cargo), len(m.Tractors)) {
		startJob(d, m.Quay, m.Cargo[i], m.Tractors[i])
	}
	return nil
})

// These names become parts of subjects' ids, some of them long after the manifest was accepted.
var plainName = regexp.MustCompile(`^[A-Za-z0-9-]{1,32}$`)

func distinctNames(names []string) bool {
	odd := func(name string) bool { return !plainName.MatchString(name) }
	return len(names) > 0 && !slices.ContainsFunc(names, odd) && len(slices.Compact(slices.Sorted(slices.Values(names)))) == len(names)
}

func jobFor(d *tessel.Decision, container string) string {
	return Jobs.Subject(d.Site(), d.Name()+"."+container)
}

func startJob(d *tessel.Decision, quay string, c Cargo, tractor string) {
	move := Move{Container: c.Container, From: quay, Crane: c.Crane, By: d.Now().Add(time.Duration(c.Seconds) * time.Second)}
	jobStarted.Record(d, c.Container)
	Dispatch.Tell(d, jobFor(d, c.Container), Order{Move: move, Assignment: Assignment{tractor}})
}

var jobEnded = tessel.Command(Vessels, "job-ended", func(d *tessel.Decision, v Vessel, e Ending) error {
	if d.From() != jobFor(d, e.Container) {
		return tessel.Refuse("invalid", "only the container's job can say so")
	}
	tallied.Record(d, e)
	// A tractor whose job failed may still carry that container.
	if e.Status == Done && len(v.Waiting) > 0 {
		startJob(d, v.Quay, v.Waiting[0], e.Tractor)
	}
	return nil
})
