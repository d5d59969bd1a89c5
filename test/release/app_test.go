package release

import (
	"context"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/test/release/depot"
)

// patience bounds every wait. It is far above what any should take.
const patience = time.Minute

// Version 2 changes the event, and adds a field to its messages.
type (
	noteV2   struct{ Lines []string }
	letterV2 struct {
		Text     string
		Priority int
	}
)

var lenientHear = depot.Hear(func(text string) depot.Letter { return depot.Letter{Text: text} }, func(l depot.Letter) string { return l.Text }, tessel.IgnoreUnknownFields())

// builds are the application's releases. The one that is unprepared does not read ahead.
var builds = map[string]depot.Build{
	"buggy":      {Buggy: true},
	"unprepared": {Hear: lenientHear},
	"1": {
		Noted: depot.Noted(func(text string) depot.Note { return depot.Note{Text: text} }, tessel.ReadAhead(2, func(n noteV2) depot.Note { return depot.Note{Text: n.Lines[0]} })),
		Hear:  lenientHear,
	},
	"2": {
		Noted: depot.Noted(func(text string) noteV2 { return noteV2{[]string{text}} }, tessel.Version(2), tessel.Upgrade(1, func(n depot.Note) noteV2 { return noteV2{[]string{n.Text}} })),
		Hear:  depot.Hear(func(text string) letterV2 { return letterV2{text, 1} }, func(l letterV2) string { return l.Text }),
	},
}

// crane is the outside system. It is busy for jobs with "wait" in their name until it is told to go,
// and never says what became of those with "lost".
type crane struct {
	mu     sync.Mutex
	Starts map[string]int
	Keys   map[string]string
	going  bool
	// deaf makes it take no call at all.
	deaf bool
	// checked lists the jobs that it was asked about, which were in doubt.
	checked []string
}

func newCrane() *crane { return &crane{Starts: map[string]int{}, Keys: map[string]string{}} }

func (c *crane) ask(_ context.Context, verb, key, job string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if verb == "check" {
		c.checked = append(c.checked, job)
	}
	switch {
	case c.deaf:
		return "busy"
	case c.Keys[key] == "closed":
	case verb == "check" && c.Keys[key] == "":
		c.Keys[key] = "closed"
	case verb == "check":
	case strings.Contains(job, "wait") && !c.going:
		return "busy"
	default:
		c.Keys[key] = "done"
		c.Starts[job]++
	}
	if strings.Contains(job, "lost") {
		return "who knows"
	}
	return c.Keys[key]
}

func (c *crane) proceed() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.going = true
}

func (c *crane) snapshot() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.Starts)
}

func (c *crane) started(job string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Starts[job]
}

// yard is a site as its callers see it.
type yard struct {
	t      *testing.T
	client *client.Client
	crane  *crane
}

// id takes a name in the yard, or SITE:NAME.
func id(name string) string {
	if site, name, abroad := strings.Cut(name, ":"); abroad {
		return site + "/" + depot.Name + "/" + name
	}
	return "yard/" + depot.Name + "/" + name
}

func request(name string, order depot.Order) *tesselv1.SendRequest {
	data, _ := json.Marshal(order) // It has only plain fields.
	return &tesselv1.SendRequest{Subject: id(name), Command: "order", Data: data, RequestId: order.Note}
}

func (y *yard) sendVia(via *client.Client, req *tesselv1.SendRequest) *tesselv1.Receipt {
	y.t.Helper()
	ctx, cancel := context.WithTimeout(y.t.Context(), patience)
	defer cancel()
	receipt, err := via.Send(ctx, req)
	require.NoError(y.t, err)
	return receipt
}

func (y *yard) order(name string, order depot.Order) *tesselv1.Receipt {
	y.t.Helper()
	return y.sendVia(y.client, request(name, order))
}

func (y *yard) await(what string, happened func() bool) {
	y.t.Helper()
	for giveUp := time.Now().Add(patience); !happened(); time.Sleep(50 * time.Millisecond) {
		require.True(y.t, time.Now().Before(giveUp), "waited in vain until %s; the problems: %q", what, y.problems())
	}
}

func (y *yard) status() *tesselv1.SiteStatus {
	status, _ := paging.Call(y.t.Context(), 2*time.Second, y.client.Admin().GetSite, new(tesselv1.GetSiteRequest))
	return status
}

// problems includes the warnings.
func (y *yard) problems() string {
	if status := y.status(); status != nil {
		// Earlier releases refuse the setting that would end this one.
		warnings := slices.DeleteFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, "keeps no backup") })
		return strings.Join(append(status.Problems, warnings...), "\n")
	}
	return "no answer"
}

