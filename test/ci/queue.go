package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

const (
	watchEvery = 500 * time.Millisecond
	// With less room on the disk, jobs go one at a time. With a tenth of it, the run ends.
	diskReserve = 5 << 30
)

// A queue runs jobs on a machine's cores, longest first.
type queue struct {
	machine
	// work is a folder for the jobs' temporary files.
	work    string
	started int

	waiting []*job
	running map[*process]bool
	free    []int
}

type exit struct {
	*process
	err error
}

// run reports each job as it ends. It fails only if it cannot go on, and then ends what it started.
func (q *queue) run(ctx context.Context, jobs []*job, report func(result)) error {
	q.waiting, q.running, q.free = slices.Clone(jobs), map[*process]bool{}, slices.Clone(q.cores)
	slices.SortStableFunc(q.waiting, func(a, b *job) int { return cmp.Compare(b.rank(), a.rank()) })
	exits := make(chan exit)
	defer func() {
		table := readProcesses()
		for p := range q.running {
			table.usage(p.group()).signal(syscall.SIGKILL)
		}
		for range q.running {
			<-exits
		}
	}()
	watch := time.NewTicker(watchEvery)
	defer watch.Stop()
	for {
		if err := q.startWhatFits(exits); err != nil || len(q.running) == 0 {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-watch.C:
			table := readProcesses()
			for p := range q.running {
				p.watch(table.usage(p.group()), q.memory*9/10)
			}
		case e := <-exits:
			delete(q.running, e.process)
			q.free = append(q.free, e.held...)
			report(e.result(e.err))
			// What cannot be removed now goes with the whole folder.
			_, _ = os.RemoveAll(e.temp), os.Remove(e.log)
		}
	}
}

func (j *job) rank() time.Duration {
	if j.early {
		return j.cost.time + realTimeLimit
	}
	return j.cost.time
}

func (q *queue) startWhatFits(exits chan<- exit) error {
	room := freeDisk(q.work)
	if room < diskReserve/10 {
		return fmt.Errorf("the disk of %s is nearly full", q.work)
	}
	for len(q.running) == 0 || room >= diskReserve {
		pinned := q.anyOwnsCores()
		j, cores := q.next()
		if j == nil {
			break
		}
		var allowed []int
		if pinned {
			allowed = cores
		}
		q.started++
		p, err := start(j, filepath.Join(q.work, strconv.Itoa(q.started)), allowed)
		if err != nil {
			return err
		}
		p.held, q.running[p] = cores, true
		go func() { exits <- exit{p, p.wait()} }()
	}
	return nil
}

// anyOwnsCores says whether jobs must be kept to their cores. If not, the kernel does better on a busy machine.
func (q *queue) anyOwnsCores() bool {
	for p := range q.running {
		if p.cores > 0 {
			return true
		}
	}
	return slices.ContainsFunc(q.waiting, func(j *job) bool { return j.cores > 0 })
}

// next takes the first job whose lock is free, with its cores. If that one does not fit, none passes it, or a wide job would never start.
func (q *queue) next() (j *job, cores []int) {
	locked, memory := map[string]bool{}, int64(0)
	for p := range q.running {
		locked[p.lock] = p.lock != ""
		memory += max(p.cost.memory, p.used.memory)
	}
	i := slices.IndexFunc(q.waiting, func(j *job) bool { return !locked[j.lock] })
	if i < 0 {
		return nil, nil
	}
	j = q.waiting[i]
	need := min(max(j.cores, 1), len(q.cores))
	if need > len(q.free) || len(q.running) > 0 && memory+j.cost.memory > q.memory*3/4 {
		return nil, nil
	}
	q.waiting = slices.Delete(q.waiting, i, i+1)
	cores, q.free = q.free[:need:need], q.free[need:]
	return j, cores
}
