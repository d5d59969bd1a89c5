package process

import (
	"context"
	"encoding/json"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// meter finds what a run uses of its machine.
type meter struct {
	servers, crews []*machine

	mu      sync.Mutex
	flushes []time.Duration
	// last has the totals at the last reading, and spent those of each process.
	last  record.MachineUse
	spent map[int]time.Duration
}

// hearFlushes takes a server's reports.
func (m *meter) hearFlushes(_ int, reports *os.File) {
	defer reports.Close()
	for messages := json.NewDecoder(reports); ; {
		var took []time.Duration
		if messages.Decode(&took) != nil {
			return
		}
		m.mu.Lock()
		m.flushes = append(m.flushes, took...)
		m.mu.Unlock()
	}
}

// read returns the use since it was last called.
func (m *meter) read() record.MachineUse {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, before := readCores(), m.spent
	m.spent = map[int]time.Duration{}
	since := func(pid int) time.Duration {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0
		}
		stat, err := process.Stat()
		if err != nil { // It has just been killed.
			return 0
		}
		m.spent[pid] = seconds(stat.CPUTime())
		return m.spent[pid] - before[pid]
	}
	sum := func(machines []*machine) (all time.Duration) {
		for _, one := range machines {
			if one.process.Running() {
				all += since(one.process.PID())
			}
		}
		return all
	}
	use := record.MachineUse{
		Cores: now.Cores, Busy: max(now.Busy-m.last.Busy, 0), Withheld: max(now.Withheld-m.last.Withheld, 0),
		Servers: sum(m.servers), Tractors: sum(m.crews), Callers: since(os.Getpid()), Flushes: m.flushes,
	}
	m.last, m.flushes = now, nil
	return use
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// readCores adds up the cores that this process may use, since the machine started. It leaves zero what it cannot read.
func readCores() (total record.MachineUse) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return total
	}
	self, err := fs.Self()
	if err != nil {
		return total
	}
	status, _ := self.NewStatus()
	stat, _ := fs.Stat()
	for _, number := range status.CpusAllowedList {
		if core, online := stat.CPU[int64(number)]; online {
			total.Cores++
			total.Busy += seconds(core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ)
			total.Withheld += seconds(core.Steal)
		}
	}
	return total
}

// flushTimes is a server's end of hearFlushes.
type flushTimes struct {
	mu   sync.Mutex
	took []time.Duration
}

func (f *flushTimes) note(took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.took = append(f.took, took)
}

func (f *flushTimes) report(ctx context.Context) {
	reports := json.NewEncoder(os.NewFile(reportsFD, "reports"))
	for syncx.Sleep(ctx, loneReportEvery) {
		f.mu.Lock()
		took := f.took
		f.took = nil
		f.mu.Unlock()
		_ = reports.Encode(took) // If the simulator has ended, the steering pipe says so.
	}
}
