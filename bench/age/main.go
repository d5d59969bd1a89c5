// Age settles ever more commitments with chosen keys on three servers, and reports what each stage costs.
//
// After each stage it rebuilds a server, and at the end it takes the archive away and restores the site. Each time,
// used keys of every age must be refused. See journal/sealed-keys.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/pflag"
)

// plan is what the flags ask for.
type plan struct {
	program, dir         string
	stages               []int
	window, reused       int
	cacheMiB, segmentKiB int
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	p, err := parse(os.Args[1:])
	if err == nil {
		err = p.run(ctx, os.Stdout)
	}
	if stop(); err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "age:", err)
		os.Exit(1)
	}
}

func parse(args []string) (*plan, error) {
	p, flags := new(plan), pflag.NewFlagSet("age", pflag.ContinueOnError)
	flags.StringVar(&p.program, "tessel", "tessel", "the program to run")
	flags.StringVar(&p.dir, "dir", "", "where to make the site's folder, which is deleted afterwards")
	flags.IntSliceVar(&p.stages, "stages", []int{400_000, 4_000_000}, "how many commitments the site has after each stage")
	flags.IntVar(&p.window, "window", 200_000, "how many of a stage's last commitments are timed")
	flags.IntVar(&p.reused, "reused", 2000, "how many used keys are claimed again in each check")
	flags.IntVar(&p.cacheMiB, "cache-mib", 0, "the servers' cache_mib")
	flags.IntVar(&p.segmentKiB, "segment-kib", 0, "the servers' segment_kib")
	if err := flags.Parse(args); err != nil {
		return nil, err
	}
	if len(p.stages) == 0 || !slices.IsSorted(p.stages) || min(p.window, p.reused) < 1 || p.stages[0] < p.reused {
		return nil, errors.New("--window and --reused must be positive, and --stages must rise from --reused")
	}
	return p, nil
}

func (p *plan) run(ctx context.Context, out io.Writer) (err error) {
	s, err := p.startSite(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	for _, total := range p.stages {
		if err := s.stage(ctx, total, out); err != nil {
			return fmt.Errorf("at %d commitments: %w", total, err)
		}
	}
	if err := s.withoutArchive(func() error { return s.useKeys(ctx, p.window) }); err != nil {
		return fmt.Errorf("with the archive away: %w", err)
	}
	took, err := s.restore(ctx)
	if err == nil {
		err = errors.Join(s.reuseKeys(ctx), s.useKeys(ctx, p.reused))
	}
	if err != nil {
		return fmt.Errorf("after a restore: %w", err)
	}
	_, err = fmt.Fprintf(out, "restore_s=%.1f\n", took.Seconds())
	return err
}

func (s *site) stage(ctx context.Context, total int, out io.Writer) error {
	window := max(min(s.window, total-s.used), 1)
	if err := s.useKeys(ctx, max(total-window-s.used, 0)); err != nil {
		return err
	}
	cpu, err := s.cpuFor(func() error { return s.useKeys(ctx, window) })
	if err != nil {
		return err
	}
	took, err := s.rebuild(ctx)
	if err != nil {
		return err
	}
	if err := s.reuseKeys(ctx); err != nil {
		return err
	}
	kept, err := s.measure(ctx)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "commitments=%d cpu_us=%d rebuild_s=%.1f live_state_mb=%d digests_mb=%d digest_files=%d\n",
		s.used, cpu.Microseconds()/int64(window), took.Seconds(), kept.liveBytes/1e6, kept.digestBytes/1e6, kept.digestFiles)
	return err
}
