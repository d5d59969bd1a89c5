package node

import (
	"context"
	"errors"
	"net"

	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/relay"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// A restored site may be a drill, beside the live one. Its checks would then close keys that the live site needs,
// and its messages would shut the live site's out. So it reaches no outside system and no other site.
// Nor does it take a tractor, which would give up its steps, and act, on the drill's word.

var (
	errDrill = errors.New("the site was restored as a drill, so it calls no outside system, reaches no other site, takes no tractor and writes nothing to its archive; " +
		"if the earlier site is gone for good, restore it again with --replace, from a backup of its own to keep what it has saved")
	errSiteUnknown = errors.New("this process does not know its site yet")
)

// mayReachOut fails for a drill, and for what may yet prove to be one.
func (n *lifetime) mayReachOut() error {
	switch m := n.maps.Map(); {
	case m == nil:
		return errSiteUnknown
	case m.Drill:
		return errDrill
	}
	return nil
}

// linkTractors refuses a link before anything is said on it, since even the time is the drill's word.
func (n *lifetime) linkTractors(tractors *relay.Relay) func(context.Context, *uplink.Wire) error {
	return func(ctx context.Context, wire *uplink.Wire) error {
		switch err := n.mayReachOut(); {
		case errors.Is(err, errDrill):
			return refusal.New(refusal.Forbidden, "this site is a drill, and takes no tractor; give the live site's servers as uplinks")
		case err != nil:
			return refusal.New(refusal.Unavailable, "%v", err)
		}
		return tractors.Serve(ctx, wire)
	}
}

// abroad is the machine as this server's guests in other sites have it.
func (n *lifetime) abroad() env.Env {
	machine := n.onSiteTime()
	machine.Net = gatedNetwork{machine.Net, n.mayReachOut}
	return machine
}

type gatedNetwork struct {
	env.Network
	mayDial func() error
}

func (g gatedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := g.mayDial(); err != nil {
		return nil, err
	}
	return g.Network.Dial(ctx, address)
}
