package edge

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// stockroom is what the ledger knows of the part of the inbox that is on board.
type stockroom struct {
	// readAt is what the clock by which the stock expires showed at readAtUptime. It stands still while the tractor is off.
	readAt       int64
	readAtUptime time.Duration
	// If the request at the sequence doubted ran on board, it did so by the position doubtedAt.
	doubted, doubtedAt uint64
	// A page that was read before the position outdatedAt is of no use. A step that parks an item takes its sender's later ones out of
	// the shard's inbox. After one that runs a handler again, the page's copy of its commitment would have it run once more.
	outdatedAt uint64
	// moveWaits says that the shard's inbox had a move at the last look. That is stocked only once all before it is taken.
	moveWaits bool
}

// stock takes a page of the inbox at a time, which bounds the tractor's copy.
// It reports whether the page came too early to be taken whole.
func (l *ledger) stock(standing *pb.Standing, readAt time.Duration, then glance) (early bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.still(then) {
		return false
	}
	l.setQuiet(standing.QuietMs)
	l.changed.Fire()
	items := standing.Inbox.GetItems()
	l.moveWaits = standing.MoveWaits
	if l.inboxBehind = len(items) > 0; !l.inboxBehind || !l.mirror.InboxEmpty() || l.spoolFull() {
		return false
	}
	if standing.Position < l.outdatedAt {
		return true
	}
	sure := l.vet(items, standing.Position)
	age := l.Env.Clock.Uptime() - readAt
	stock := &pb.Stock{Items: items[:sure], Settled: standing.Settled, ReadAtUnixMs: standing.Inbox.ReadAtUnixMs + age.Milliseconds()}
	if l.applyStock(stock); len(stock.Items) > 0 {
		l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_Stock{Stock: stock}}, nil)
	}
	l.inboxBehind = standing.Inbox.More || len(stock.Items) < len(items)
	return sure < len(items)
}

// vet marks the requests that have run on board, and returns how many items are known to be
// marked rightly. The shard has marked those that ran up to a position. The tractor's own memory
// covers the rest, unless the id is only a mark by now, or the request's lane has gone on.
func (l *ledger) vet(items []*tesselv1.InboxItem, markedThrough uint64) (sure int) {
	for i, item := range items {
		id := item.GetRequest().GetId()
		if id == nil || item.AnsweredAt != 0 {
			continue
		}
		switch known := l.requests.outcome(id.Name, id.Sequence); {
		case shard.IsFailure(known.GetReceipt().GetRefusal()) && known.Receipt.Position > l.saved:
			return i // The shard will say whether that failure stands.
		case known.GetReceipt() != nil:
			item.AnsweredAt = known.Receipt.Position
		case l.forgotten > markedThrough && l.seen.Has(markOf(id.Name, id.Sequence)):
			return i
		case l.requests.passed(id.Name, id.Sequence):
			if item.Sequence > l.doubted {
				l.doubted, l.doubtedAt = item.Sequence, l.head
			}
			if l.doubtedAt > markedThrough {
				return i
			}
		}
	}
	return len(items)
}

// applyStock cuts the stock down to what the mirror took.
func (l *ledger) applyStock(stock *pb.Stock) {
	l.readAt, l.readAtUptime = stock.ReadAtUnixMs, l.Env.Clock.Uptime()
	if stock.Items = stock.Items[:l.mirror.Stock(stock)]; len(stock.Items) > 0 {
		l.stocked = stock.Items[len(stock.Items)-1].Sequence
	}
}

// unstock is for the start of an epoch. Nothing on board can tell how long the tractor was off, so only the shard knows what has expired.
func (l *ledger) unstock() {
	l.moveWaits = false
	for _, item := range l.mirror.Unstock() {
		l.stocked = min(l.stocked, item.Sequence-1)
		if id := item.GetRequest().GetId(); id != nil {
			l.queued.add(id.Name, id.Sequence)
		}
	}
}

// inboxTime is for pb.Inbox.ReadAtUnixMs.
func (l *ledger) inboxTime() int64 {
	if l.readAt == 0 {
		return 0
	}
	return l.readAt + (l.Env.Clock.Uptime() - l.readAtUptime).Milliseconds()
}

// MoveWaits implements host.Provisional.
func (s localShard) MoveWaits() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.moveWaits && s.online && !s.spoolFull()
}