func (y *yard) awaitProblem(text string) {
	y.t.Helper()
	y.await("status says "+text, func() bool { return strings.Contains(y.problems(), text) })
}

func (y *yard) describe(name string) *tesselv1.Description {
	description, _ := paging.Call(y.t.Context(), patience, y.client.API().Describe, &tesselv1.DescribeRequest{Subject: id(name)})
	return description
}

func (y *yard) awaitOnBoard(tractor string) {
	y.t.Helper()
	y.await(tractor+" holds its subject and has synced", func() bool {
		d := y.describe(tractor)
		return d.GetHolder().GetName() == tractor && d.Tractor.GetHolds() && d.Tractor.Server != "" && d.Tractor.BacklogBytes == 0
	})
}

func (y *yard) awaitAshore(tractor string) {
	y.t.Helper()
	y.await("a server holds the subject of "+tractor, func() bool { return y.describe(tractor).GetHolder().GetClass() == tesselv1.HostClass_SERVER })
}

func (y *yard) move(name, to string) error {
	_, err := paging.Call(y.t.Context(), patience, y.client.Admin().MoveSubject, &tesselv1.MoveSubjectRequest{Subject: id(name), To: to, ToAnyServer: to == ""})
	return err
}

func (y *yard) journal(name string) []*tesselv1.JournalEntry {
	y.t.Helper()
	entries, err := paging.Reader{API: y.client.API(), Timeout: patience}.VerifiedJournal(y.t.Context(), id(name))
	require.NoError(y.t, err)
	return entries
}

// notes counts each text in some subjects' journals.
func (y *yard) notes(names ...string) map[string]int {
	notes := map[string]int{}
	for _, name := range names {
		for _, linked := range y.journal(name) {
			for _, event := range linked.Entry.Events {
				var either struct {
					depot.Note
					noteV2
				}
				require.NoError(y.t, json.Unmarshal(event.Data, &either))
				notes[either.Text+strings.Join(either.Lines, "")]++
			}
		}
	}
	return notes
}

// awaitNotes waits until some journals have each text, and checks that they have it once.
func (y *yard) awaitNotes(names []string, want ...string) {
	y.t.Helper()
	var notes map[string]int
	missing := func() (texts []string) {
		notes = y.notes(names...)
		for _, text := range want {
			if notes[text] == 0 {
				texts = append(texts, text)
			}
		}
		return texts
	}
	for giveUp := time.Now().Add(patience); len(missing()) > 0; time.Sleep(200 * time.Millisecond) {
		require.True(y.t, time.Now().Before(giveUp), "never noted: %.20q; the problems: %q", missing(), y.problems())
	}
	for _, text := range want {
		require.Equal(y.t, 1, notes[text], text)
	}
}

// consequences lists the notes that an order must lead to.
func consequences(order depot.Order) []string {
	notes := []string{order.Note}
	for prefix, asked := range map[string]bool{"told ": order.To != "", "rang ": order.After > 0, "lifted ": order.Lift} {
		if asked {
			notes = append(notes, prefix+order.Note)
		}
	}
	return notes
}

var serverProblem = regexp.MustCompile(`s\d (is silent|did not answer|is catching up)`)

// serversAreWhole leaves aside the problems of subjects and tractors.
func (y *yard) serversAreWhole() bool {
	status := y.status()
	for _, shard := range append(status.GetShards(), status.GetControl()) {
		if shard.GetCopies() < 3 || len(shard.WaitingFor) > 0 {
			return false
		}
	}
	return !serverProblem.MatchString(strings.Join(status.Problems, "\n"))
}

func (y *yard) requireCarriedOut(names []string, orders ...depot.Order) {
	y.t.Helper()
	var want []string
	for _, order := range orders {
		want = append(want, consequences(order)...)
	}
	y.awaitNotes(names, want...)
	for _, order := range orders {
		if order.Lift {
			require.Equal(y.t, 1, y.crane.started(order.Note), order.Note)
		}
	}
}

func (y *yard) awaitDoubt(name, commitment string) {
	y.t.Helper()
	y.await(commitment+" is in doubt", func() bool {
		c, _ := y.client.API().GetCommitment(y.t.Context(), &tesselv1.GetCommitmentRequest{Subject: id(name), Id: commitment})
		return c.GetState() == tesselv1.CommitmentState_IN_DOUBT
	})
}
