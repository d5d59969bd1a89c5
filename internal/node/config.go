package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/consensus"
	"github.com/tessel-freight/tessel/internal/env"
	"github.com/tessel-freight/tessel/internal/kind"
	"github.com/tessel-freight/tessel/internal/subject"
)

const (
	// DefaultShards spreads leaders over a site of twenty servers, and still batches well on three.
	DefaultShards = 24
	// MaxShards bounds Config.Shards.
	MaxShards = 1024
	// copies is how many replicas each shard has.
	copies = 3
)

// Member is a server, as its peers reach it.
type Member struct{ Name, Address string }

// Config describes one process.
type Config struct {
	Cluster, Site, Name string
	// Servers are the site's founders, in the same order on every process.
	Servers []Member
	// Shards is fixed for the life of the site. Zero means DefaultShards.
	Shards int
	// DataDir is empty on a worker, which stores nothing and listens nowhere.
	DataDir                             string
	PeerListen, APIListen, APIAdvertise string
	Kinds                               []kind.Hosted
	Env                                 env.Env
	Log                                 *slog.Logger
}

func (c *Config) isServer() bool { return c.DataDir != "" }

// id returns a founder's Raft id, or zero for any other name.
func (c *Config) id(name string) consensus.NodeID {
	return consensus.NodeID(slices.IndexFunc(c.Servers, func(m Member) bool { return m.Name == name }) + 1)
}

func (c *Config) check() error {
	if err := errors.Join(subject.CheckLabel("site", c.Site), subject.CheckLabel("name", c.Name)); err != nil {
		return err
	}
	if c.Shards < 1 || c.Shards > MaxShards {
		return fmt.Errorf("a site has 1 to %d shards, not %d", MaxShards, c.Shards)
	}
	if len(c.Servers) < copies {
		return fmt.Errorf("a site needs at least %d servers, and %d are listed", copies, len(c.Servers))
	}
	for i, server := range c.Servers {
		if c.id(server.Name) != consensus.NodeID(i+1) {
			return fmt.Errorf("the server %q is listed twice", server.Name)
		}
	}
	switch listed := c.id(c.Name) != 0; {
	case c.isServer() && !listed:
		return fmt.Errorf("%q is not among the site's servers", c.Name)
	case !c.isServer() && listed:
		return fmt.Errorf("a worker cannot take the name of the server %q", c.Name)
	}
	return nil
}

// founders returns a shard's first replicas, the preferred leader first.
func (c *Config) founders(shard int) []consensus.NodeID {
	ids := make([]consensus.NodeID, copies)
	for i := range ids {
		ids[i] = consensus.NodeID((shard+i)%len(c.Servers) + 1)
	}
	return ids
}

// layout sums up the settings on which all of a site's processes and disks must agree.
func (c *Config) layout() string {
	names := make([]string, len(c.Servers))
	for i, server := range c.Servers {
		names[i] = server.Name
	}
	return fmt.Sprintf("%d shards, founded by %s", c.Shards, strings.Join(names, ", "))
}
