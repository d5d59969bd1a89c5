package test

import (
	"context"
	"errors"
	"log"
	"os"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/platform/env"
	simfault "github.com/tessel-freight/tessel/internal/sim/fault"
)

// A truck drives to a crane and lifts, and halts if the drive is overdue.
const (
	truckCommand = "truck"
	// These variables stand for what a test cannot do to its own computer: set its clock, and reboot it.
	truckClockOff, truckBoot = "TRUCK_CLOCK_OFF", "TRUCK_BOOT"
)

var (
	trucks     = tessel.Define[tessel.None]("truck")
	truckHalt  = tessel.Action[tessel.None, string](trucks, "halt", nil).StartsOffline()
	truckLift  = tessel.Action[tessel.None, string](trucks, "lift", nil).OnBoard()
	truckDrive = tessel.Action[tessel.None, string](trucks, "drive", nil).OnBoard().
			OnOverdue(func(d *tessel.Decision, _ tessel.None, o tessel.Owed[string]) { truckHalt.Owe(d, o.Payload) })
)

func boundTrucks() tessel.Hostable {
	var bindings []tessel.Binding[tessel.None]
	for _, action := range []*tessel.ActionType[tessel.None, string]{truckDrive, truckLift, truckHalt} {
		bindings = append(bindings, action.With(tessel.Performer[string]{Do: func(ctx context.Context, call tessel.Call[string]) ([]byte, error) {
			return nil, askCrane(ctx, call.Payload+"/"+action.Name(), call.IdempotencyKey, "")
		}}))
	}
	bound, err := trucks.Bind(bindings...)
	if err != nil {
		log.Fatal(err)
	}
	return bound
}

func runTruck(args []string) {
	settings, loadErr := config.LoadTractor(args[1], nil)
	off, parseErr := time.ParseDuration(os.Getenv(truckClockOff))
	machine := env.Real()
	clock := simfault.NewClock(machine.Clock)
	clock.Jump(off)
	machine.Clock, machine.Machine, machine.Hardware = clock, os.Getenv(truckBoot), settings.Name
	truck, err := edge.Start(edge.Config{
		Name: settings.Name, Subject: settings.Subject, Servers: settings.Uplinks, DataDir: settings.DataDir, APIListen: settings.APIListen,
		Lease: settings.Lease, Kinds: []tessel.Hosted{boundTrucks().Hosted()}, Env: machine,
	})
	if err := errors.Join(loadErr, parseErr, err); err != nil {
		log.Fatal(err)
	}
	log.Fatal(<-truck.Failed())
}
