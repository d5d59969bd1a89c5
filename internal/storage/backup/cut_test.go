package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

const pairs = 8

func sender(i int) string   { return fmt.Sprint("yard/clerk/from", i) }
func receiver(i int) string { return fmt.Sprint("yard/clerk/to", i) }

// chatter has each sender tell its receiver of one job after another. Two receivers want each key.
func (y *yard) chatterEvery(pause time.Duration) (stop func()) {
	load := syncx.NewGroup()
	y.T.Cleanup(load.Stop)
	for i := range pairs {
		load.Go(func(ctx context.Context) {
			for n := 0; syncx.Sleep(ctx, pause); n++ {
				note, job := fmt.Sprint(n), fmt.Sprint(i/2, "-", n)
				_, _, _ = y.obey.Send(ctx, y.client, sender(i), order{Note: note, To: receiver(i), Then: &order{Note: note, Job: job, Key: job}})
			}
		})
	}
	return load.Stop
}

// slowDials holds up a backup's orders to other servers, so that their shards are pinned long after its own.
type slowDials struct {
	env.Network
	on *atomic.Bool
}

func (n slowDials) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil || !n.on.Load() {
		return conn, err
	}
	return slowConn{conn}, nil
}

type slowConn struct{ net.Conn }

func (c slowConn) Write(data []byte) (int, error) {
	time.Sleep(40 * time.Millisecond)
	return c.Conn.Write(data)
}

func TestABackupUnderLoadIsAConsistentCut(t *testing.T) {
	longtest.Only(t)
	for _, servers := range []int{3, 5} {
		t.Run(fmt.Sprint("restored to ", servers), func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				var slow atomic.Bool
				adjust := y.Adjust
				y.Adjust = func(cfg *node.Config) { adjust(cfg); cfg.Env.Net = slowDials{cfg.Env.Net, &slow} }
				y.found()
				stop := y.chatterEvery(25 * time.Millisecond)
				time.Sleep(100 * time.Millisecond)
				saved := y.journal(sender(0))
				slow.Store(true)
				file := y.Backup()
				slow.Store(false)
				time.Sleep(300 * time.Millisecond)
				stop()
				ranBefore := y.crane.started()

				for n := 4; n <= servers; n++ {
					y.Founders = append(y.Founders, node.Member{Name: y.Server(n), Address: y.Server(n) + ":1"})
				}
				y.Restore(file)
				y.CloseLoss()
				require.Equal(t, saved[len(saved)-1].Hash, y.journal(sender(0))[len(saved)-1].Hash)
				for i := range pairs {
					y.send(sender(i), order{Note: "after", To: receiver(i), Then: &order{Note: "after"}})
				}
				for i := range pairs {
					y.await("the messages have arrived", func() bool { return slices.Contains(y.notes(receiver(i)), "after") })
					require.Equal(t, y.notes(sender(i)), y.notes(receiver(i)))
					y.journal(receiver(i))
				}
				time.Sleep(5 * time.Second)
				require.Equal(t, ranBefore, y.crane.started(), "the restored site starts nothing by itself")
				y.requireNoRepeat()
				echoes := 0
				for job, claims := range y.commitments() {
					holders := slices.DeleteFunc(claims, func(c *tesselv1.Commitment) bool {
						return strings.Contains(c.Settlement.GetReason()+c.Doubt, "is held by")
					})
					require.Len(t, holders, 1, job)
					require.Contains(t, []tesselv1.CommitmentState{fulfilled, cancelled, inDoubt}, holders[0].State, job)
					if holders[0].EchoMs > 0 {
						echoes++
					}
				}
				require.Positive(t, echoes)
				y.Await("every server has its share", func(status *tesselv1.SiteStatus) bool {
					return !nodetest.Moving(status) && !slices.ContainsFunc(status.Hosts, func(h *tesselv1.HostStatus) bool { return h.Replicas == 0 || h.Replicas > 7*3/uint32(servers)+1 })
				})
			})
		})
	}
}

// onWrite calls a function before the first write.
type onWrite struct{ do func() }

func (w *onWrite) Write(data []byte) (int, error) {
	if do := w.do; do != nil {
		w.do = nil
		do()
	}
	return len(data), nil
}

func (y *yard) fill(mib int) {
	for i := range 2 * mib {
		request := nodetest.Append(fmt.Sprint("yard/log/", i), "large")
		request.Data = append(request.Data, largeEvent(byte(i))...)
		_, err := y.client.Send(y.T.Context(), request)
		require.NoError(y.T, err)
	}
}

func TestABackupKeepsToItsRateAndFailsIfASourceIsLost(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.Authority = pkitest.New(t)
		y.found().fill(8)
		began := time.Now()
		summary, err := backup.Download(t.Context(), y.client.Admin(), time.Minute, 2, io.Discard)
		require.NoError(t, err)
		require.Greater(t, summary.Bytes, uint64(8<<20))
		require.Greater(t, time.Since(began), 3500*time.Millisecond, "on fake time")

		var file bytes.Buffer
		_, err = backup.Download(t.Context(), y.client.Admin(), time.Minute, 1, io.MultiWriter(&file, &onWrite{func() { y.Kill("yard2", "yard3") }}))
		require.True(t, refusal.Is(err, refusal.Unavailable), "%v", err)
		delete(y.Disks, "yard2")
		require.ErrorIs(t, y.TryRestore("yard2", file.Bytes()), backup.ErrCutShort)
	})
}

func TestAReaderThatStopsHoldsUpNoLaterBackup(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().fill(4)
		// The Go client would be free to ask another server.
		conn, err := grpc.NewClient("passthrough:///yard1:2", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(y.Net.Boot("operator").Dial), grpc.WithStaticStreamWindowSize(64<<10))
		require.NoError(t, err)
		defer conn.Close()
		admin := tesselv1.NewAdminClient(conn)
		stalled, err := admin.Backup(t.Context(), new(tesselv1.BackupRequest))
		require.NoError(t, err)
		_, err = stalled.Recv()
		require.NoError(t, err)
		_, err = backup.Download(t.Context(), admin, time.Minute, 0, io.Discard)
		require.ErrorContains(t, err, "taking a backup already")

		time.Sleep(70 * time.Second)
		_, err = backup.Download(t.Context(), admin, time.Minute, 0, io.Discard)
		require.NoError(t, err)
	})
}

func TestABackupWaitsOutAFailoverAndLeavesNoHoldBehind(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.found().send(sender(0), order{Note: "before"})
		y.Kill("yard2")
		file := y.Backup()
		began := time.Now()
		y.send(sender(0), order{To: receiver(0), Then: &order{Job: "lift"}})
		y.awaitStart("lift")
		require.Less(t, time.Since(began), 2*time.Second, "on fake time")

		y.Kill("yard3")
		time.Sleep(2 * time.Second)
		_, err := backup.Download(t.Context(), y.Client().Admin(), time.Minute, 0, io.Discard)
		require.ErrorContains(t, err, "leader")
		y.Restore(file)
		require.Equal(t, []string{"before"}, y.notes(sender(0)))
	})
}
