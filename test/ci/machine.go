package main

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A machine is what the queue may use.
type machine struct {
	cores  []int
	memory int64
}

// thisMachine has the cores of this process's affinity, and the memory that is free.
func thisMachine() (m machine, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return m, fmt.Errorf("the checks need Linux: %w", err)
	}
	self, err := proc.Self()
	if err != nil {
		return m, err
	}
	status, statusErr := self.NewStatus()
	memory, memoryErr := proc.Meminfo()
	if err := errors.Join(statusErr, memoryErr); err != nil {
		return m, err
	}
	for _, core := range status.CpusAllowedList {
		m.cores = append(m.cores, int(core))
	}
	m.memory = int64(*memory.MemAvailableBytes)
	if limit, err := memlimit.FromCgroup(); err == nil {
		m.memory = int64(min(uint64(m.memory), limit))
	}
	return m, nil
}

func freeDisk(dir string) uint64 {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil {
		return 0
	}
	return disk.Bavail * uint64(disk.Bsize)
}

// usage is what the processes of a job take together.
type usage struct {
	pids   []int
	cpu    time.Duration
	memory int64
}

func (u usage) signal(signal syscall.Signal) {
	for _, pid := range u.pids {
		_ = syscall.Kill(pid, signal) // It may have ended.
	}
}

// processTable is the machine's processes at one moment.
type processTable struct{ byGroup, byParent map[int][]procfs.ProcStat }

func readProcesses() processTable {
	table := processTable{map[int][]procfs.ProcStat{}, map[int][]procfs.ProcStat{}}
	processes, _ := procfs.AllProcs() // thisMachine has read that folder.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			table.byGroup[stat.PGRP] = append(table.byGroup[stat.PGRP], stat)
			table.byParent[stat.PPID] = append(table.byParent[stat.PPID], stat)
		}
	}
	return table
}

// usage sums a process group and its descendants. The CPU time of a child that has ended counts for its parent.
func (t processTable) usage(group int) (u usage) {
	const tick = 10 * time.Millisecond
	for family := slices.Clone(t.byGroup[group]); len(family) > 0; family = family[1:] {
		if stat := family[0]; !slices.Contains(u.pids, stat.PID) {
			u.pids = append(u.pids, stat.PID)
			u.cpu += time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * tick
			u.memory += int64(stat.ResidentMemory())
			family = append(family, t.byParent[stat.PID]...)
		}
	}
	return u
}
