package edge_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// slowByte makes about 57 KiB a second, which a tractor does not take for silence.
const slowByte = 17 * time.Microsecond

// slowNet takes a time to send each byte.
type slowNet struct {
	env.Network
	perByte time.Duration
}

type slowConn struct {
	net.Conn
	perByte time.Duration
}

func (n slowNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return slowConn{conn, n.perByte}, err
}

func (c slowConn) Write(data []byte) (written int, _ error) {
	for chunk := range slices.Chunk(data, 8<<10) {
		time.Sleep(time.Duration(len(chunk)) * c.perByte)
		n, err := c.Conn.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Its heartbeats wait behind the step, for longer than a server waits for one.
func TestALargeStepIsUploadedOverASlowLink(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg := tr.config()
		cfg.Env.Net = slowNet{cfg.Env.Net, slowByte}
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding().mustSend(&tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(1<<20 - 64)})
		require.Equal(t, []string{"large"}, tr.awaitHolding().events())
	})
}

func TestADockedTractorForwardsALargeRequestOverASlowLink(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg := tr.config()
		cfg.Env.Net = slowNet{cfg.Env.Net, time.Second / 60_000}
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding().dock()
		tr.awaitAshore()
		receipt, err := tr.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, RequestId: "large", Command: "append.proto", Data: largeAppend(900_000)})
		require.NoError(t, err)
		require.Equal(t, saved, receipt.Status)
	})
}

// trickleNet carries 5 KB a second each way over all its connections, a packet at a time.
type trickleNet struct {
	env.Network
	up, down chan struct{}
}

type trickleConn struct {
	net.Conn
	trickleNet
}

const packetBytes = 1460

func (n trickleNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return trickleConn{conn, n}, err
}

func cross(way chan struct{}, bytes int) {
	way <- struct{}{}
	time.Sleep(time.Duration(bytes) * time.Second / 5000)
	<-way
}

func (c trickleConn) Write(data []byte) (written int, _ error) {
	for packet := range slices.Chunk(data, packetBytes) {
		cross(c.up, len(packet))
		n, err := c.Conn.Write(packet)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c trickleConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into[:min(len(into), packetBytes)])
	cross(c.down, n)
	return n, err
}

func TestLargeStepsCrossALinkThatOnlyTrickles(t *testing.T) {
	for name, prepare := range map[string]func(*yard){"plain": func(*yard) {}, "TLS": withTLS} {
		t.Run(name, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				cfg := tr.config()
				cfg.Env.Net = trickleNet{cfg.Env.Net, make(chan struct{}, 1), make(chan struct{}, 1)}
				var err error
				tr.Tractor, err = edge.Start(cfg)
				require.NoError(t, err)
				for _, size := range []int{5 << 10, 40 << 10, 200 << 10} {
					tr.awaitHolding().mustSend(&tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(size)})
				}
				tr.awaitHolding().dock()
				tr.awaitAshore()
				undocked := time.Now()
				tr.undock()
				require.Len(t, tr.awaitHolding().events(), 3)
				require.Greater(t, time.Since(undocked), 30*time.Second, "the base should have been large")
			}, prepare)
		})
	}
}

// startOver starts a tractor on a slow network.
func (tr *tractor) startOver(slow func(env.Network) env.Network) *tractor {
	cfg := tr.config()
	cfg.Env.Net = slow(cfg.Env.Net)
	var err error
	tr.Tractor, err = edge.Start(cfg)
	require.NoError(tr.T, err)
	return tr
}

func TestTheTimeThatAnInboxTakesToArriveCountsTowardsExpiry(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startOver(func(n env.Network) env.Network { return trickleNet{n, make(chan struct{}, 1), make(chan struct{}, 1)} })
		tr.awaitHolding().goOffline()
		time.Sleep(5 * time.Second)
		large, brief, patient := tr.request("large"), tr.request("brief"), tr.request("patient")
		large.Data, large.QueueSeconds, brief.QueueSeconds, patient.QueueSeconds = largeAppend(200<<10), 3600, 15, 60
		for _, req := range []*tesselv1.SendRequest{large, brief, patient} {
			_, err := y.direct().Send(y.ctx, req)
			require.NoError(t, err)
		}
		tr.heal()
		y.await("the inbox is empty", func() bool { return tr.describe().InboxCount == 0 })
		require.Equal(t, []string{"large", "patient"}, tr.events())
	})
}

func TestEntriesThatLeaveTheSpoolAsTheyAreSavedAreNotCalledWithdrawn(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startOver(func(n env.Network) env.Network { return slowNet{n, slowByte / 10} })
		tr.awaitHolding().goOffline()
		for range 80 {
			tr.mustSend(&tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(50 << 10)})
		}
		api, head := tr.onBoard().API(), tr.Status().Position
		page, err := api.ReadJournal(y.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, Provisional: true, FromHead: true, ProvisionalAfter: head - 1})
		require.NoError(t, err)
		read := &tesselv1.ReadJournalRequest{Subject: tr.subject, Limit: 1, Provisional: true, ProvisionalAfter: head, ProvisionalHash: page.Provisional[0].Hash}
		tr.heal()
		y.await("the tractor is online", func() bool { return tr.Status().Online })
		for tr.Status().BacklogBytes > 0 {
			page, err := api.ReadJournal(y.ctx, read)
			require.NoError(t, err)
			require.False(t, page.Withdrawn)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// slowDownNet takes a time to receive each byte.
type slowDownNet slowNet

type slowDownConn slowConn

func (n slowDownNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return slowDownConn{conn, n.perByte}, err
}

func (c slowDownConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into[:min(len(into), packetBytes)])
	time.Sleep(time.Duration(n) * c.perByte)
	return n, err
}

