package client

import (
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/core/version"
)

var errTooOld = status.Errorf(codes.Unimplemented,
	"the server runs a version of Tessel before %d, which this program needs; upgrade the server, and use its own release until then", version.Oldest)

// screens has a *schema.Screen for each type of request that has been made.
var screens sync.Map

func newerField(req any) protoreflect.FullName {
	message, ok := req.(proto.Message)
	if !ok {
		return ""
	}
	screen, made := screens.Load(proto.MessageName(message))
	if !made {
		screen, _ = screens.LoadOrStore(proto.MessageName(message), schema.ForHost(message, version.Previous))
	}
	if screen := screen.(*schema.Screen); screen != nil {
		encoded, _ := proto.Marshal(message) // If that fails, so does the call.
		return screen.Newer(encoded)
	}
	return ""
}

func (l *link) upgradedAt(site string) bool {
	return l != nil && l.version >= version.Current && l.routes.GetSite() == site
}

// mayReachUpgraded reports whether a server that may be of the site has yet to speak, or an upgraded one is only silent.
// Either ends within deadTicks.
func (c *Client) mayReachUpgraded(site string) bool {
	return slices.ContainsFunc(c.servers, func(s *server) bool {
		return !s.tried && (s.given() || s.learnedFrom.Site == site) || s.link.upgradedAt(site)
	})
}

// checkVersion is given a link's first batch. An old server ignores the fields that it does not know,
// such as a listing's filters or the doubt that a ruling is about, and so would do something else than it is asked.
func checkVersion(first *tesselv1.ReceiptBatch) error {
	if first.Version < version.Oldest {
		return errTooOld
	}
	return nil
}
