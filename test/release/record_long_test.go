//go:build long

package release

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/test/release/depot"
)

var (
	recordCommit = flag.String("commit", "", "record the disks and a backup of this `release`; see ./record")
	recordName   = flag.String("name", "", "the `name` of the new files in testdata")
)

// TestRecord kills a release's servers and a tractor under load, and then asks that release what their disks hold.
func TestRecord(t *testing.T) {
	if *recordCommit == "" {
		t.Skip("needs -commit and -name")
	}
	old := buildCommit(t, *recordCommit, 0)
	s := startSite(t, old.depot)
	for _, name := range []string{"t1", "t2"} {
		s.addTractor(name, old.depot)
		s.awaitOnBoard(name)
	}
	var kept recording
	s.leaveSomethingOfEveryKind(old, &kept)

	// After this, s1 has in its store what the others have only in their logs.
	s.hosts["s1"].Stop()
	s.start(old.depot, "s1")
	s.await("s1 has caught up", s.serversAreWhole)
	kept.AtBackup = s.hashes(recordedSubjects...)
	s.tessel(old.tessel, "backup", "take", path.Join("testdata", *recordName+".backup"))

	s.tractors["t1"].SetWiFi(false)
	s.await("t1 is silent", func() bool { return s.describe("t1").Tractor.Server == "" })
	queued := depot.Order{Note: "queued"}
	req := request("t1", queued)
	req.QueueSeconds = 3600
	require.Equal(t, tesselv1.Status_QUEUED, s.sendVia(s.client, req).Status)
	l := s.startLoadFor(700*time.Millisecond, "load", []string{"t1", "box0", "box1", "box2", "box3"})
	for _, host := range s.hosts {
		host.Kill()
	}
	l.end()
	kept.KilledAt, kept.Orders = time.Now(), append(append(kept.Orders, queued), l.accepted...)
	s.pack(path.Join("testdata", *recordName+".zip"), "s1", "s2", "s3", "t1")
	s.crane.mu.Lock()
	kept.Crane = &crane{Starts: maps.Clone(s.crane.Starts), Keys: maps.Clone(s.crane.Keys)}
	s.crane.mu.Unlock()

	s.start(old.depot, servers...)
	s.await("the site is whole", s.serversAreWhole)
	kept.Journals = map[string][]recordedEntry{}
	for _, name := range recordedSubjects {
		for _, linked := range s.journal(name) {
			if at := linked.Entry.Time.AsTime(); at.Before(kept.KilledAt) {
				kept.Journals[name] = append(kept.Journals[name], recordedEntry{shortHash(linked), kept.KilledAt.Sub(at) < 200*time.Millisecond})
			}
		}
	}
	text, err := json.Marshal(&kept)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path.Join("testdata", *recordName+".json"), text, 0o644))
}

func (s *realSite) leaveSomethingOfEveryKind(old release, kept *recording) {
	order := func(name string, order depot.Order) string {
		kept.Orders = append(kept.Orders, order)
		return append(s.order(name, order).Commitments, "")[0]
	}
	order("box0", depot.Order{Note: "keyed", Lift: true, Key: "key"})
	order("box0", depot.Order{Note: "far off", After: farOff})
	order("t1", depot.Order{Note: "on board", To: id("box1"), After: time.Millisecond, Lift: true})
	s.awaitNotes([]string{"box0", "t1"}, "lifted keyed", "lifted on board")

	// Failed handlers: of an outcome, which is tried again, and of a message and a timer, which that release gave up.
	order("box1", depot.Order{Note: "a bug in an outcome", Lift: true})
	s.order("box1", depot.Order{Note: "a bug in a letter", To: id("box2"), After: time.Millisecond})

	// A move hands a release back, and a takeover leaves one to a report.
	order("box2", depot.Order{Note: "wait and move", Lift: true})
	for _, server := range servers {
		s.tessel(old.tessel, "subject", "move", id("box2"), server)
		order("box2", depot.Order{Note: "on " + server})
	}
	s.order("box3", depot.Order{Note: "wait and be taken over", Lift: true})
	s.tessel(old.tessel, "subject", "takeover", id("box3"), "--reason", "a drill")
	s.tessel(old.tessel, "commitment", "cancel", id("box0"), s.order("box0", depot.Order{Note: "wait in vain", Lift: true}).Commitments[0], "--reason", "not needed")

	ruled := order("box3", depot.Order{Note: "lost and ruled", Lift: true})
	s.awaitDoubt("box3", ruled)
	s.tessel(old.tessel, "commitment", "resolve", id("box3"), ruled, "fulfilled", "--reason", "seen")
	kept.InDoubt = s.order("box3", depot.Order{Note: "lost", Lift: true}).Commitments[0]
	s.awaitDoubt("box3", kept.InDoubt)

	// A tractor is taken over while it is away, so its step is rejected.
	s.tractors["t2"].SetWiFi(false)
	s.await("t2 is silent", func() bool { return s.describe("t2").Tractor.Server == "" })
	s.sendVia(s.onBoard["t2"], request("t2", depot.Order{Note: "rejected"}))
	s.tessel(old.tessel, "subject", "takeover", id("t2"), "--reason", "it does not answer", "--stopped")
	s.tractors["t2"].SetWiFi(true)
	s.await("its step is rejected", func() bool { return s.describe("t2").RejectedCount == 1 })

	const batch = 10_000
	for i := range limits.OutboxItems / batch {
		s.order("full", depot.Order{Note: fmt.Sprint(i), To: nowhere, Copies: batch - 1})
	}
	s.requireOutboxFull()
}

func (s *realSite) pack(file string, hosts ...string) {
	var archive bytes.Buffer
	files := zip.NewWriter(&archive)
	for _, host := range hosts {
		s.eachFile(host, func(name string, data []byte) {
			if name == "ballast" {
				return // It is large, and holds no data.
			}
			to, err := files.Create(path.Join(host, "data", name))
			require.NoError(s.t, err)
			_, err = to.Write(data)
			require.NoError(s.t, err)
		})
	}
	require.NoError(s.t, files.Close())
	require.NoError(s.t, os.WriteFile(file, archive.Bytes(), 0o644))
}

func (y *yard) requireOutboxFull() {
	ctx, cancel := context.WithTimeout(y.t.Context(), 2*time.Second)
	defer cancel()
	_, err := y.client.Send(ctx, request("full", depot.Order{Note: "one more", To: nowhere}))
	require.ErrorContains(y.t, err, "not yet delivered")
}

func (s *realSite) startLoadFor(span time.Duration, prefix string, names []string) *load {
	l := s.startLoad(prefix, names, 20*time.Millisecond)
	time.Sleep(span)
	return l
}
