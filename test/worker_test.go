package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/crane"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/server"
	"github.com/tessel-freight/tessel/worker"
)

const workCommand = "work"

// serversHostPads names an environment variable. If it is set, servers run pads, though not their action.
const serversHostPads = "SERVERS_HOST_PADS"

// A pad is a subject that writes down all that happens to it.
type pad struct{ Notes []string }

type letter struct{ To, Note string }

var (
	pads  = tessel.Define[pad]("pad")
	noted = tessel.Event(pads, "noted", func(p *pad, note string) { p.Notes = append(p.Notes, note) })
	note  = tessel.Command(pads, "note", func(d *tessel.Decision, _ pad, note string) error {
		noted.Record(d, note)
		return nil
	})
	post = tessel.Command(pads, "post", func(d *tessel.Decision, _ pad, l letter) error {
		note.Tell(d, l.To, l.Note)
		return nil
	})
	remind = tessel.Command(pads, "remind", func(d *tessel.Decision, _ pad, after time.Duration) error {
		note.Schedule(d, "reminder", d.Now().Add(after), "after "+after.String())
		return nil
	})
	handOff = tessel.Action(pads, "hand-off", func(d *tessel.Decision, _ pad, o tessel.Outcome[string]) {
		noted.Record(d, fmt.Sprintf("%s fulfilled=%t", o.Payload, o.Fulfilled))
	})
	assign = tessel.Command(pads, "assign", func(d *tessel.Decision, _ pad, box string) error {
		handOff.Owe(d, box)
		return nil
	})
)

// work is a worker's main function. Its arguments are: --config PATH CRANE-URL.
func work(args []string) {
	ask := func(path, proof string) func(context.Context, tessel.Call[string]) ([]byte, error) {
		return func(ctx context.Context, call tessel.Call[string]) ([]byte, error) {
			return nil, askCrane(ctx, args[2]+path, call.IdempotencyKey, proof)
		}
	}
	settings, loadErr := worker.LoadConfig(args[1])
	kind, bindErr := pads.Bind(handOff.With(tessel.Performer[string]{Address: "the crane", Do: ask("/move", "moved"), Check: ask("/check", "done")}))
	if err := errors.Join(loadErr, bindErr); err != nil {
		log.Fatal(err)
	}
	log.Fatal(worker.Run(context.Background(), settings, kind, vehicles, boundBlocks(), boundWashes()))
}

// servePads is a server's main function. Its arguments are: --config PATH.
func servePads(args []string) {
	settings, loadErr := server.LoadConfig(args[1])
	kind, bindErr := pads.Bind(handOff.With(tessel.Performer[string]{
		Do: func(context.Context, tessel.Call[string]) ([]byte, error) { return nil, errors.ErrUnsupported },
	}))
	if err := errors.Join(loadErr, bindErr); err != nil {
		log.Fatal(err)
	}
	log.Fatal(server.Run(context.Background(), settings, kind, vehicles, boundBlocks(), boundTrucks()))
}

func askCrane(ctx context.Context, url, key, proof string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Idempotency-Key", key)
	// Go resends only on a connection that it has used before.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), proof) {
		return errors.Join(fmt.Errorf("the crane said %q", body), err)
	}
	return nil
}

func (s *site) startWorker(name string) *devcluster.Process {
	w, err := s.NewWorker(name, workCommand)
	require.NoError(s.t, err)
	w.Args = append(w.Args, s.crane.URL)
	require.NoError(s.t, w.Start())
	s.t.Cleanup(func() {
		w.Kill()
		showLogOnFailure(s.t, w)
	})
	return w
}

// order sends a command, again and again while the kind has no host.
func order[C any](s *site, command *tessel.CommandType[C, tessel.None], subject string, value C) (receipt *tessel.Receipt) {
	s.t.Helper()
	id := tessel.RequestID(fmt.Sprint(command.Name(), value))
	await(s.t, subject+" takes "+command.Name(), func() bool {
		var err error
		_, receipt, err = command.Send(s.context(), s.client, subject, value, id)
		refused, _ := errors.AsType[*tessel.Refusal](err)
		require.True(s.t, err == nil || refused.Retryable(), "%v", err)
		return err == nil
	})
	return receipt
}

// awaitNotes waits until a pad has as many notes as wanted and nothing more is due, and compares them.
func (s *site) awaitNotes(subject string, want ...string) {
	s.t.Helper()
	load := func() []string {
		state, _, err := pads.Load(s.context(), s.client, subject)
		require.NoError(s.t, err)
		return state.Notes
	}
	await(s.t, subject+" has its notes", func() bool { return len(load()) >= len(want) })
	await(s.t, subject+" has nothing due", func() bool {
		d := s.describe(subject)
		return d.InboxCount == 0 && len(d.Timers) == 0
	})
	require.Equal(s.t, want, load())
	s.journal(subject)
}

func TestWorkerKilledDuringAnAction(t *testing.T) {
	s := startSite(t)
	first := s.startWorker("w1")
	subject := pads.Subject(devcluster.Site, "tractor")
	order(s, note, subject, "before")
	s.crane.Hold()
	id := order(s, assign, subject, "K-4471").Commitments[0]
	await(t, "the crane is called", func() bool { return len(s.crane.Records()) == 1 })
	before := s.describe(subject)
	require.Equal(t, "w1", before.Holder.GetName())
	require.Equal(t, tesselv1.HostClass_WORKER, before.Holder.Class)

	first.Kill()
	s.awaitCommitment(subject, id, inDoubt) // The servers say so with no host awake.
	s.startWorker("w2")
	order(s, note, subject, "after")
	s.crane.Release()

	kept := s.awaitCommitment(subject, id, settled)
	require.Equal(t, tesselv1.Basis_LOOKUP, kept.Settlement.Basis)
	require.Equal(t, map[string]crane.Record{kept.IdempotencyKey: {Calls: 1, Moved: true}}, s.crane.Records())
	s.awaitNotes(subject, "before", "after", "K-4471 fulfilled=true")
	after := s.describe(subject)
	require.Equal(t, "w2", after.Holder.GetName())
	require.Greater(t, after.Epoch, before.Epoch)
}

func TestTimerFiresOnceAfterEverythingDied(t *testing.T) {
	s := startSite(t)
	w := s.startWorker("w1")
	subject := pads.Subject(devcluster.Site, "sleeper")
	order(s, remind, subject, time.Hour)
	order(s, remind, subject, time.Second) // It replaces the first.
	w.Kill()
	for _, server := range s.Servers {
		server.Kill()
	}
	time.Sleep(outage)
	for _, server := range s.Servers {
		require.NoError(t, server.Start())
	}
	require.NoError(t, w.Start())
	s.awaitNotes(subject, "after 1s")
}

func TestMessagesArriveOnceAndInOrderThroughKills(t *testing.T) {
	s := startSite(t)
	w1 := s.startWorker("w1")
	s.startWorker("w2")
	const pairs, letters = 4, 30
	name := func(role string, pair int) string { return pads.Subject(devcluster.Site, role+strconv.Itoa(pair)) }
	var want []string
	for n := range letters {
		want = append(want, strconv.Itoa(n))
		for pair := range pairs {
			order(s, post, name("sender", pair), letter{To: name("receiver", pair), Note: want[n]})
		}
		switch n {
		case letters / 3:
			w1.Kill()
		case 2 * letters / 3:
			s.Servers[0].Kill()
		}
	}
	for pair := range pairs {
		s.awaitNotes(name("receiver", pair), want...)
	}
}
