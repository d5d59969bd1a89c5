package uplink

import (
	"cmp"
	"errors"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

var errMayBeAbandoned = errors.New("the server has not heard that its site abandoned servers, so it may be one of them")

// checkHistory ends a link whose server may have been given up while it was only cut off. What that saves is lost, and its leases are void.
func (l *link) checkHistory(down *pb.Down) error {
	c := l.client
	c.mu.Lock()
	defer c.mu.Unlock()
	switch l.history = cmp.Or(down.History, l.history); {
	case l.history.GetSiteId() == 0:
	case l.history.SiteId == c.history.GetSiteId() && l.history.AbandonedUnixMs < c.history.AbandonedUnixMs:
		return errMayBeAbandoned
	case l.history.AbandonedUnixMs != 0:
		c.history = l.history
	}
	return nil
}
