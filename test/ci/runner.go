package main

import (
	"context"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/tessel-freight/tessel/test/ci/replay"
)

// A runner builds the tests of a plan and runs its jobs.
type runner struct {
	queue
	builder
	*report
	known costs
}

// newBuilder makes a temporary folder, which the caller removes. If the overlay does not fit, it says so and does without.
func newBuilder(say func(format string, args ...any)) (b builder, err error) {
	// The name is short, since the path of a socket must be.
	if b.dir, err = os.MkdirTemp("", "ci"); err != nil {
		return b, err
	}
	b.paths = map[binary]string{}
	b.overlay, err = replay.Overlay(b.dir)
	if errors.Is(err, replay.ErrUnfit) {
		say("WARNING: tests run on Go's own runtime, so a failure may not repeat: %v", err)
		err = nil
	}
	// Programs that tests start, such as nginx, may run as another user.
	return b, errors.Join(err, os.Chmod(b.dir, 0o755))
}

func newRunner() (r *runner, err error) {
	r = &runner{}
	if r.machine, err = thisMachine(); err != nil {
		return nil, err
	}
	if r.known, err = readCosts(); err != nil {
		return nil, err
	}
	if r.report, err = newReport(os.Stdout, keptDir); err != nil {
		return nil, err
	}
	r.builder, err = newBuilder(r.say)
	r.work = r.dir
	return r, err
}

// A filter picks checks: first by part and package, so that only those are built, and then job by job.
type filter struct {
	builds func(part, pkg string) bool
	runs   func(*job) bool
}

var everything = filter{func(string, string) bool { return true }, func(*job) bool { return true }}

func (r *runner) carryOut(ctx context.Context, p plan, only filter) error {
	suites := slices.DeleteFunc(p.suites, func(s suite) bool { return !only.builds(s.part, s.pkg) })
	var binaries []binary
	for _, s := range suites {
		binaries = append(binaries, s.binary)
	}
	for part, runs := range p.runs {
		p.runs[part] = slices.DeleteFunc(runs, func(one run) bool { return !only.builds(part, one.pkg) })
		for _, one := range p.runs[part] {
			binaries = append(binaries, one.binary)
		}
	}
	if err := r.run(ctx, r.jobs(binaries), r.add); err != nil {
		return err
	}

	jobs := p.jobs
	for _, s := range suites {
		tests, err := r.list(s.binary)
		if err != nil {
			return err
		}
		for _, test := range tests {
			jobs = append(jobs, s.jobs(test, &r.builder)...)
		}
	}
	for _, part := range slices.Sorted(maps.Keys(p.runs)) {
		for _, one := range p.runs[part] {
			jobs = append(jobs, one.job(part, &r.builder))
		}
	}
	jobs = slices.DeleteFunc(jobs, func(j *job) bool { return !only.runs(j) })
	for _, j := range jobs {
		j.cost = r.known.of(j)
	}
	r.say("%d jobs on %d cores", len(jobs), len(r.cores))
	return r.run(ctx, jobs, r.add)
}

// withRunner does some work, prints its summary, and leaves no file behind but those in keptDir.
func withRunner(advice string, work func(*runner) error) error {
	r, err := newRunner()
	if r != nil {
		defer os.RemoveAll(r.dir)
	}
	if err != nil {
		return err
	}
	if err := work(r); err != nil {
		r.fail("queue", err.Error(), "")
	}
	return r.close(advice)
}

// replayOne runs one test in the foreground, just as the queue would.
func replayOne(ctx context.Context, one run, say func(string, ...any)) error {
	b, err := newBuilder(say)
	defer os.RemoveAll(b.dir)
	temp := filepath.Join(b.dir, "1")
	if err = errors.Join(err, os.Mkdir(temp, 0o755)); err != nil {
		return err
	}
	for _, j := range append(b.jobs([]binary{one.binary}), one.job("", &b)) {
		cmd := exec.CommandContext(ctx, j.argv[0], j.argv[1:]...)
		cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, os.Stdout, os.Stderr
		cmd.Env = slices.Concat(cmd.Environ(), j.env, []string{"TMPDIR=" + temp})
		if err := cmd.Run(); err != nil {
			return err
		}
	}
	return nil
}
