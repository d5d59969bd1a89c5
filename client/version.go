package client

import (
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/core/version"
)

var errTooOld = status.Error(codes.Unimplemented,
	"the server runs version 3 of Tessel or an earlier one, and this program needs 4 or later; upgrade the server, and use its own release until then")

// screens has a *schema.Screen for each type of request that has been made.
var screens sync.Map

func newerField(req any) protoreflect.FullName {
	message, ok := req.(proto.Message)
	if !ok {
		return ""
	}
	screen, made := screens.Load(proto.MessageName(message))
	if !made {
		screen, _ = screens.LoadOrStore(proto.MessageName(message), schema.ForHost(message, version.Previous-1))
	}
	if screen := screen.(*schema.Screen); screen != nil {
		encoded, _ := proto.Marshal(message) // If that fails, so does the call.
		return screen.Newer(encoded)
	}
	return ""
}

func (l *link) upgradedAt(site string) bool {
	return l != nil && l.version >= version.Previous && l.routes.GetSite() == site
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
func (l *link) checkVersion(first *tesselv1.ReceiptBatch) error {
	if first.Version != 0 {
		return nil
	}
	// Version 4 does not say what it is. It is the first with this call, and refuses it at once for want of a subject.
	_, err := tesselv1.NewSubjectsClient(l.conn).EndEcho(l.ctx, &tesselv1.EndEchoRequest{DryRun: true})
	switch refused, _ := apiwire.FromStatus(err); {
	case strings.Contains(refused.Reason, "is not in this server's table of calls"):
		return errTooOld
	case !refused.Retryable():
		return nil
	}
	return err
}
