package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const expiryEvery = 2 * time.Second

// announceExpiry tells the site of the credential that ends first here, since workers and tractors have no metrics.
func (n *lifetime) announceExpiry(ctx context.Context) {
	for announced := int64(0); n.cfg.keys != nil && syncx.Sleep(ctx, expiryEvery); {
		if holder, ends := n.cfg.keys.FirstToExpire(); ends.Unix() != announced {
			announced = ends.Unix()
			n.roster.Announce(func(p *pb.Presence) { p.Expiry = &pb.Expiry{Holder: holder.String(), UnixSeconds: ends.Unix()} })
		}
	}
}

// firstExpiry is that of the whole site, and has no holder without TLS.
func (n *lifetime) firstExpiry() (holder string, ends time.Time) {
	heard := n.roster.View().Heard
	for _, name := range slices.Sorted(maps.Keys(heard)) {
		if e := heard[name].Expiry; e != nil && (holder == "" || e.UnixSeconds < ends.Unix()) {
			holder, ends = e.Holder, time.Unix(e.UnixSeconds, 0)
		}
	}
	return holder, ends
}

func (n *lifetime) expiryWarnings() []string {
	holder, ends := n.firstExpiry()
	if holder == "" || ends.Sub(n.clock.Now()) >= pki.WarnBefore {
		return nil
	}
	return []string{fmt.Sprintf("the credential of %s ends at %s, and others may follow; issue a new one, which a tractor or caller shows when it next connects",
		holder, ends.UTC().Format(time.RFC3339))}
}
