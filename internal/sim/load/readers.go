package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// A reader makes a plain read every glanceEvery, or less often if all
	// readers together would make more than one every glanceSpacing.
	glanceEvery   = 200 * time.Millisecond
	glanceSpacing = 2 * time.Millisecond
	// glancePatience is how long a plain read may take before the connection counts as failed.
	glancePatience = 500 * time.Millisecond
	// reconnectPause keeps a reader that every server refuses from spinning.
	reconnectPause = 20 * time.Millisecond
)

// readers is one site's readers.
type readers struct {
	cluster *reach.Cluster
	site    *reach.Site
	// servers has a client for each server, which knows no other.
	servers []*client.Client
	part    *record.Writer
	all     []*reader
}

func newReaders(cfg Config, site int) (r *readers, err error) {
	r = &readers{cluster: cfg.Cluster, site: cfg.Cluster.Sites[site]}
	if r.part, err = cfg.createPart("readers-" + r.site.Name); err != nil {
		return nil, err
	}
	for number, planned := range cfg.Cluster.Plan.Readers {
		if cfg.Share.Has(planned.Subject) && cfg.Cluster.Plan.SiteOf(planned.Subject) == site {
			cursor := &tesselv1.ReadJournalRequest{Subject: cfg.Cluster.IDs[planned.Subject], FromHead: !planned.Replay}
			r.all = append(r.all, &reader{readers: r, Reader: planned, number: uint32(number), turn: len(r.all), cursor: cursor})
		}
	}
	for i := 0; i < len(r.site.Addresses) && len(r.all) > 0; i++ {
		server, err := r.site.Connect(r.site.Addresses[i:i+1], client.WithGivenAddressesOnly())
		if err != nil {
			return nil, errors.Join(err, r.close())
		}
		r.servers = append(r.servers, server)
	}
	return r, nil
}

func (r *readers) close() error {
	err := r.part.Close()
	for _, server := range r.servers {
		err = errors.Join(err, server.Close())
	}
	return err
}

// reader follows one subject.
type reader struct {
	*readers
	scenario.Reader
	number uint32
	// turn picks the next server.
	turn   int
	cursor *tesselv1.ReadJournalRequest
}

func (r *reader) run(ctx context.Context, start record.Time) {
	for _, window := range r.During {
		if !r.cluster.SleepUntil(ctx, start.Add(window.From)) {
			return
		}
		r.write(&record.Read{})
		during, cancel := context.WithTimeout(ctx, time.Duration(start.Add(window.To)-r.site.Now()))
		for during.Err() == nil {
			soonest := r.site.Now().Add(reconnectPause)
			r.stay(during)
			r.cluster.SleepUntil(during, soonest)
		}
		cancel()
		r.write(&record.Read{Last: true})
	}
}

func (r *reader) write(read *record.Read) {
	read.Reader, read.Subject, read.Replay, read.At = r.number, r.Subject, r.Replay, r.site.Now()
	r.part.Write(read)
}

// stay reads through the next server until it is time to change, or the connection fails.
func (r *reader) stay(ctx context.Context) {
	r.turn++
	server := r.site.Recall.Around(r.servers[r.turn%len(r.servers)].API())
	ctx, leave := context.WithTimeout(ctx, scenario.ReconnectEvery)
	var glancing sync.WaitGroup
	glancing.Go(func() {
		defer leave()
		pause := max(glanceEvery, glanceSpacing*time.Duration(len(r.cluster.Plan.Readers)))
		for r.glance(ctx, server) {
			syncx.Sleep(ctx, pause)
		}
	})
	r.follow(ctx, server)
	leave()
	glancing.Wait()
}

// glance makes a plain read, which must see all that was saved before it. It reports whether there was an answer.
func (r *reader) glance(ctx context.Context, server tesselv1.SubjectsClient) bool {
	ctx, cancel := context.WithTimeout(ctx, glancePatience)
	defer cancel()
	began := r.site.Now()
	page, err := server.ReadJournal(ctx, &tesselv1.ReadJournalRequest{Subject: r.cluster.IDs[r.Subject], Limit: 1})
	if err != nil && !refusal.Is(err, refusal.NotFound) {
		return false
	}
	r.part.Write(&record.Glance{Subject: r.Subject, Began: began, At: r.site.Now(), Head: page.GetHead()})
	return true
}

func (r *reader) follow(ctx context.Context, server tesselv1.SubjectsClient) {
	stream, err := server.FollowJournal(ctx, r.cursor)
	for err == nil {
		var page *tesselv1.JournalPage
		if page, err = stream.Recv(); err == nil {
			r.take(page)
		}
	}
	if refusal.Is(err, refusal.Expired) {
		if page, err := server.ReadJournal(ctx, r.cursor); err == nil {
			r.take(page)
		}
	}
}

func (r *reader) take(page *tesselv1.JournalPage) {
	if r.cursor.FromHead {
		r.cursor.FromHead, r.cursor.After, r.cursor.AfterHash = false, page.Head, page.StartHash
	} else if len(page.Entries) == 0 {
		return
	}
	seen := make([]record.Seen, len(page.Entries))
	for i, entry := range page.Entries {
		seen[i] = record.SeenOf(entry.Entry, entry.Hash)
		r.cursor.After, r.cursor.AfterHash = seen[i].Position, entry.Hash
	}
	r.write(&record.Read{Head: page.Head, Entries: seen})
}
