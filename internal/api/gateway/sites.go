package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pagetoken"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// otherSiteTimeout is how long a listing of all sites waits for one, so that it answers before its caller gives up.
const otherSiteTimeout = 3 * time.Second

// listAllSites names each site that does not answer. It fails only if none does.
func (s *service) listAllSites(ctx context.Context, req *tesselv1.ListSubjectsRequest) (*tesselv1.SubjectPage, error) {
	switch {
	case req.Site != "":
		return nil, refusal.New(refusal.Invalid, "give either site or all_sites")
	case s.onBoard != "":
		return nil, refusal.New(refusal.Invalid, "a tractor knows only its own site, so ask a server for all_sites")
	}
	ctx, cancel := context.WithTimeout(ctx, otherSiteTimeout)
	defer cancel()
	names := append([]string{s.home.Name}, s.others...)
	parts, failures := make([]*tesselv1.SubjectPage, len(names)), make([]error, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() {
			if at, refused := s.findSite(name, min(mapTimeout, otherSiteTimeout)); refused != nil {
				failures[i] = refused
			} else {
				parts[i], failures[i] = at.listSubjects(ctx, req)
			}
		})
	}
	asking.Wait()
	page := pagetoken.Merge(parts, req)
	for i, failure := range failures {
		if failure != nil {
			page.Unreached = append(page.Unreached, &tesselv1.UnreachedSite{Site: names[i], Reason: refusal.From(failure).Reason})
		}
	}
	if len(page.Unreached) == len(names) {
		return nil, failures[0]
	}
	return page, nil
}
