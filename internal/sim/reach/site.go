// Package reach is how the parts of a simulation get at a cluster: through
// the public API, from where each site's callers sit.
package reach

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Site is one site, as its callers see it.
type Site struct {
	Name string
	// Env is the callers' machine. No fault moves its clock.
	Env env.Env
	// Addresses are the API addresses of the site's servers.
	Addresses []string
	// Client fails over between them.
	Client *client.Client
	// Keys is nil without TLS. credential is the same as a path, for clients.
	Keys       *pki.Keys
	credential string
	// Intercept, if set, sees every call of the site's operators.
	Intercept grpc.UnaryClientInterceptor
	// These are set if the site's history expires.
	Recall Recall
	Asking *Asking
}

// Now is the time for the record.
func (s *Site) Now() record.Time { return record.TimeOf(s.Env.Clock.Now()) }

// Connect makes another client at the site, which the caller closes.
func (s *Site) Connect(addresses []string, options ...client.Option) (*client.Client, error) {
	return client.New(addresses, append([]client.Option{client.WithDialer(s.Env.Net.Dial), client.WithCredential(s.credential)}, options...)...)
}

// Cluster is all the sites of a plan.
type Cluster struct {
	Plan  *scenario.Plan
	Sites []*Site
	// IDs gives each subject's id by number.
	IDs []string
}

// Connect takes the callers' machine at each of the plan's sites, and the API address of each of its servers.
func Connect(plan *scenario.Plan, machines []env.Env, addresses []string, credential string) (*Cluster, error) {
	keys, err := pki.Load(env.Real(), pki.Files{Credential: credential})
	if err != nil {
		return nil, err
	}
	c := &Cluster{Plan: plan, IDs: plan.SubjectIDs()}
	for i, planned := range plan.Sites {
		site := &Site{Name: planned.Name, Env: machines[i], Keys: keys, credential: credential}
		for _, server := range planned.Servers {
			site.Addresses = append(site.Addresses, addresses[server])
		}
		if site.Client, err = site.Connect(site.Addresses); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", site.Name, err), c.Close())
		}
		c.Sites = append(c.Sites, site)
	}
	return c, nil
}

// Close closes the sites' clients.
func (c *Cluster) Close() (err error) {
	for _, site := range c.Sites {
		err = errors.Join(err, site.Client.Close())
	}
	return err
}

// Home is a subject's site.
func (c *Cluster) Home(subject uint32) *Site { return c.Sites[c.Plan.SiteOf(subject)] }

// Now is the time for the record.
func (c *Cluster) Now() record.Time { return c.Sites[0].Now() }

// SleepUntil reports false if ctx ended before that time.
func (c *Cluster) SleepUntil(ctx context.Context, at record.Time) bool {
	for left := at - c.Now(); left > 0; left = at - c.Now() {
		if !syncx.Sleep(ctx, time.Duration(left)) {
			return false
		}
	}
	return ctx.Err() == nil
}

// AwaitSettled waits until every shard answers, and holds no commitment that is open or in doubt.
// It lets a doubt be if nobody can be asked about it, once the number of those has stopped changing.
func (c *Cluster) AwaitSettled(ctx context.Context) error {
	for before := 0; ; {
		var doubts int
		for _, site := range c.Sites {
			left, err := c.awaitSite(ctx, site)
			if err != nil {
				return fmt.Errorf("%s: %w", site.Name, err)
			}
			doubts += left
		}
		if doubts == before {
			return nil
		}
		before = doubts
		syncx.Sleep(ctx, lateReports)
	}
}

// lateReports is how long a host that is back gets to say what became of its actions.
const lateReports = 3 * time.Second

// awaitSite waits until all that a site has unsettled are doubts that nobody can be asked about, and counts those.
func (c *Cluster) awaitSite(ctx context.Context, site *Site) (doubts int, err error) {
	const pause = 100 * time.Millisecond
	unsettled := []tesselv1.CommitmentState{tesselv1.CommitmentState_OPEN, tesselv1.CommitmentState_IN_DOUBT}
	for {
		doubts = 0
		err = site.Commitments(ctx, &tesselv1.ListCommitmentsRequest{States: unsettled}, func(owed *tesselv1.Commitment) error {
			// The kinds that seeded days add have no lookups.
			canAsk := c.Plan.CanAsk && strings.HasPrefix(owed.Subject, site.Name+"/"+scenario.Kind+"/")
			if owed.State == tesselv1.CommitmentState_OPEN || canAsk {
				return fmt.Errorf("the commitment %s of %s is still %v", owed.Id, owed.Subject, owed.State)
			}
			doubts++
			return nil
		})
		if err == nil || !syncx.Sleep(ctx, pause) {
			return doubts, err
		}
	}
}

// Commitments visits every page of a listing of the site's commitments, until visit fails.
func (s *Site) Commitments(ctx context.Context, request *tesselv1.ListCommitmentsRequest, visit func(*tesselv1.Commitment) error) error {
	for request.Site = s.Name; ; {
		page, err := s.Client.API().ListCommitments(ctx, request)
		if err != nil {
			return err
		}
		for _, commitment := range page.Commitments {
			if err := visit(commitment); err != nil {
				return err
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil
		}
	}
}
