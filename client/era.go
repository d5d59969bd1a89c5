package client

import (
	"cmp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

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

// lacksMapOf reports whether its server is of a site, and has yet to reach it.
func (l *link) lacksMapOf(site string) bool {
	return l.routes.Era == 0 && l.routes.Site == site && ownAddress(l.routes) != ""
}

// holdForEra refuses an attempt as its server would. If it were sent and not answered, the call would be tied to an era that was only a guess.
func (c *Client) holdForEra(k *call) {
	refused := refusal.New(refusal.Unavailable, "%s has not reached site %s yet", k.link.server.address, k.to.site)
	k.link, k.avoid, k.last = nil, k.link.server, refusal.Receipt(refused)
	k.held++
	c.retryLater(k, backOff(k.held, refused))
}

// followEra readies a call for an attempt on a link. If its site is restored, the site may forget the attempt.
func (c *Client) followEra(k *call, l *link, now time.Time) {
	era, abandoned := c.eras[k.to.site], c.abandoned[k.to.site]
	if l.routes.Site == k.to.site {
		era, abandoned = max(era, l.era), max(abandoned, l.routes.AbandonedUnixMs)
	}
	if k.attempts > 0 && k.mayHaveRun {
		return
	}
	if era > k.era {
		k.era, k.lane = era, lane.ID{}
	}
	k.firstSent = dateIn(era, abandoned, now)
}

// dateIn rests on no clock here if the era is known, since that is the time of its restore.
func dateIn(era uint64, abandonedUnixMS int64, now time.Time) int64 {
	if era == 0 {
		return max(now.UnixMilli(), abandonedUnixMS)
	}
	return lane.Date(era, abandonedUnixMS)
}

// learnEra reports whether a receipt refuses a request that has not run, only for the era in the id that the client gave it.
func (c *Client) learnEra(k *call, receipt *tesselv1.Receipt) bool {
	if receipt.AbandonedUnixMs != 0 {
		c.abandoned[k.to.site] = max(c.abandoned[k.to.site], receipt.AbandonedUnixMs)
	}
	if receipt.Era == 0 {
		return false
	}
	c.eras[k.to.site] = max(c.eras[k.to.site], receipt.Era)
	return !k.named && !k.mayHaveRun && receipt.Era > k.era
}

// date is a request's first_sent_unix_ms and dated_by_client.
type date struct {
	unixMS   int64
	byClient bool
}

// retryDate is what the client adds to an attempt, if anything. The name of a lane of its own has an era, but no abandonment changes that.
func (k *call) retryDate() date {
	if k.attempts < 2 || !k.mayHaveRun {
		return date{}
	}
	req := k.dated(k.firstSent)
	return date{req.FirstSentUnixMs, req.DatedByClient}
}

// dated decodes the request, and dates it unless it says when it was first sent, or its id gives an earlier time. A caller's id may be older still.
func (k *call) dated(firstSent int64) *tesselv1.SendRequest {
	req := new(tesselv1.SendRequest)
	_ = req.UnmarshalVTUnsafe(k.body) // The client encoded it.
	if req.FirstSentUnixMs == 0 && !lane.SentBefore(firstSent, req.RequestId, 0) {
		req.FirstSentUnixMs, req.DatedByClient = firstSent, k.named
	}
	return req
}

// mostUnsure is how many ids each of the two generations of unsureIDs holds.
const mostUnsure = 1 << 17

// unsureIDs dates the ids that may have run, and whose receipts were not final. A retry tells the server, in case the site has lost steps since.
type unsureIDs struct {
	any           atomic.Bool
	mu            sync.Mutex
	recent, older map[hashmap.Print]date
}

func unsureKey(req *tesselv1.SendRequest) hashmap.Print {
	return hashmap.OfString(req.Subject + " " + strconv.FormatUint(req.Sequence, 10) + " " + req.RequestId)
}

func (u *unsureIDs) add(req *tesselv1.SendRequest) {
	if req.FirstSentUnixMs == 0 {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.recent == nil || len(u.recent) >= mostUnsure {
		u.recent, u.older = map[hashmap.Print]date{}, u.recent
	}
	u.recent[unsureKey(req)] = date{req.FirstSentUnixMs, req.DatedByClient}
	u.any.Store(true)
}

// dated returns the request, or a copy that says when it was first sent.
func (u *unsureIDs) dated(req *tesselv1.SendRequest) *tesselv1.SendRequest {
	if !u.any.Load() || req.GetRequestId() == "" || req.FirstSentUnixMs != 0 {
		return req
	}
	key := unsureKey(req)
	u.mu.Lock()
	first := cmp.Or(u.recent[key], u.older[key])
	u.mu.Unlock()
	if first.unixMS != 0 {
		req = req.CloneVT()
		req.FirstSentUnixMs, req.DatedByClient = first.unixMS, first.byClient
	}
	return req
}
