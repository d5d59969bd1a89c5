package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// site is three servers on this machine, and their workers.
type site struct {
	*plan
	cluster *devcluster.Cluster
	// victims has the servers and then the workers.
	victims []*devcluster.Process
	seen    *outages
	err     error
	release func()
}

func (p *plan) startSite(ctx context.Context, crane string, seen *outages) (_ *site, err error) {
	s, options := &site{plan: p, seen: seen}, devcluster.Options{Dir: p.dir}
	if options.Cores, err = loadgen.ShareCores(p.serverCores); err != nil {
		return nil, err
	}
	closed, release, err := devcluster.ReservePort(0)
	if err != nil {
		return nil, err
	}
	options.Targets = map[string]config.Target{"crane": {URL: crane}, "closed": {URL: "http://" + closed}}
	options.Prepare = func(cmd *exec.Cmd) {
		if cmd.Path = p.program; p.workers > 0 && cmd.Args[1] == "serve" {
			cmd.Args[1] = "store"
		}
	}
	if s.cluster, err = devcluster.Start(ctx, options); err != nil {
		release()
		return nil, err
	}
	s.release = release
	for _, server := range s.cluster.Servers {
		s.victims = append(s.victims, server.Process)
	}
	for i := range p.workers {
		worker, err := s.cluster.NewWorker(fmt.Sprint("w", i+1), "work")
		if err == nil {
			s.victims, err = append(s.victims, worker), worker.Start()
		}
		if err != nil {
			s.close()
			return nil, err
		}
	}
	for i := range p.tractors {
		tractor, err := s.cluster.AddTractor(fmt.Sprint(tractorPrefix, i), 0, nil)
		if err == nil {
			err = tractor.AwaitHolding(ctx)
		}
		if err != nil {
			s.close()
			return nil, err
		}
	}
	return s, nil
}

func (s *site) close() {
	for _, victim := range s.victims {
		victim.Kill()
	}
	_ = s.cluster.Close() // Nothing that is left is needed.
	s.release()
}

// makeFaults hits each process in turn, for as long as the load will outlast the fault.
func (s *site) makeFaults(ctx context.Context, until time.Time) {
	next := time.Now().Add(time.Second)
	for n := 0; s.err == nil && next.Add(s.down).Before(until) && syncx.Sleep(ctx, time.Until(next)); n++ {
		next = next.Add(s.every)
		turn := n % len(s.victims)
		victim := s.victims[turn]
		if turn >= devcluster.Size {
			s.seen.add(victim.Name, time.Now(), 1)
		}
		mend := victim.Start
		if s.fault == "freeze" {
			s.err, mend = victim.Freeze(), victim.Thaw
		} else {
			victim.Kill()
		}
		syncx.Sleep(ctx, s.down)
		s.err = errors.Join(s.err, mend())
	}
}

// failure reports a fault that could not be made, or a process that ended by itself. s may be nil.
func (s *site) failure() (err error) {
	if s == nil {
		return nil
	}
	for _, victim := range s.victims {
		err = errors.Join(err, victim.Obituary())
	}
	return errors.Join(s.err, err)
}
