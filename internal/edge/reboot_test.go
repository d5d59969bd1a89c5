package edge_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
)

// A real reboot changes Env.Machine.
func TestARebootedTractorActsAtOnce(t *testing.T) {
	for _, bootID := range []string{"t1", "a new boot id"} {
		t.Run(bootID, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.released("waits for the crane")
				tr.kill()
				cfg := tr.config()
				cfg.Env.Machine = bootID
				var err error
				tr.Tractor, err = edge.Start(cfg)
				require.NoError(t, err)
				booted := time.Now()
				tr.awaitHolding().promise(saved, "next")
				for y.crane.started("next") == 0 && time.Since(booted) < time.Hour {
					time.Sleep(time.Second)
				}
				require.Less(t, time.Since(booted), time.Minute, "from the reboot to its first action, online, on its own sound disk")
			})
		})
	}
}

type notes struct{ Last string }

func notesKind(version uint32, keep func(string) string) (*tessel.Kind[notes], *tessel.CommandType[string, tessel.None]) {
	k := tessel.Define[notes]("notes", tessel.Version(version))
	noted := tessel.Event(k, "noted", func(s *notes, text string) { s.Last = keep(text) })
	return k, tessel.Command(k, "note", func(d *tessel.Decision, _ notes, text string) error { noted.Record(d, text); return nil })
}

// tractors.md: once it has reached its site, a tractor "starts and works with no network".
func TestATractorWorksOfflineAfterAReboot(t *testing.T) {
	whole, clipped := func(s string) string { return s }, func(s string) string { return s[:min(len(s), 2)] }
	for name, c := range map[string]struct {
		next uint32
		keep func(string) string
	}{"control": {1, whole}, "its kind has a new version": {2, whole}, "its state has a string that was cut within a character": {1, clipped}} {
		t.Run(name, func(t *testing.T) {
			k, note := notesKind(1, c.keep)
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				tr.subject = "yard/notes/t1"
				tr.startWith(k.Hosted())
				tr.awaitHolding()
				for range 300 {
					_, _, err := note.Send(y.ctx, tr.Tractor, tr.subject, "Köln")
					require.NoError(t, err)
				}
				tr.awaitHolding().goOffline()
				tr.kill()
				next, _ := notesKind(c.next, c.keep)
				tr.startWith(next.Hosted())
				ctx, cancel := context.WithTimeout(y.ctx, 5*time.Minute)
				defer cancel()
				_, receipt, err := note.Send(ctx, tr.Tractor, tr.subject, "Bonn")
				require.NoError(t, err, "after five minutes")
				require.Equal(t, provisional, receipt.Status)
			}, func(y *yard) {
				y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{k.Hosted()}, 1 }
			})
		})
	}
}

func TestATractorThatNeedsTheSitesJournalSaysThatItIsOffline(t *testing.T) {
	keep := func(s string) string { return s[:2] }
	k, note := notesKind(1, keep)
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.subject = "yard/notes/t1"
		tr.startWith(k.Hosted()).awaitHolding()
		for range 40 {
			_, _, err := note.Send(y.ctx, tr.Tractor, tr.subject, strings.Repeat("x", 100_000))
			require.NoError(t, err)
		}
		tr.awaitHolding().goOffline()
		tr.kill()
		next, _ := notesKind(2, keep)
		tr.startWith(next.Hosted())
		asked := time.Now()
		_, _, err := note.Send(y.ctx, tr.Tractor, tr.subject, "offline")
		require.True(t, refusal.Is(err, refusal.Offline), err)
		require.Less(t, time.Since(asked), 3*time.Second)

		tr.heal()
		y.await("it works again", func() bool {
			_, receipt, _ := note.Send(y.ctx, tr.Tractor, tr.subject, "online")
			return receipt.GetStatus() == saved
		})
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = []kind.Hosted{k.Hosted()}, 1 }
	})
}

func (tr *tractor) startWith(kinds ...kind.Hosted) *tractor {
	cfg := tr.config()
	cfg.Kinds = kinds
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(tr.T, err)
	return tr
}

func TestATractorThatIsStoppedPutsNothingInDoubt(t *testing.T) {
	for _, link := range []string{"online", "offline"} {
		t.Run(link, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				kept := tr.released("kept")
				call, finish := tr.underWay("call")
				if link == "offline" {
					tr.goOffline()
				}
				time.AfterFunc(5*time.Second, finish)
				began := time.Now()
				require.NoError(t, tr.Stop())
				require.Less(t, time.Since(began), 10*time.Second)
				tr.Net.PowerOff(tr.machine)

				y.crane.set(func() { y.crane.early["kept"] = false })
				tr.start().heal()
				tr.awaitState(kept, fulfilled)
				tr.awaitState(call, fulfilled)
				tr.requireNoDoubt()
			})
		})
	}
}
