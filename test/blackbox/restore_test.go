//go:build long && linux

package blackbox

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// restoration is what the judge of a restored site needs to know of the earlier one.
type restoration struct {
	// At is when the restored site was started.
	At      time.Duration
	Earlier map[string]ending
	// LateCursors has the code that met each cursor from the end of the earlier site, by its subject or as theFeed.
	LateCursors map[string]string
	// Taken and Entries are what the restore said of its backup. SavedBefore is how far each journal was known to reach at Taken.
	Taken       time.Duration
	Entries     uint64
	SavedBefore map[string]uint64
	// Lost is how many later entries the restore knew of. KnownLater is how many in all had been seen by the time that it gave for those.
	Lost, KnownLater uint64
	// Promised is when the backup was asked for, or the latest time that a status gave for the continuous one.
	Promised time.Duration
	// DatedRetries are the answers to retries that said when they were first sent.
	DatedRetries []stray
}

const theFeed = "the feed"

func (m *machine) command(args ...string) ([]byte, error) {
	cmd, complaint := exec.Command(m.tessel, args...), &strings.Builder{}
	cmd.Env, cmd.Stderr = []string{"TMPDIR=" + m.dir}, complaint
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("tessel %q: %w: %s%s", args, err, out, complaint)
	}
	return out, nil
}

func (m *machine) backupFile() string { return m.dir + "/" + home + ".backup" }

// takeBackup begins in the thick of the faults, and tries until it has one. Only after the load must that succeed.
func (m *machine) takeBackup(ctx context.Context, rng *rand.Rand) {
	pause(ctx, *duration/3+time.Duration(rng.Int64N(int64(*duration/4))))
	failed := 0
	take := func() error {
		start := m.now()
		_, err := m.command("backup", "take", m.backupFile(), "--server", m.site(home).anyServer().api, "--credential", m.credential(operator))
		if m.backup = m.since(start); err != nil {
			failed++
			if _, statErr := os.Stat(m.backupFile()); statErr == nil {
				m.t.Errorf("a backup that failed left its file: %v", err)
			}
		}
		return err
	}
	for take() != nil {
		if !pause(ctx, 200*time.Millisecond) {
			m.expect("a backup", take)
			break
		}
	}
	m.t.Logf("a backup was taken from %v to %v, after %d that failed", m.backup.Start, m.backup.End, failed)
}

// restore ends the home site with all its disks, brings it back from the backup, and puts it to work again. The
// tractors keep their disks, and any other site runs on.
func (m *machine) restore(seeds *rand.Rand) {
	if m.Archive != "" {
		m.keepLatestCut()
		for _, subject := range m.subjects { // A settled site may still move subjects, so that cut may be past the endings.
			before := len(m.Endings[subject].Journal)
			m.require("a subject's ending", func() error { return m.collect(subject) })
			for _, link := range m.Endings[subject].Journal[before:] {
				m.t.Logf("after the end, %s saved %v", subject, link.Entry)
			}
		}
	}
	servers := m.processesOf(m.site(home))
	lost := slices.Clone(servers)
	for _, name := range m.Workers {
		lost = append(lost, m.processes[name])
	}
	for _, p := range lost {
		p.kill()
		p.forget(true)
	}
	lastCursor := m.Feeds[slices.IndexFunc(m.Feeds, func(f *feed) bool { return f.Site == home })].cursor()
	onBoard := m.savedOnBoard()
	source := m.backupFile()
	if m.Archive != "" {
		source = m.Archive
		must(os.RemoveAll(m.archiveFolder()))
		must(os.Rename(m.archiveFolder()+".old", m.archiveFolder()))
	}
	retries := m.datedRetries()
	m.rewind(m.restoreFrom(source, servers[0]))
	for _, p := range lost {
		p.start()
	}
	m.require("the restored site to be well", m.site(home).unwell)
	// These callers give no dates, and the judge takes a lost request or key to be new.
	for _, ruling := range [][]string{{"loss", "close", "--no-keys-missing"}, {"loss", "allow-undated"}} {
		m.require("a ruling on the loss", func() error {
			_, err := m.command(append(ruling, "--reason", "a test", "--server", m.site(home).anyServer().api, "--credential", m.credential(operator))...)
			return err
		})
	}
	for _, req := range retries {
		m.require("an answer to a dated retry", func() error {
			r := receiptOf(ask(m.near(req.Subject).subjects.Send, req))
			if r.Status == pb.Status_UNKNOWN || retryable(r) {
				return fmt.Errorf("no outcome for %s: %v", req.RequestId, r)
			}
			m.Restored.DatedRetries = append(m.Restored.DatedRetries, stray{req.RequestId, req.Subject, r})
			return nil
		})
	}
	callers := []actor{m.rereadJournals}
	for i := range 4 {
		callers = append(callers, (&caller{system: m.system, name: fmt.Sprint("later", i)}).run)
	}
	play(seeds, 5*time.Second, callers)
	for tr, requests := range onBoard {
		m.retryOnBoard(tr, requests)
	}
	m.settle()
	m.require("answers to late cursors", func() error { return m.tryLateCursors(lastCursor) })
}

// datedRetries repeats some saved requests from all through the run, and says when each was first sent.
// It leaves out those that might wait in the backup's inboxes.
func (m *machine) datedRetries() []*pb.SendRequest {
	var all []*pb.SendRequest
	tried := map[string]bool{}
	for i, a := range m.Attempts {
		q := m.Requests[a.Tag]
		plain := q.ID == q.Tag && q.QueueSeconds == 0 && siteOf(q.Subject) == home && slices.Contains(m.boxes, q.Subject)
		if i%50 == 0 && plain && !tried[a.Tag] && a.Receipt.Status == pb.Status_SAVED {
			req := q.message()
			req.AwaitSettlementMs, req.FirstSentUnixMs = 0, m.began.Add(a.Start).UnixMilli()
			all = append(all, req)
		}
		tried[a.Tag] = true
	}
	return all
}

