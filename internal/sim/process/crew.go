package process

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/tessel-freight/tessel/internal/sim/load"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/sim/tractorhost"
)

const (
	// crewSize is how many tractors share a process.
	crewSize = 100
	// A backlog's waiting callers make a collection long, so fewer such tractors share one.
	backlogCrewSize = 40
)

// Tractors says where and how tractors run.
type Tractors struct {
	// Spools is the folder for their disks, and Record that of the record.
	Spools, Record string
	// OwnProcesses gives every tractor one.
	OwnProcesses bool
	// Program, if set, is the executable of their processes, in place of the running one.
	Program string
}

// NewTractors prepares a share of a job's tractors, for servers and an outside system that someone else runs.
func NewTractors(job *runner.Job, how Tractors, share load.Share, apis []string, outsideAddress, logs string) (runner.Fleet, error) {
	if err := os.MkdirAll(logs, 0o700); err != nil {
		return runner.Fleet{}, err
	}
	wires := newNetwork()
	fleet := runner.Fleet{Network: wires}
	fixed := setup{Scenario: job.Text, APIs: apis, OutsideAddress: outsideAddress, Plain: true}
	err := how.add(&fleet, wires, job.Plan, share, fixed, logs)
	return fleet, err
}

func kills(f *scenario.Fault) bool          { return f.Verb == scenario.Kill }
func stops(f *scenario.Fault) bool          { return f.Verb == scenario.Kill || f.Verb == scenario.Pause }
func leavesBacklog(f *scenario.Fault) bool  { return f.Backlog > 0 }
func losesUnflushed(f *scenario.Fault) bool { return f.Disk == scenario.DiskSynced }

// crews shares tractors out to processes. The first is alone too, so that every run measures a tractor's memory.
func (t Tractors) crews(plan *scenario.Plan, tractors []uint32) (crews [][]uint32) {
	var sharing, hoarding []uint32
	for i, tractor := range tractors {
		switch {
		case i == 0 || t.OwnProcesses || plan.Strikes(tractor, stops):
			crews = append(crews, []uint32{tractor})
		case plan.Strikes(tractor, leavesBacklog):
			hoarding = append(hoarding, tractor)
		default:
			sharing = append(sharing, tractor)
		}
	}
	crews = slices.AppendSeq(crews, slices.Chunk(hoarding, backlogCrewSize))
	return slices.AppendSeq(crews, slices.Chunk(sharing, crewSize))
}

// crewThreads is a crew's GOMAXPROCS. A tractor that is alone has as many as a real one. In a larger crew a second thread spends most of its time being woken.
func crewThreads(tractors []uint32) int {
	if len(tractors) == 1 {
		return 2
	}
	return 1
}

func (t Tractors) add(fleet *runner.Fleet, wires *network, plan *scenario.Plan, share load.Share, fixed setup, logs string) error {
	fleet.Tractors = map[uint32]nemesis.Machine{}
	for _, tractors := range t.crews(plan, share.Only(plan.Groups["tractors"].Tractors)) {
		name := plan.TractorName(tractors[0])
		if len(tractors) > 1 {
			name += "-and-others"
		}
		fixed.Tractors, fixed.Record, fixed.Threads, fixed.Lossy = tractors, t.Record, crewThreads(tractors), plan.Strikes(tractors[0], losesUnflushed)
		m, err := newMachine(name, filepath.Join(t.Spools, name), logs, fixed)
		if err != nil {
			return err
		}
		c := &crewProcess{machine: m}
		m.program, m.listen, fleet.Crews = func() string { return t.Program }, c.hear, append(fleet.Crews, c)
		for _, tractor := range tractors {
			fleet.Tractors[tractor] = wires.connect(m, plan.TractorName(tractor))
		}
	}
	return nil
}

// down is the standing of a crew that has not reported.
var down = tractorhost.Standing{Busy: "a process of tractors is down, or has not reported"}

// crewProcess is a runner.Crew.
type crewProcess struct {
	*machine
	// standings has the last report of each life that made one. The machine's mutex guards it.
	standings map[int]tractorhost.Standing
}

func (c *crewProcess) hear(life int, reports *os.File) {
	defer reports.Close()
	for messages := json.NewDecoder(reports); ; {
		var standing tractorhost.Standing
		if messages.Decode(&standing) != nil {
			return // Failure tells of an end that no fault made.
		}
		c.mu.Lock()
		if c.standings == nil {
			c.standings = map[int]tractorhost.Standing{}
		}
		c.standings[life] = standing
		c.mu.Unlock()
	}
}

func (c *crewProcess) Begin(start record.Time) error {
	return c.change(func(s *steering) { s.Start = start })
}

func (c *crewProcess) Finish() error { return c.change(func(s *steering) { s.Finish = true }) }

func (c *crewProcess) Standing() tractorhost.Standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	present, reported := c.standings[c.lives-1]
	running := reported && c.pipe != nil
	if !running {
		present = down
	}
	for life, past := range c.standings {
		if !running || life != c.lives-1 {
			past.Waiting = 0
			present.Add(past.Progress)
		}
	}
	return present
}
