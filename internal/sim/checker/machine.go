package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/sim/record"
)

// MachineUse is what a stretch of a run had of its machine. It may explain a miss, and excuses none.
type MachineUse struct {
	// Cores is how many the run was allowed. The next are means, in cores.
	Cores int `json:"cores"`
	// Used counts other programs too.
	Used     float64 `json:"cores_used"`
	Servers  float64 `json:"cores_of_servers"`
	Tractors float64 `json:"cores_of_tractors"`
	Callers  float64 `json:"cores_of_callers"`
	// Withheld is the time for which a virtual machine's host ran something else.
	Withheld float64 `json:"cores_withheld"`
	// Flushes are those of the servers' logs, each with its write.
	Flushes Spread `json:"log_flushes"`
}

func (m *MachineUse) String() string {
	return fmt.Sprintf("%.1f of %d cores used (servers %.1f, tractors %.1f, callers %.1f), %.1f withheld; flushes p50 %v, p99 %v, max %v",
		m.Used, m.Cores, m.Servers, m.Tractors, m.Callers, m.Withheld, m.Flushes.P50, m.Flushes.P99, m.Flushes.Max)
}

// machineUse adds up the readings whose middles lie in a stretch of the timeline. It returns nil if there are none.
func (c *checker) machineUse(from, to time.Duration) *MachineUse {
	var sum record.MachineUse
	var span time.Duration
	var flushes distribution
	for _, u := range c.machine {
		if middle := time.Duration(c.offset(u.From + (u.To-u.From)/2)); middle < from || middle >= to {
			continue
		}
		span, sum.Cores = span+time.Duration(u.To-u.From), u.Cores
		sum.Busy, sum.Withheld = sum.Busy+u.Busy, sum.Withheld+u.Withheld
		sum.Servers, sum.Tractors, sum.Callers = sum.Servers+u.Servers, sum.Tractors+u.Tractors, sum.Callers+u.Callers
		for _, took := range u.Flushes {
			flushes.add(Span(took), 1)
		}
	}
	if span <= 0 {
		return nil
	}
	cores := func(spent time.Duration) float64 { return float64(spent) / float64(span) }
	return &MachineUse{
		Cores: int(sum.Cores), Used: cores(sum.Busy), Withheld: cores(sum.Withheld),
		Servers: cores(sum.Servers), Tractors: cores(sum.Tractors), Callers: cores(sum.Callers), Flushes: flushes.spread(),
	}
}

// noteSyncs takes the time that each tractor took to sync.
func (f *Figures) noteSyncs(took []Span) {
	if slices.Sort(took); len(took) > 0 {
		f.HalfSynced, f.MostSynced, f.Sync = took[(len(took)-1)/2], took[(9*len(took)-1)/10], took[len(took)-1]
	}
}
