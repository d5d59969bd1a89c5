package client

import (
	"github.com/tessel-freight/tessel/internal/lane"
	"github.com/tessel-freight/tessel/internal/refusal"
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