func TestALargePageIsReadOnBoardOverASlowLink(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startOver(func(n env.Network) env.Network { return slowDownNet{n, time.Second / 60_000} })
		tr.awaitHolding().dock()
		tr.awaitAshore()
		large, err := y.client.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(900_000)})
		require.NoError(t, err)
		// The Go client gives up its first attempts, since nothing is arriving on its own connection.
		for _, api := range []tesselv1.SubjectsClient{tr.ownAPI(), tr.onBoard().API()} {
			for _, provisional := range []bool{false, true} {
				page, err := api.ReadJournal(y.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject, Provisional: provisional})
				require.NoError(t, err)
				require.Len(t, page.Entries, int(large.Position))
			}
		}
	})
}

func TestAPageThatAnEarlierReadLeftBehindHasThePresentHead(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startOver(func(n env.Network) env.Network { return slowDownNet{n, time.Second / 60_000} })
		tr.awaitHolding().dock()
		tr.awaitAshore()
		_, err := y.client.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(400_000)})
		require.NoError(t, err)
		api, read := tr.ownAPI(), &tesselv1.ReadJournalRequest{Subject: tr.subject}
		soon, cancel := context.WithTimeout(y.ctx, time.Second)
		defer cancel()
		_, err = api.ReadJournal(soon, read)
		require.Error(t, err)
		later := tr.call("later")
		page, err := api.ReadJournal(y.ctx, read)
		require.NoError(t, err)
		require.Equal(t, later.Position, page.Head)
	})
}

func TestALargeReplyReachesADockedTractorOverASlowLink(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startOver(func(n env.Network) env.Network { return slowDownNet{n, time.Second / 60_000} })
		tr.awaitHolding().dock()
		tr.awaitAshore()
		require.Len(t, tr.record(saved, "small").Data, 900_000)
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) {
			cfg.Kinds, cfg.Shards = y.kinds(), 1
			cfg.Kinds[0].Kind = verbose{cfg.Kinds[0].Kind}
		}
	})
}

// verbose is a kind whose replies are very long.
type verbose struct{ kind.Kind }

type verboseState struct{ kind.State }

func (k verbose) New() kind.State { return verboseState{k.Kind.New()} }

func (s verboseState) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	refused := s.State.Decide(in, out)
	out.Reply = make([]byte, 900_000)
	return refused
}

func TestLargeRequestsThatADockedTractorForwardsTakeTurns(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.park("t1").startOver(func(n env.Network) env.Network { return slowNet{n, time.Second / 60_000} })
		tr.awaitHolding().dock()
		tr.awaitAshore()
		errs := make(chan error, 3)
		for _, id := range []string{"a", "b", "c"} {
			go func() {
				var err error
				for range 3 {
					var receipt *tesselv1.Receipt
					if receipt, err = tr.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, RequestId: id, Command: "append.proto", Data: largeAppend(900_000)}); !refusal.Is(err, refusal.Overloaded) {
						break
					}
					time.Sleep(receipt.Refusal.RetryAfter())
				}
				errs <- err
			}()
		}
		require.NoError(t, errors.Join(<-errs, <-errs, <-errs))
	})
}

func TestALargeForwardDoesNotWaitForOthersHandlers(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		large := func(id string) *tesselv1.SendRequest {
			req := tr.request(id)
			req.Subject, req.Data = "yard/log/"+id, append(req.Data, largeAppend(70_000)...)
			return req
		}
		tr.Track(large("slow"), func(*tesselv1.Receipt) {})
		time.Sleep(time.Second)
		began := time.Now()
		tr.mustSend(large("quick"))
		took := time.Since(began)
		time.Sleep(20 * time.Second)
		require.Less(t, took, time.Second)
	}, func(y *yard) {
		y.Adjust = func(cfg *node.Config) {
			cfg.Kinds, cfg.Shards = y.kinds(), 1
			cfg.Kinds[0].Kind = sleepy{cfg.Kinds[0].Kind}
		}
	})
}

func TestARequestThatWaitsLongForTheSitesWordOnItsIDDoesNotRun(t *testing.T) {
	inYard(t, 1, func(_ *testing.T, y *yard) {
		tr := y.park("t1").startOver(func(n env.Network) env.Network { return slowDownNet{n, time.Second / 60_000} })
		tr.awaitHolding().mustSend(&tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(900_000)})
		tr.awaitHolding().DoubtID("doubted")
		go func() { _, _ = tr.ownAPI().ReadJournal(y.ctx, &tesselv1.ReadJournalRequest{Subject: tr.subject}) }()
		time.Sleep(time.Second)
		tr.requireRefused(tr.request("doubted"), refusal.Unavailable)
		tr.record(saved, "doubted")
	})
}
