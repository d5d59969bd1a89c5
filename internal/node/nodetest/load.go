package nodetest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Append is a request that appends one event of a type to a subject of the built-in kind.
func Append(subject, eventType string) *tesselv1.SendRequest {
	data := pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: eventType}}})
	return &tesselv1.SendRequest{Subject: subject, Command: "append.proto", Data: data}
}

// Events returns the type of each event in a journal, by its entry's position.
func Events(t *testing.T, c *client.Client, subject string) map[uint64]string {
	events, read := map[uint64]string{}, &tesselv1.ReadJournalRequest{Subject: subject}
	for {
		page, err := c.API().ReadJournal(context.Background(), read)
		require.NoError(t, err)
		for _, link := range page.Entries {
			for _, event := range link.Entry.Events {
				events[link.Entry.Position] += event.Type
			}
			read.After, read.AfterHash = link.Entry.Position, link.Hash
		}
		if read.After >= page.Head {
			return events
		}
	}
}

// Load appends to some subjects, each in turn, and remembers every receipt.
type Load struct {
	Subjects []string

	t      *testing.T
	client *client.Client
	tasks  *syncx.Group

	mu    sync.Mutex
	saved map[string]map[uint64]string
	// lastSaved is when each subject's latest saved request was first sent.
	lastSaved map[string]time.Time
	failures  []failure
	longest   time.Duration
}

type failure struct {
	subject, event string
	began          time.Time
	err            error
}

// StartLoad sends each of count subjects a request every so often, and retries it for minutes.
func (s *Site) StartLoad(count int, every time.Duration) *Load {
	l := &Load{t: s.T, client: s.Client(), tasks: syncx.NewGroup(), saved: map[string]map[uint64]string{}, lastSaved: map[string]time.Time{}}
	s.T.Cleanup(l.tasks.Stop)
	for i := range count {
		subject := fmt.Sprintf("%s/log/%d", s.Name, i)
		l.Subjects, l.saved[subject] = append(l.Subjects, subject), map[uint64]string{}
	}
	for _, subject := range l.Subjects {
		l.tasks.Go(func(ctx context.Context) {
			for n := 0; n == 0 || syncx.Sleep(ctx, every); n++ {
				l.send(subject, fmt.Sprint("e", n))
			}
		})
	}
	return l
}

func (l *Load) send(subject, event string) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	began := time.Now()
	receipt, err := l.client.Send(ctx, Append(subject, event))
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.failures = append(l.failures, failure{subject, event, began, err})
		return
	}
	l.saved[subject][receipt.Position] += event
	l.lastSaved[subject] = began
	l.longest = max(l.longest, time.Since(began))
}

func (f failure) String() string { return fmt.Sprintf("%s of %s: %v", f.event, f.subject, f.err) }

// VerifyAcrossALoss is Verify just after one abandonment that may have lost steps. Each subject's request that was
// under way then may be refused as superseded. Its journal has that request once or not at all, and all the later ones.
func (l *Load) VerifyAcrossALoss() {
	l.t.Helper()
	accepted := time.Now()
	time.Sleep(5 * time.Second) // So that there are later ones.
	l.tasks.Stop()
	superseded := map[string]bool{}
	for _, f := range l.failures {
		require.ErrorContains(l.t, f.err, "superseded: servers were abandoned", f)
		require.False(l.t, superseded[f.subject], "a second request was refused: %v", f)
		require.False(l.t, f.began.After(accepted), "a request from after the loss was refused: %v", f)
		require.True(l.t, l.lastSaved[f.subject].After(accepted), "nothing was saved after %v", f)
		superseded[f.subject] = true
		for position, event := range Events(l.t, l.client, f.subject) {
			if event == f.event {
				l.saved[f.subject][position] = event
				break
			}
		}
	}
	l.failures = nil
	l.Verify()
}

// Verify stops the load, and checks that every request was saved and that the
// journals hold exactly those. It returns the longest wait, in fake time.
func (l *Load) Verify() time.Duration {
	l.t.Helper()
	l.tasks.Stop()
	require.Empty(l.t, l.failures)
	for _, subject := range l.Subjects {
		require.Equal(l.t, l.saved[subject], Events(l.t, l.client, subject), subject)
	}
	return l.longest
}
