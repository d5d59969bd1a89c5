package node

import (
	"context"
	"errors"
	"net"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// A restored site may be a drill, beside the live one. Its checks would then close keys that the live site needs,
// and its messages would shut the live site's out. So it reaches no outside system and no other site.

var (
	errDrill = errors.New("the site was restored as a drill, so it calls no outside system, reaches no other site and writes nothing to its archive; " +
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
