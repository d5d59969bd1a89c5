package runner

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// Fleet is what a scenario is run on. Names on its network are as package nemesis gives them.
type Fleet struct {
	// Servers, by number, are down. APIs has their API addresses.
	Servers []nemesis.Server
	APIs    []string
	// Tractors, by number, are run by the Crews, which are down. One that is
	// killed or paused has a crew of its own.
	Tractors map[uint32]nemesis.Machine
	Crews    Crews
	Network  nemesis.Network
	// Callers has, for each site, the machine of its callers.
	Callers []env.Env
	// Credential is the path of theirs, or empty without TLS.
	Credential string
	// Outside is the machine of the outside system, which the servers expect at OutsideAddress.
	Outside        env.Env
	OutsideAddress string
	// Meter, if set, returns what was spent on the machine since it was last called.
	Meter func() record.MachineUse
	// Intercept, if set, sees every call that the scenario's operators make.
	Intercept grpc.UnaryClientInterceptor
	// These are set if history expires.
	Recall reach.Recall
	Asking *reach.Asking
	// Meddle, if set, runs from time 0 beside the scenario's faults, and lifts its own before it returns.
	Meddle func(context.Context, *reach.Cluster)
	// Inspect, if set, runs after the audit, while the servers are still up.
	Inspect func(context.Context, *reach.Cluster)
}

func (f Fleet) kill() {
	for _, c := range f.Crews {
		c.Kill()
	}
	for _, server := range f.Servers {
		server.Kill()
	}
}

func (f Fleet) failure() (err error) {
	for _, server := range f.Servers {
		err = cmp.Or(err, server.Failure())
	}
	for _, c := range f.Crews {
		err = cmp.Or(err, c.Failure())
	}
	return err
}

func (f Fleet) awaitFailure(ctx context.Context) error {
	for syncx.Sleep(ctx, 100*time.Millisecond) {
		if err := f.failure(); err != nil {
			return err
		}
	}
	return nil
}
