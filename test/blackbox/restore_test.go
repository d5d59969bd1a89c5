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
}

const theFeed = "the feed"

func (m *machine) command(args ...string) error {
	cmd := exec.Command(m.tessel, args...)
	cmd.Env = []string{"TMPDIR=" + m.dir}
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("tessel %q: %w: %s", args, err, out)
	}
	return nil
}

func (m *machine) backupFile() string { return m.dir + "/" + home + ".backup" }

// takeBackup begins in the thick of the faults, and tries until it has one. Only after the load must that succeed.
func (m *machine) takeBackup(ctx context.Context, rng *rand.Rand) {
	pause(ctx, *duration/3+time.Duration(rng.Int64N(int64(*duration/4))))
	failed := 0
	take := func() error {
		start := m.now()
		err := m.command("backup", "take", m.backupFile(), "--server", m.site(home).anyServer().api, "--credential", m.credential(operator))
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
	m.rewind()
	for _, args := range [][]string{{"verify", m.backupFile()}, {"restore", m.backupFile(), "-c", servers[0].dir + ".yaml"}} {
		if err := m.command(append([]string{"backup"}, args...)...); err != nil {
			m.t.Fatal(err)
		}
	}
	for _, p := range lost {
		p.start()
	}
	m.require("the restored site to be well", m.site(home).unwell)
	var callers []actor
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
func (m *machine) rewind() {
	m.mu.Lock()
	defer m.mu.Unlock()
	old, away := m.record, func(subject string) bool { return siteOf(subject) != home }
	m.record = record{Requests: map[string]request{}, Endings: map[string]ending{}, Calls: old.Calls, Closed: old.Closed, Signer: old.Signer, ClockSkew: old.ClockSkew,
		Restored: &restoration{At: m.now(), Earlier: maps.Clone(old.Endings), LateCursors: map[string]string{}}}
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
	m.Feeds = append(m.Feeds, &feed{Site: home})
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
