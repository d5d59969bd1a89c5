package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Releases before format 4 did not list the deliveries that they no longer kept. So if another site is restored, and may lack
// some of those, the shard's leader searches every journal for messages to it, once, and the shard lists them as unkept.
// A subject's queues to that site wait until its journal has been searched. One that cannot be read holds up no other.

func unreadKey(site, subject string) rowKey { return unreadTable.of(site).last(subject) }

// Upgraded reports whether a shard had subjects before format 4. No other has anything to search for.
func Upgraded(tables Reader) (upgraded bool, err error) {
	err = guard(func() { upgraded = viewOf(tables).upgraded() })
	return upgraded, err
}

func (v *view) upgraded() bool {
	if rules, found := v.get(rulesTable.key()); !found || decodeNumber(rules) < 4 {
		return v.subjectFrom(nameTable.key(), "") != ""
	}
	_, found := v.get(upgradedTable.key())
	return found
}

func (v *view) searchIsDue(row *pb.SiteRow) bool {
	return row.GetEra() > FirstEra && !row.Searched && row.SearchNeedlessIn != row.Era && v.upgraded()
}

// unsearched reports whether a subject's queues to a site must wait. row is that site's, and may be nil.
func (v *view) unsearched(site string, row *pb.SiteRow, subject string) bool {
	if subject > row.GetSearchedThrough() {
		return v.searchIsDue(row)
	}
	_, unread := v.get(unreadKey(site, subject))
	return unread
}

// SearchPage has some of the journals that are left to search for messages to a site.
type SearchPage struct {
	// Era is that site's.
	Era uint64
	// Due is set until the search has ended, or been found needless. From then on only unread journals are left.
	Due      bool
	Journals []JournalHead
}

// JournalHead is how far a journal goes.
type JournalHead struct {
	Subject  string
	Position uint64
}

// Unsearched returns the page after a subject. It is empty at the end.
func Unsearched(tables Reader, site, after string) (page SearchPage, err error) {
	const pageSubjects = 256
	err = guard(func() {
		v := viewOf(tables)
		row := v.site(site)
		page.Era, page.Due = row.GetEra(), v.searchIsDue(row)
		index := unreadTable.of(site)
		if page.Due {
			index, after = nameTable.key(), max(after, row.SearchedThrough)
		}
		v.scan(slices.Clone(index).last(beyond(after)), index.end(), func(key, _ []byte) bool {
			page.Journals = append(page.Journals, JournalHead{Subject: string(key[len(index):])})
			return len(page.Journals) < pageSubjects
		})
		for i := range page.Journals {
			page.Journals[i].Position = v.head(page.Journals[i].Subject).position
		}
	})
	return page, err
}

// Finder is shown a journal's entries from the first, and notes where it has messages to a site.
type Finder struct {
	Subject, Site string
	Found         []*pb.FoundQueue

	queues     map[string]*pb.FoundQueue
	epoch, era uint64
}

// See takes the next entry. An epoch follows the one before, or else a restore's floor, which is the era of the outbox items from then on.
func (f *Finder) See(entry *tesselv1.Entry) {
	if entry.Epoch > f.epoch+1 {
		f.era = entry.Epoch - 1
	}
	f.epoch = entry.Epoch
	for i, message := range entry.Messages {
		if SiteOf(message.To) != f.Site {
			continue
		}
		q, outboxItem := f.queueTo(message.To), &pb.OutboxItem{Position: entry.Position, Index: uint32(i), Era: f.era}
		q.Stretches = stretchTo(q.Stretches, outboxItem)
	}
}

func (f *Finder) queueTo(to string) *pb.FoundQueue {
	if f.queues == nil {
		f.queues = map[string]*pb.FoundQueue{}
	}
	if f.queues[to] == nil {
		q := &pb.FoundQueue{From: f.Subject, To: strings.Clone(to)}
		f.queues[q.To], f.Found = q, append(f.Found, q)
	}
	return f.queues[to]
}

// noteSearch may be repeated, since it lists nothing of a subject that has been searched.
func (ob *outboxStore) noteSearch(s *pb.Sending) *tesselv1.Refusal {
	row, search := ob.site(s.Site), s.Search
	if row.GetEra() != s.Era {
		return wrongState("the site %s is in another era by now", s.Site)
	}
	if refused := checkSearch(s); refused != nil {
		return refused
	}
	for _, found := range search.Found {
		if ob.unsearched(s.Site, row, found.From) {
			ob.listFound(found)
		}
	}
	for _, subject := range search.Unread {
		if ob.unsearched(s.Site, row, subject) {
			ob.put(unreadKey(s.Site, subject), nil)
		}
	}
	for _, subject := range search.Read {
		if _, unread := ob.get(unreadKey(s.Site, subject)); unread {
			ob.remove(unreadKey(s.Site, subject))
		}
	}
	row.SearchedThrough = slices.Max(slices.Concat(search.Read, search.Unread, []string{row.SearchedThrough}))
	row.Searched = row.Searched || search.Ended
	if search.Needless {
		row.SearchNeedlessIn = s.Era
	}
	ob.write(siteKey(s.Site), row)
	return nil
}

func checkSearch(s *pb.Sending) (refused *tesselv1.Refusal) {
	for _, subject := range slices.Concat(s.Search.Read, s.Search.Unread) {
		refused = cmp.Or(refused, checkSubject(subject))
	}
	for _, found := range s.Search.Found {
		if SiteOf(found.To) != s.Site || slices.ContainsFunc(found.Stretches, func(u *pb.Unkept) bool { return u.FirstPosition == 0 || u.Last == nil }) {
			return invalid("the search has a malformed finding for %s", found.To)
		}
		refused = cmp.Or(refused, queue{found.From, toSubject, found.To}.check())
	}
	return refused
}

// listFound lists the messages before the first that the shard knows of. Only those are sure to have had no leaps.
// The queue has waited since its kept deliveries were put back, so all that left it under format 4 is in its row.
func (ob *outboxStore) listFound(found *pb.FoundQueue) {
	q := queue{found.From, toSubject, found.To}
	row, known := cmp.Or(ob.unkept(q), new(pb.UnkeptRow)), placeOf(math.MaxUint64, 0)
	if len(row.Stretches) > 0 {
		known = placeOf(row.Stretches[0].FirstPosition, 0)
	} else if ends, waits := ob.get(q.key(queueTable)); waits {
		known = span(ends).first()
	}
	position, index := decodeNumber(known), uint32(decodeNumber(known[numberBytes:]))
	if index == 0 {
		position--
	}
	index-- // From 0, this gives the highest that an entry can have.
	var earlier []*pb.Unkept
	for _, stretch := range found.Stretches {
		last := bare(stretch.Last)
		if bytes.Compare(placeOf(last.Position, last.Index), known) >= 0 {
			last.Position, last.Index = position, index
		}
		if stretch.FirstPosition <= last.Position {
			earlier = append(earlier, &pb.Unkept{FirstPosition: stretch.FirstPosition, Last: last})
		}
	}
	if len(earlier) > 0 {
		ob.write(q.key(unkeptTable), &pb.UnkeptRow{Era: FirstEra, Stretches: append(earlier, row.Stretches...)})
	}
}
