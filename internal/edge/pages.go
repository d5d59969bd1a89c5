package edge

import (
	"context"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// unclaimedFor is how long a page that nobody waited for is kept for its reader's next attempt.
const unclaimedFor = 5 * time.Second

// pages fetches pages of journals. One that its reader has given up on still crosses the link, so a retry that
// asked for it again would wait behind it, and on a slow link no retry might ever get one. It takes that one over instead.
type pages struct {
	tasks *syncx.Group

	mu        sync.Mutex
	abandoned map[pageKey]*pageFetch
}

// pageKey has the session, since a site has one history for as long as that lasts.
type pageKey struct {
	session *uplink.Session
	read    string
}

type pageFetch struct {
	done chan struct{}
	page *tesselv1.JournalPage
	err  error
}

var errPageLate = refusal.New(refusal.Offline, "the site did not answer in time")

func (p *pages) fetch(ctx context.Context, session *uplink.Session, req *tesselv1.ReadJournalRequest, patience time.Duration) (*tesselv1.JournalPage, error) {
	req = req.CloneVT()
	req.Provisional, req.ProvisionalAfter, req.ProvisionalHash = false, 0, nil
	key := pageKey{session, string(pb.Encode(req))}
	if left := p.take(key); left != nil {
		if !p.await(ctx, key, left) {
			return nil, errPageLate
		}
		// Its entries stand, but the head may have moved before this read began.
		if page := left.page; len(page.GetEntries()) > 0 || page.GetSnapshot() != nil {
			now, err := askPage(ctx, session, &tesselv1.ReadJournalRequest{Subject: req.Subject, FromHead: true}, 0)
			if err != nil {
				p.abandon(key, left)
				return nil, err
			}
			page.Head = now.Head
			return page, nil
		}
	}
	f := &pageFetch{done: make(chan struct{})}
	if !p.tasks.Go(func(ctx context.Context) {
		f.page, f.err = askPage(ctx, session, req, patience)
		close(f.done)
	}) {
		return nil, errShuttingDown
	}
	if !p.await(ctx, key, f) {
		return nil, errPageLate
	}
	return f.page, f.err
}

func askPage(ctx context.Context, session *uplink.Session, req *tesselv1.ReadJournalRequest, patience time.Duration) (*tesselv1.JournalPage, error) {
	answer, err := session.Query(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: req}, Reader: true, WaitMs: uint32(patience.Milliseconds())})
	if err == nil && answer.GetJournal() == nil {
		err = refusal.New(refusal.Unavailable, "the server's answer has no page")
	}
	return answer.GetJournal(), err
}

func (p *pages) take(key pageKey) *pageFetch {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer delete(p.abandoned, key)
	return p.abandoned[key]
}

// await abandons a fetch if ctx ends first.
func (p *pages) await(ctx context.Context, key pageKey, f *pageFetch) bool {
	select {
	case <-f.done:
		return true
	case <-ctx.Done():
		p.abandon(key, f)
		return false
	}
}

func (p *pages) abandon(key pageKey, f *pageFetch) {
	p.mu.Lock()
	p.abandoned[key] = f
	p.mu.Unlock()
	p.tasks.Go(func(ctx context.Context) {
		<-f.done
		syncx.Sleep(ctx, unclaimedFor)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.abandoned[key] == f {
			delete(p.abandoned, key)
		}
	})
}

// behind reports whether a page that was given up on is still on its way.
func (p *pages) behind() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range p.abandoned {
		select {
		case <-f.done:
		default:
			return true
		}
	}
	return false
}
