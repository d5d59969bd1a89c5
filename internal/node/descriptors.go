package node

import (
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/platform/env/fdlimit"
)

// fitDescriptors holds each part of the process to its share of the limit of open files. Guests inherit the result.
func (c *Config) fitDescriptors() (err error) {
	weights, hosts := fdlimit.Worker, 1
	if c.isServer() {
		weights = fdlimit.Server
	}
	if c.shares, err = fdlimit.Divide(c.Env.OpenFiles, weights); err != nil {
		return err
	}
	for site, other := range c.Others {
		if other.Host && site != c.Site {
			hosts++
		}
	}
	c.Env.FS, c.Env.Net = fdlimit.Files(c.Env.FS, c.shares.Files), fdlimit.Dials(c.Env.Net, c.shares.Dialled)
	c.Kinds = kind.ShareCalls(c.Kinds, (c.shares.Actions+hosts-1)/hosts)
	if c.shares.Tight() {
		c.Log.Warn("the limit of open files is low, so this server takes fewer connections and runs fewer actions at once; raise it to 65536",
			"limit", c.Env.OpenFiles, "connections", c.shares.Callers, "actions", c.shares.Actions)
	}
	return nil
}
