package client

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// shunAbandoned stops using the servers that have not heard of an abandonment which another has told of. They may have
// been given up while they were only cut off, and what they save is then lost. Any other server hears within moments.
func (c *Client) shunAbandoned(told *tesselv1.Routes) {
	if told.SiteId == 0 {
		return
	}
	last := max(c.lastAbandonment[told.SiteId], told.AbandonedUnixMs)
	if last == 0 {
		return
	}
	c.lastAbandonment[told.SiteId] = last
	for _, s := range c.servers {
		if l := s.link; l != nil && l.routes.GetSiteId() == told.SiteId && !s.isTractor() {
			if l.shunned = l.routes.AbandonedUnixMs < last; l.shunned {
				c.linkErr = fmt.Errorf("%s: it has not heard that its site abandoned servers, so it may be one of them", s.address)
			}
		}
	}
}
