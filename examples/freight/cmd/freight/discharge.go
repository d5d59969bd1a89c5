package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/examples/freight/yard"
)

const (
	containers = 6
	// patience bounds a whole discharge, which takes seconds.
	patience = 5 * time.Minute
)

var (
	aurora = freight.Vessels.Subject(yard.Site, "aurora")
	fleet  = []string{"t1", "t2", "t3"}
)

// show plays the story in a temporary folder, which it keeps only after a failure.
func show(interrupted context.Context) (err error) {
	dir, err := os.MkdirTemp("", "freight-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && interrupted.Err() == nil {
			err = fmt.Errorf("%w; the logs are in %s", err, dir)
		} else {
			err = os.RemoveAll(dir)
		}
	}()
	ctx, cancel := context.WithTimeout(interrupted, patience)
	defer cancel()
	began := time.Now()
	say := func(line string) { fmt.Printf("%6.2fs  %s\n", time.Since(began).Seconds(), line) }
	y, err := yard.Start(ctx, dir, fleet, func(d yard.Deed) { say(describe(d)) })
	if err != nil {
		return err
	}
	defer y.Close()
	return story{Yard: y, say: say, tightSeconds: 8}.play(ctx)
}

func describe(d yard.Deed) string {
	return fmt.Sprintf("    %-8s  %-3s  %s %s", d.Node, d.Container, d.Vehicle, d.Verb)
}

// story is a discharge in which something befalls each tractor. It sends the manifest, and otherwise only makes trouble.
type story struct {
	*yard.Yard
	say func(string)
	// tightSeconds is the time for the first container, which t1 will miss.
	tightSeconds uint32
}

func (s story) play(ctx context.Context) error {
	for _, scene := range []func(context.Context) error{s.berth, s.enterLanes, s.liftOffline, s.haltOffline, s.crash, s.finish} {
		if err := scene(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s story) berth(ctx context.Context) error {
	manifest := freight.Manifest{Quay: yard.Quay, Tractors: fleet}
	for i := range containers {
		manifest.Cargo = append(manifest.Cargo, freight.Cargo{Container: fmt.Sprint("K-", i+1), Crane: yard.Crane, Seconds: 600})
	}
	manifest.Cargo[0].Seconds = s.tightSeconds
	for _, t := range s.Tractors {
		t.Vehicle.Block(true)
	}
	s.say(fmt.Sprintf("The Aurora berths with %d containers. K-1 is due at its crane in %d s.", containers, s.tightSeconds))
	_, _, err := freight.Discharge.Send(ctx, s.Client, aurora, manifest)
	return err
}

func (s story) enterLanes(ctx context.Context) error {
	for _, name := range fleet[:2] {
		if err := cutInLane(ctx, s.Tractors[name]); err != nil {
			return err
		}
		s.say(name + " is held up in its lane, and loses its Wi-Fi.")
	}
	return nil
}

// cutInLane cuts a tractor off while it is held up, and knows that the release of its haul is saved.
func cutInLane(ctx context.Context, t *yard.Tractor) error {
	released := func(c *tessel.Commitment) bool { return freight.Haul.Matches(c) && c.Release != nil }
	ready := func() bool {
		now := t.Describe(ctx)
		return slices.ContainsFunc(now.GetOwes(), released) && now.ProvisionalCount == 0 && t.Vehicle.HeldUp()
	}
	return yard.Await(ctx, t.Subject+" to enter its lane", func() bool {
		if t.WiFi.Restore(); !ready() {
			return false
		}
		t.WiFi.Cut()
		return t.Vehicle.HeldUp() // On a slow machine, its deadline may just have come.
	})
}

func (s story) liftOffline(ctx context.Context) error {
	s.say("t2's lane clears. Its lift follows its drive, with no network.")
	vehicle := s.Tractors["t2"].Vehicle
	vehicle.Block(false)
	return yard.Await(ctx, "t2's lift", func() bool { return len(vehicle.Deeds(yard.Lifted)) > 0 })
}

func (s story) haltOffline(ctx context.Context) error {
	s.say("t1's lane stays blocked. At the deadline it cancels its order, with no network.")
	vehicle := s.Tractors["t1"].Vehicle
	return yard.Await(ctx, "t1's halt", func() bool { return !vehicle.HeldUp() })
}

func (s story) crash(ctx context.Context) error {
	t := s.Tractors["t3"]
	if err := cutInLane(ctx, t); err != nil {
		return err
	}
	s.say("Server s1 is killed. So is t3's process, in a lane with no Wi-Fi, and its vehicle drives on.")
	s.Servers[0].Kill()
	t.Kill()
	t.Vehicle.Block(false)
	if err := yard.Await(ctx, "t3's arrival", func() bool { return len(t.Vehicle.Deeds(yard.Arrived)) > 0 }); err != nil {
		return err
	}
	s.say("t3 starts again, and learns from the vehicle's state that its drive is done.")
	if err := t.Start(); err != nil {
		return err
	}
	return yard.Await(ctx, "t3 to settle its drive", func() bool {
		now := t.Describe(ctx)
		return now != nil && !slices.ContainsFunc(now.Owes, freight.Drive.Matches)
	})
}

func (s story) finish(ctx context.Context) error {
	s.say("The lanes clear and the Wi-Fi returns. The tractors sync, and the jobs of K-1 and K-3 try again.")
	for _, t := range s.Tractors {
		t.Vehicle.Block(false)
		t.WiFi.Restore()
	}
	vessel, err := awaitDischarge(ctx, s.Yard)
	if err != nil {
		return err
	}
	s.say(fmt.Sprintf("All %d containers are stacked, and their jobs have retired.", len(vessel.Ended)))
	return nil
}

// awaitDischarge waits until the vessel has no job under way, and fails unless all were done.
func awaitDischarge(ctx context.Context, y *yard.Yard) (vessel freight.Vessel, err error) {
	err = yard.Await(ctx, "the last job", func() bool {
		vessel, _, _ = freight.Vessels.Load(ctx, y.Client, aurora)
		return len(vessel.Ended) > 0 && vessel.Moving == 0
	})
	for _, end := range vessel.Ended {
		if end.Status != freight.Done {
			return vessel, fmt.Errorf("the job of %s failed: %s", end.Container, end.Reason)
		}
	}
	return vessel, err
}
