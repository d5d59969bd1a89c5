package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

// A site that replaces one which still runs would save steps and call outside systems beside it.
// So a restore looks for signs of life. Their absence proves nothing, and the operator's word must do.

// ErrEarlierSiteRuns refuses a restore that would replace a running site.
var ErrEarlierSiteRuns = errors.New("the earlier site still runs")

func earlierSiteRuns(sign string) error {
	return fmt.Errorf("%w: %s; stop all its servers, or for a drill leave out --replace", ErrEarlierSiteRuns, sign)
}

// liveClusters are the names under which the earlier site may run.
func (c *Config) liveClusters(from *backup.Reader) []string {
	return slices.Compact([]string{from.LiveCluster(), c.Cluster})
}

// probeEarlierSite fails if a server of the backup or the settings leads a shard of the site.
func (c *Config) probeEarlierSite(ctx context.Context, from *backup.Reader) error {
	if err := c.loadKeys(); err != nil {
		return err
	}
	err := c.probeOnce(ctx, from)
	if err != nil && syncx.Sleep(ctx, stepDownTime) {
		return c.probeOnce(ctx, from)
	}
	return err
}

// stepDownTime lets a survivor notice that it has just lost its quorum.
const stepDownTime = 3 * time.Second

func (c *Config) probeOnce(ctx context.Context, from *backup.Reader) error {
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(from.Addresses), maps.Values(c.addresses())))))
	signs := make([]string, len(addresses))
	var probes sync.WaitGroup
	for i, address := range addresses {
		probes.Go(func() {
			meshName, status, err := transport.Probe(ctx, c.Env.Net, c.keys, address)
			var presence pb.Presence
			isEarlier := func(cluster string) bool { return strings.HasPrefix(meshName, meshPrefix(cluster, c.Site)) }
			switch {
			case errors.Is(err, pki.ErrRejected) && slices.Contains(from.Addresses, address): // As with a drill's credentials.
				signs[i] = fmt.Sprintf("its server at %s answers, and cannot be asked whether it saves (%v)", address, err)
			case err == nil && slices.ContainsFunc(c.liveClusters(from), isEarlier) && presence.UnmarshalVT(status) == nil && leadsShard(&presence, c.Shards):
				signs[i] = fmt.Sprintf("its server at %s leads shards", address)
			}
		})
	}
	probes.Wait()
	if signs = slices.DeleteFunc(signs, func(sign string) bool { return sign == "" }); len(signs) > 0 {
		return earlierSiteRuns(strings.Join(signs, ", "))
	}
	return ctx.Err()
}

// leadsShard leaves out the control group, which saves no step.
func leadsShard(p *pb.Presence, shards int) bool {
	for group, term := range p.Leads {
		if int(group) < shards && term > 0 {
			return true
		}
	}
	return false
}

// unlessEarlierSiteRuns watches the site's continuous backups while it fills the folder, so that the restore does not also wait for that.
func (c *Config) unlessEarlierSiteRuns(ctx context.Context, from *backup.Reader, fill func() error) error {
	var watches []*backup.Watch
	for _, store := range slices.Compact([]archive.Store{from.Archive(), c.Archive}) {
		if store == nil {
			continue
		}
		for _, cluster := range c.liveClusters(from) {
			watch, err := backup.Catalog{Store: store, Cluster: cluster, Site: c.Site}.Watch(ctx)
			if err != nil {
				return err
			}
			watches = append(watches, watch)
		}
	}
	if err := c.probeEarlierSite(ctx, from); err != nil {
		return err
	}
	if err := fill(); err != nil {
		return err
	}
	for _, watch := range watches {
		if advanced, err := watch.Advanced(ctx); err != nil {
			return err
		} else if advanced {
			return earlierSiteRuns("its continuous backup advances")
		}
	}
	return nil
}
