package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// realTimeLimit ends a job that waits for ever. One that computes for ever meets its limit of CPU time sooner.
	realTimeLimit = 40 * time.Minute
	outputLimit   = 1 << 30
	// A job that is told to print its stacks has so long before it is killed.
	stacksTime = 10 * time.Second
)

// A job is one command of the queue.
type job struct {
	part, name string
	// pkg and test say what it runs, if that is a test in Go.
	pkg, test string
	dir       string
	argv, env []string
	// repeat is the command that a person types to run it again.
	repeat string
	// cores is how many cores it has to itself. With none it takes one, and has no deadline in real time.
	cores int
	// Of the jobs with one lock, one runs at a time.
	lock string
	// early puts it ahead of longer jobs.
	early    bool
	cpuLimit time.Duration
	// fuzzFor is the CPU time that a fuzz test gets, once it has begun to fuzz.
	fuzzFor time.Duration
	// inputs are the paths on which it depends, if it is no test in Go.
	inputs []string
	cost   cost
}

func (j *job) id() string { return j.part + " " + j.name }

// A process is a job that was started. It leads a process group.
type process struct {
	*job
	cmd *exec.Cmd
	// temp is its TMPDIR, and log the file of its output.
	temp, log string
	held      []int
	began     time.Time
	used      usage
	// fuzzedAt is its CPU time when it was seen to be fuzzing.
	fuzzedAt    *time.Duration
	interrupted bool
	// stopped says why the queue ended it.
	stopped   string
	stoppedAt time.Time
}

// start runs a job, on some cores alone if any are given. Its files begin with the path temp.
func start(j *job, temp string, cores []int) (*process, error) {
	p := &process{job: j, temp: temp, log: temp + ".log", began: time.Now()}
	if err := os.Mkdir(temp, 0o755); err != nil {
		return nil, err
	}
	log, err := os.Create(p.log)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	argv := []string{"env"}
	if len(cores) > 0 {
		argv = []string{"taskset", "-c", strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")}
	}
	p.cmd = exec.Command(argv[0], slices.Concat(argv[1:], j.argv)...)
	p.cmd.Dir, p.cmd.Stdout, p.cmd.Stderr = j.dir, log, log
	p.cmd.Env = slices.Concat(p.cmd.Environ(), j.env, []string{"TMPDIR=" + temp})
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return p, p.cmd.Start()
}

func (p *process) group() int { return p.cmd.Process.Pid }

// watch holds a process to its limits.
func (p *process) watch(now usage, memoryLimit int64) {
	p.used.cpu, p.used.memory = max(p.used.cpu, now.cpu), max(p.used.memory, now.memory)
	log, err := os.Stat(p.log)
	switch {
	case p.stopped != "":
		if time.Since(p.stoppedAt) > stacksTime {
			now.signal(syscall.SIGKILL)
		}
	case p.cpuLimit > 0 && now.cpu > p.cpuLimit:
		p.stop(now, fmt.Sprint("it took over ", p.cpuLimit, " of CPU time"))
	case now.memory > memoryLimit:
		p.stop(now, fmt.Sprint("it took over ", memoryLimit>>20, " MiB of memory"))
	case err == nil && log.Size() > outputLimit:
		p.stop(now, fmt.Sprint("it printed over ", outputLimit>>20, " MiB"))
	case time.Since(p.began) > realTimeLimit+p.fuzzFor:
		p.stop(now, fmt.Sprint("it took over ", realTimeLimit))
	case p.fuzzFor > 0:
		p.endFuzzingInTime()
	}
}

// stop makes programs in Go print their stacks as they end.
func (p *process) stop(now usage, why string) {
	p.stopped, p.stoppedAt = why, time.Now()
	now.signal(syscall.SIGQUIT)
}

// An interrupt ends a fuzz test, because Go 1.26 can report the end of -fuzztime as a failure (go.dev/issue/75804).
// Before it says that it is fuzzing, an interrupt would kill it, or let it pass with nothing tried.
func (p *process) endFuzzingInTime() {
	if p.fuzzedAt == nil {
		if log, _ := os.ReadFile(p.log); bytes.Contains(log, []byte("now fuzzing")) { // It is read again at the next look.
			p.fuzzedAt = new(p.used.cpu)
		}
	} else if !p.interrupted && p.used.cpu-*p.fuzzedAt >= p.fuzzFor {
		p.interrupted = p.cmd.Process.Signal(syscall.SIGINT) == nil
	}
}

// A result is how a job ended.
type result struct {
	*job
	// failure is empty if it passed.
	failure   string
	wall, cpu time.Duration
	memory    int64
	// log is the file of its output, which lasts until the result has been reported.
	log string
}

// wait returns once the job has ended, and all that it left running.
func (p *process) wait() error {
	err := p.cmd.Wait()
	_ = syscall.Kill(-p.group(), syscall.SIGKILL) // Mostly nothing is left.
	return err
}

func (p *process) result(exit error) result {
	state := p.cmd.ProcessState
	r := result{
		job: p.job, failure: p.stopped, log: p.log, wall: time.Since(p.began),
		cpu: max(p.used.cpu, state.UserTime()+state.SystemTime()), memory: p.used.memory,
	}
	switch {
	case r.failure != "":
	case exit != nil:
		r.failure = exit.Error()
	case p.fuzzFor > 0 && !p.interrupted:
		r.failure = "it ended before it had fuzzed"
	}
	return r
}
