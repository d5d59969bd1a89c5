package client

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// shareEra gives each link to a site the latest era that any of them has told.
func (c *Client) shareEra(site string) {
	var links []*link
	var latest uint64
	for _, s := range c.servers {
		if s.link != nil && s.link.routes.GetSite() == site {
			links, latest = append(links, s.link), max(latest, s.link.routes.GetEra())
		}
	}
	for _, l := range links {
		l.era = latest
	}
}

// followEra readies a call for a link. If its site was restored since its last attempt, the site may have forgotten that.
func (c *Client) followEra(k *call, l *link) {
	if k.over || l.era <= k.era || l.routes.Site != k.to.site {
		return
	}
	hasLane := k.lane.Sequence != 0
	switch {
	case k.era == 0:
	case hasLane && !k.mayHaveRun:
		k.lane = lane.ID{}
	case !hasLane && k.mayHaveRun: // A lane's name tells the server, but the caller's own id does not.
		k.last = refusal.Receipt(refusal.New(refusal.Unknown, "the request may have run, and its site has been restored from a backup since"))
		c.giveUp(k)
	}
	k.era = l.era
}

// mostUnsure is how many ids each of the two generations of unsureIDs holds.
const mostUnsure = 1 << 17

// unsureIDs has the site's era for callers' own ids whose outcome was unknown. A retry tells the server, in case the site has been restored since.
type unsureIDs struct {
	any           atomic.Bool
	mu            sync.Mutex
	recent, older map[hashmap.Print]int64
}

func unsureKey(req *tesselv1.SendRequest) hashmap.Print {
	return hashmap.OfString(req.Subject + " " + req.RequestId)
}

func (u *unsureIDs) add(body []byte, era uint64) {
	var req tesselv1.SendRequest
	if req.UnmarshalVTUnsafe(body) != nil || req.Sequence != 0 {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.recent == nil || len(u.recent) >= mostUnsure {
		u.recent, u.older = map[hashmap.Print]int64{}, u.recent
	}
	// An era is the time of its restore, so it dates a request well enough.
	u.recent[unsureKey(&req)] = cmp.Or(req.FirstSentUnixMs, int64(era))
	u.any.Store(true)
}

// dated returns the request, or a copy that says when it was first sent.
func (u *unsureIDs) dated(req *tesselv1.SendRequest) *tesselv1.SendRequest {
	if !u.any.Load() || req.GetRequestId() == "" || req.Sequence != 0 || req.FirstSentUnixMs != 0 {
		return req
	}
	key := unsureKey(req)
	u.mu.Lock()
	first := cmp.Or(u.recent[key], u.older[key])
	u.mu.Unlock()
	if first != 0 {
		req = req.CloneVT()
		req.FirstSentUnixMs = first
	}
	return req
}
