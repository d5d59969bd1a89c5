package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// foundAtOnce bounds the queues in one command.
const foundAtOnce = 256

// searchWhenDue looks for what earlier releases delivered to a site, if that is restored.
func (c *outboxRelay) searchWhenDue(ctx context.Context, site string) {
	if upgraded, err := c.state.Upgraded(); !upgraded && err == nil {
		return
	}
	// Releases before format 3 did not record which sites a shard had sent to, so each is watched.
	c.mu.Lock()
	c.eras[site] = cmp.Or(c.eras[site], shard.FirstEra)
	c.mu.Unlock()
	var failing bool
	finishAtEachRing(ctx, c.searchDue[site], func(ctx context.Context) bool {
		err := c.search(ctx, site)
		if err != nil && !failing && ctx.Err() == nil {
			c.Log.Warn("messages to a restored site wait for a search of their senders' journals", "shard", c.shard, "site", site, "error", err)
		}
		c.noteResend(resending{site: site, search: true}, err)
		failing = err != nil
		return !failing
	})
}

func (c *outboxRelay) search(ctx context.Context, site string) (unread error) {
	for after, askedIn := "", uint64(0); ; {
		page, err := c.state.Unsearched(site, after)
		if err != nil || !page.Due && len(page.Journals) == 0 {
			return cmp.Or(err, unread)
		}
		outcome := &pb.Search{Ended: len(page.Journals) == 0}
		if page.Due && !outcome.Ended && askedIn != page.Era {
			if outcome.Needless, err = c.searchIsNeedless(ctx, site, page); err != nil {
				return err
			}
			askedIn = page.Era
		}
		var found []*pb.FoundQueue
		if !outcome.Needless && !outcome.Ended {
			found, err = c.searchPage(ctx, site, page.Journals, outcome)
			after, unread = page.Journals[len(page.Journals)-1].Subject, cmp.Or(unread, err)
		}
		if !page.Due && len(outcome.Read) == 0 {
			continue // The log has nothing to learn.
		}
		for some := range slices.Chunk(found, foundAtOnce) {
			if err := c.recordNow(ctx, &pb.Sending{Site: site, Era: page.Era, Search: &pb.Search{Found: some}}); err != nil {
				return err
			}
		}
		if err := c.recordNow(ctx, &pb.Sending{Site: site, Era: page.Era, Search: outcome}); err != nil {
			return err
		}
		c.gapsOpened.Ring()
	}
}

// searchIsNeedless asks for the marks of any receiver there, since they also say what kind of backup its site comes from.
func (c *outboxRelay) searchIsNeedless(ctx context.Context, site string, page shard.SearchPage) (bool, error) {
	asked, err := c.deliverNow(ctx, &pb.OutboxItems{From: page.Journals[0].Subject, Destination: &pb.OutboxItems_To{To: site + "/log/any"}, ToEra: page.Era, Gap: true})
	return asked.GetMarks().GetAfterUpgrade(), err
}

// searchPage adds each subject to the outcome, and says why the first that is unread is so.
func (c *outboxRelay) searchPage(ctx context.Context, site string, journals []shard.JournalHead, outcome *pb.Search) (found []*pb.FoundQueue, unread error) {
	finders, whole := make([]shard.Finder, len(journals)), make([]bool, len(journals))
	var reads errgroup.Group
	reads.SetLimit(gapsAtOnce)
	for i, journal := range journals {
		finders[i] = shard.Finder{Subject: journal.Subject, Site: site}
		reads.Go(func() error {
			for after := uint64(0); after < journal.Position; {
				entries, err := c.entriesAfter(ctx, journal.Subject, after, 0)
				if refusal.Is(err, refusal.Expired) { // What it looks for is older still than the upgrade from which the period counts.
					c.Log.Warn("old messages to a restored site may have expired, and are not sent again", "site", site, "from", journal.Subject)
					finders[i].Found = nil
					break
				} else if err != nil {
					err = fmt.Errorf("%s: %w", journal.Subject, err)
					c.noteResend(resending{site: site, search: true}, err) // A round of reads that hang takes long.
					return err
				}
				for _, linked := range entries {
					finders[i].See(linked.Entry)
				}
				after += uint64(len(entries))
			}
			whole[i] = true
			return nil
		})
	}
	unread = reads.Wait()
	for i, f := range finders {
		if whole[i] {
			found, outcome.Read = append(found, f.Found...), append(outcome.Read, f.Subject)
		} else {
			outcome.Unread = append(outcome.Unread, f.Subject)
		}
	}
	return found, unread
}
