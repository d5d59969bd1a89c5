// Package server runs a Tessel server inside your own program, so that it can
// host your kinds beside the built-in one.
//
//	cfg, err := server.LoadConfig("tessel.yaml")
//	if err != nil {
//		return err
//	}
//	return server.Run(ctx, cfg, tractors, containers)
package server

import (
	"context"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/node/launch"
	"github.com/tessel-freight/tessel/internal/node/launch/hosted"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/storage/archive/s3"
)

// LoadConfig reads a YAML file, applies TESSEL_* environment variables and
// checks the result. With an empty path it uses the environment alone.
func LoadConfig(path string) (Config, error) { return config.LoadServer(path, nil) }

// Found says that the server's site is new. A server founds its site only after this call,
// which must be for the first founder by name, and may come before or after its start. The founding uses the call up.
// Make it on an operator's order and never at each start, or founders that have lost their disks begin a second, empty site.
func Found(cfg Config) error {
	cfg, err := cfg.Complete()
	if err != nil {
		return err
	}
	return node.AllowFounding(node.Config{Name: cfg.Name, Servers: launch.Members(cfg.Servers), DataDir: cfg.DataDir, Env: env.Real()})
}

// Run serves until ctx ends, hands its subjects and shards to other servers, and
// returns nil. It returns an error if the server cannot start or go on.
func Run(ctx context.Context, cfg Config, kinds ...tessel.Hostable) error {
	cfg, err := cfg.Complete()
	if err != nil {
		return err
	}
	own := node.Config{
		DataDir: cfg.DataDir, Rack: cfg.Rack, Room: cfg.Room, Far: cfg.FarRoom, Others: map[string]node.OtherSite{}, HistoryWait: cfg.HistoryWait, SegmentBytes: int64(cfg.SegmentKiB) << 10,
		PeerListen: cfg.PeerListen, PeerAdvertise: cfg.PeerAdvertise, APIListen: cfg.APIListen, APIAdvertise: cfg.APIAdvertise, APIHosts: cfg.APIHosts,
		FoundsOnWord: true, BackupUndecided: cfg.Archive == "",
	}
	if own.KeepHistory, err = cfg.HistoryPeriod(); err != nil {
		return err
	}
	if cfg.HasArchive() {
		if own.Archive, err = s3.Open(ctx, cfg.Archive); err != nil {
			return err
		}
		own.LocalHistoryBytes, own.ContinuousBackup = int64(cfg.LocalHistoryMiB)<<20, *cfg.ContinuousBackup
	}
	for name, site := range cfg.Sites {
		own.Others[name] = node.OtherSite{Servers: launch.Members(site.Servers), Contacts: launch.Members(site.Contacts), Shards: site.Shards, Host: site.Host}
	}
	return launch.Run(ctx, cfg.Process, own, hosted.WithLog(cfg.Targets, kinds))
}