// savedOnBoard gives each tractor's first and last few requests, so most runs have some from each side of the backup.
// They only record events, since the judge takes no other work to be done twice.
func (m *machine) savedOnBoard() map[*tractor][]request {
	const few = 10
	all := map[*tractor][]request{}
	for _, tr := range m.tractors {
		var saved []request
		for _, link := range m.Endings[tr.subject].Journal {
			q := m.Requests[tagOf(link.Entry)]
			if ran(link.Entry) && strings.HasPrefix(q.ID, tr.name) && q.Order == nil && len(q.Letters)+len(q.Alarms) == 0 {
				saved = append(saved, q)
			}
		}
		all[tr] = slices.Concat(saved[:min(few, len(saved))], saved[max(0, len(saved)-few):])
	}
	return all
}

// retryOnBoard looks requests up and sends them again, once the tractor has heard of the restore.
// A request that is in the backup must run no more, and a lost one must not get its first result.
func (m *machine) retryOnBoard(tr *tractor, requests []request) {
	m.require("a tractor to hear of the restore", func() error {
		if err := m.bringAboard(tr); err != nil {
			return err
		}
		own, err := ask(tr.subjects.Describe, &pb.DescribeRequest{Subject: tr.subject, Provisional: true})
		if err == nil && own.Epoch <= m.Restored.Earlier[tr.subject].Description.Epoch {
			return fmt.Errorf("%s is still in epoch %d", tr.name, own.Epoch)
		}
		return err
	})
	for _, q := range requests {
		m.noteRequest(q)
		for _, v := range []verb{lookUp, send} {
			m.require("an answer on board", func() error { return m.answerFrom(tr.node, q, v) })
		}
	}
}

// rewind makes the record that of the restored site. It keeps what was over when the backup began, forgets what
// began after its end, and takes the rest as unknown. The crane forgets nothing.
func (m *machine) rewind(report restoreReport) {
	m.mu.Lock()
	defer m.mu.Unlock()
	restored := &restoration{At: m.now(), Earlier: maps.Clone(m.Endings), LateCursors: map[string]string{},
		Taken: report.Taken.Sub(m.began), Entries: report.Entries, Lost: report.LostEntries, SavedBefore: map[string]uint64{}, Promised: m.backup.Start}
	for subject, h := range m.horizons() {
		restored.SavedBefore[subject] = h.before(restored.Taken)
		if siteOf(subject) == home && m.Archive != "" {
			restored.KnownLater += h.before(report.KnownUntil.Sub(m.began))
		}
	}
	if m.Archive != "" {
		restored.Promised = 0
		for _, s := range m.BackupStatuses {
			if s.End < m.backup.Start {
				restored.Promised = max(restored.Promised, s.BackedUp)
			}
		}
		m.backup.Start = restored.Taken
	}
	m.t.Logf("the backup is of %v, has %d entries, and is known to lack %d", restored.Taken, restored.Entries, restored.Lost)
	old, away := m.record, func(subject string) bool { return siteOf(subject) != home }
	m.record = record{Requests: map[string]request{}, Endings: map[string]ending{}, Calls: old.Calls, Closed: old.Closed, Signer: old.Signer, ClockSkew: old.ClockSkew,
		OrderlyStops: old.OrderlyStops, Restored: restored}
	for _, d := range old.Discards {
		m.Discards = append(m.Discards, discard{Text: d.Text})
	}
	for _, a := range old.Attempts {
		if q := old.Requests[a.Tag]; a.Start <= m.backup.End && !away(q.Subject) {
			if a.End >= m.backup.Start {
				a.Receipt = failure(nil)
			}
			m.Requests[a.Tag], m.Attempts = q, append(m.Attempts, a)
		}
	}
	m.Reads = slices.DeleteFunc(old.Reads, func(r read) bool { return r.End >= m.backup.Start || away(r.Subject) })
	for _, f := range old.Feeds {
		pages := slices.DeleteFunc(slices.Clone(f.Pages), func(p feedPage) bool { return p.End >= m.backup.Start })
		if f.Site == home && len(pages) > 0 {
			m.Feeds = append(m.Feeds, &feed{Site: home, Kinds: f.Kinds, FromNow: f.FromNow, Pages: pages})
		}
	}
	m.sites, m.subjects = []*site{m.site(home)}, slices.DeleteFunc(slices.Clone(m.subjects), away)
}

func (m *machine) tryLateCursors(feedCursor string) error {
	api, codes := m.site(home).anyServer().subjects, m.Restored.LateCursors
	answer := func(name string, err error) error {
		if r := receiptOf(nil, err); err != nil && (r.Status == pb.Status_UNKNOWN || retryable(r)) {
			return err
		}
		codes[name] = codeOf(err)
		return nil
	}
	for _, subject := range m.subjects {
		d := m.Restored.Earlier[subject].Description
		_, err := ask(api.ReadJournal, &pb.ReadJournalRequest{Subject: subject, After: d.Position, AfterHash: d.Hash})
		if err := answer(subject, err); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), callLimit)
	defer cancel()
	stream, err := api.FollowFeed(ctx, &pb.FollowFeedRequest{Cursor: feedCursor})
	if err == nil {
		_, err = stream.Recv()
	}
	return answer(theFeed, err)
}
