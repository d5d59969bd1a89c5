package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// service is the API behind both protocols. Its errors are refusals.
type service struct {
	tesselv1.UnimplementedSubjectsServer
	home   *Site
	visit  func(site string) *Site
	others []string
	// completeImport is as in Config.
	completeImport func(from string) error
	clock          env.Clock
	freezes        *freezes
	lanes          lane.Pool
	load           load
	feeds          load
	crowd          *crowd
	lone           loneCallers
	polls          *polls
	monitor        *Monitor
	backup         TakeBackup
	keys           *pki.Keys
	onBoard        string
	log            *slog.Logger
	running        *sync.WaitGroup
	// finishing ends when the gateway takes no more calls, and closing when it drops those that it has.
	finishing, closing context.Context

	settlements *settle.Waits
}

// shard is where the calls for one subject go.
type shard struct {
	backend Backend
	id      uint32
}

// site finds where a call goes.
func (s *service) site(name string) (*Site, *tesselv1.Refusal) { return s.findSite(name, mapTimeout) }

// findSite waits for the process to have a site's map, since any answer without one would rest on a guess.
func (s *service) findSite(name string, patience time.Duration) (*Site, *tesselv1.Refusal) {
	for ; ; patience -= mapPoll {
		at, refused := s.anySite(name)
		if refused != nil {
			return nil, refused
		}
		if seeker, seeks := at.Backend.(Seeker); !seeks || seeker.Mapped() {
			return at, nil
		}
		if patience <= 0 || !syncx.Sleep(s.closing, mapPoll) {
			return nil, refusal.New(refusal.Unavailable, "this server has not reached site %s yet", name)
		}
	}
}

// anySite is the one place that decides where a call goes. Only status and recovery may use a site that has no map.
func (s *service) anySite(name string) (*Site, *tesselv1.Refusal) {
	if name == s.home.Name {
		return s.home, nil
	}
	if s.visit != nil {
		if other := s.visit(name); other != nil {
			return other, nil
		}
	}
	return nil, refusal.New(refusal.UnknownSite, "this server belongs to site %q, and knows no site %.100q", s.home.Name, name)
}

// siteOf checks a subject's id and finds its site.
func (s *service) siteOf(id string) (*Site, *tesselv1.Refusal) { return s.findSiteOf(id, mapTimeout) }

func (s *service) findSiteOf(id string, patience time.Duration) (*Site, *tesselv1.Refusal) {
	parsed, err := subject.Parse(id)
	if err != nil {
		return nil, refusal.New(refusal.Invalid, "%v", err)
	}
	return s.findSite(parsed.Site, patience)
}

// shardOf finds a subject's shard, if none of the call's checks failed.
func (s *service) shardOf(id string, checks ...*tesselv1.Refusal) (shard, error) {
	at, refused := s.siteOf(id)
	if refused = cmp.Or(refused, cmp.Or(checks...)); refused != nil {
		return shard{}, refused
	}
	return at.shardOf(id), nil
}

func (at *Site) shardOf(id string) shard { return shard{at.Backend, subject.Shard(id, at.Shards)} }

// query gives up if the shard does not begin to answer soon.
func (s shard) query(caller context.Context, q *pb.Query) (*pb.Answer, error) {
	patience := readTimeout + time.Duration(q.WaitMs)*time.Millisecond
	if far, is := s.backend.(Distant); is {
		patience += far.AnswerTime()
	}
	ctx := apiwire.WithPatience(caller, patience)
	defer ctx.Close()
	if link, is := s.backend.(Linked); is {
		last := time.Now().Add(limits.Crossing(apiwire.ReplyMessageBytes))
		ctx.Watch(func() bool { return link.Arriving(s.id) && time.Now().Before(last) })
		if q.WaitMs == 0 {
			defer link.BeginRead(ctx, s.id, q.Subject())()
		}
	}
	q.Reader = true
	answer, err := s.backend.Query(ctx, s.id, q)
	if err == nil {
		return answer, nil
	}
	if refused, ok := errors.AsType[*tesselv1.Refusal](err); ok {
		return nil, refused
	}
	return nil, refusal.New(refusal.Unavailable, "shard %d did not answer: %v", s.id, err)
}

// command fails unless the shard accepts it soon.
func (s shard) command(ctx context.Context, c *pb.Command) (*pb.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout+limits.RoundTrip(c.GetPost().GetItem().GetReport().SizeVT()))
	defer cancel()
	result, err := s.backend.Command(ctx, s.id, c)
	switch {
	case refusal.Is(err, refusal.Unavailable), refusal.Is(err, refusal.Overloaded), refusal.Is(err, refusal.Offline):
		return nil, err
	case err != nil && (c.GetPost().GetDryRun() || c.GetRetire().GetDryRun()):
		return nil, refusal.New(refusal.Unavailable, "shard %d did not answer", s.id)
	case err != nil:
		return nil, refusal.New(refusal.Unknown, "the decision may or may not be saved, and is safe to repeat: %v", err)
	case result.GetVerdict() == pb.Verdict_ACCEPTED:
		return result, nil
	case result.Refusal != nil:
		return nil, result.Refusal
	}
	return nil, refusal.New(refusal.Internal, "shard %d answered %v", s.id, result.Verdict)
}
