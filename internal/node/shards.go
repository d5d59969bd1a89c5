package node

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// The default has not always been the same. So a process whose settings name no number
// of shards takes that of its data folder, or else that of the site which it finds.

// layoutOf sums up the settings on which all of a site's processes and disks must agree.
func (c *Config) layoutOf(shards int) string {
	return fmt.Sprintf("%d shards, founded by %s", shards, strings.Join(c.founders(), ", "))
}

// shardsIn returns the number of shards in a layout, or zero if it differs from the settings in more than that.
func (c *Config) shardsIn(layout string) (shards int) {
	if _, err := fmt.Sscanf(layout, "%d ", &shards); err != nil || shards < 1 || shards > limits.Shards || layout != c.layoutOf(shards) {
		return 0
	}
	return shards
}

// meshName is what the two ends of a link must agree on.
func (c *Config) meshName() string { return meshPrefix(c.Cluster, c.Site) + c.layoutOf(c.Shards) + ")" }

func meshPrefix(cluster, site string) string { return fmt.Sprintf("%s/%s (", cluster, site) }

// recallShards comes before each lifetime.
func (c *Config) recallShards() {
	if c.foundShards == nil {
		return
	}
	if found := c.foundShards.Load(); found != 0 {
		c.Shards = int(found)
	}
	if c.isServer() {
		if stored := c.shardsIn(datadir.StoredLayout(c.Env.FS, c.DataDir)); stored != 0 {
			c.Shards = stored
		}
	}
}

// meetOtherSite hears of a server that was refused for its settings. It may be of the site that this process is looking for.
func (n *lifetime) meetOtherSite(meshName string, status []byte) {
	cfg, presence := &n.cfg, new(pb.Presence)
	layout, sameSite := strings.CutPrefix(strings.TrimSuffix(meshName, ")"), meshPrefix(cfg.Cluster, cfg.Site))
	holdsNothing := n.maps.Map() == nil && (!cfg.isServer() || n.roster.View().Heard[cfg.Name].GetUnusedDisk() != 0)
	if cfg.foundShards == nil || !holdsNothing || !sameSite || presence.UnmarshalVT(status) != nil || presence.SiteId == 0 {
		return
	}
	if shards := cfg.shardsIn(layout); shards != 0 {
		n.failed.Report(topology.ShardsError{Site: shards, Own: cfg.Shards})
	}
}

// adoptShards reports whether a lifetime ended for its number of shards alone, and the next will have the site's.
func (n *lifetime) adoptShards(cause error) bool {
	other, differs := errors.AsType[topology.ShardsError](cause)
	if !differs || n.cfg.foundShards == nil {
		return false
	}
	if n.data != nil {
		if err := n.data.SetLayout(n.cfg.layoutOf(other.Site)); err != nil {
			n.cfg.Log.Error("storing the site's number of shards", "error", err)
			return false
		}
	}
	n.cfg.foundShards.Store(int32(other.Site))
	n.cfg.Log.Info("starting again with the site's number of shards", "shards", other.Site)
	return true
}
