package fault_test

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const moment = 30 * time.Millisecond

// ends is a connection from "a" to "b".
type ends struct {
	*fault.Cuts
	a, b net.Conn
	dial func(context.Context) (net.Conn, error)
}

func listen(t *testing.T, n env.Network, address string) net.Listener {
	l, err := n.Listen(address)
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func connect(t *testing.T, cuts *fault.Cuts, from env.Network, l net.Listener) ends {
	e := ends{Cuts: cuts, dial: func(ctx context.Context) (net.Conn, error) { return from.Dial(ctx, l.Addr().String()) }}
	var err error
	e.a, err = e.dial(t.Context())
	require.NoError(t, err)
	e.b, err = l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { e.a.Close(); e.b.Close() })
	return e
}

func realEnds(t *testing.T, atA, atB *fault.Cuts) ends {
	a := fault.NewNetwork(env.Real().Net, "a", atA)
	l := listen(t, fault.NewNetwork(env.Real().Net, "b", atB), "127.0.0.1:0")
	a.NameAddress(l.Addr().String(), "b")
	return connect(t, atA, a, l)
}

func onBothNetworks(t *testing.T, test func(*testing.T, ends)) {
	t.Run("memory", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			n := fault.NewMemNetwork(1, 0, time.Millisecond)
			test(t, connect(t, &n.Cuts, n.Boot("a"), listen(t, n.Boot("b"), ":0")))
		})
	})
	t.Run("real", func(t *testing.T) {
		cuts := new(fault.Cuts)
		test(t, realEnds(t, cuts, cuts))
	})
}

func say(t *testing.T, conn net.Conn, text string) {
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func hear(t *testing.T, conn net.Conn, text string) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	got := make([]byte, len(text))
	_, err := io.ReadFull(conn, got)
	require.NoError(t, err)
	require.Equal(t, text, string(got))
}

func readWithin(t *testing.T, conn net.Conn, limit time.Duration) error {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(limit)))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func hearNothing(t *testing.T, conn net.Conn) {
	require.ErrorIs(t, readWithin(t, conn, moment), os.ErrDeadlineExceeded)
}

func stallsUntilHealed(t *testing.T, e ends) {
	e.Cut("a", "b")
	say(t, e.a, "one")
	say(t, e.b, "back")
	hear(t, e.a, "back")
	say(t, e.a, "two")
	require.NoError(t, e.a.Close())
	hearNothing(t, e.b)
	e.Heal("a", "b")
	hear(t, e.b, "onetwo")
	require.ErrorIs(t, readWithin(t, e.b, time.Minute), io.EOF)
}

func TestCutStallsOneDirection(t *testing.T) { onBothNetworks(t, stallsUntilHealed) }

func TestEitherRealEndEnforcesACut(t *testing.T) {
	stallsUntilHealed(t, realEnds(t, new(fault.Cuts), new(fault.Cuts)))
	atB := new(fault.Cuts)
	e := realEnds(t, new(fault.Cuts), atB)
	e.Cuts = atB
	stallsUntilHealed(t, e)
}

func TestCutHidesACloseAndHangsADial(t *testing.T) {
	onBothNetworks(t, func(t *testing.T, e ends) {
		e.CutBoth("b", fault.Anyone)
		require.NoError(t, e.b.Close())
		say(t, e.a, "lost")
		hearNothing(t, e.a)
		ctx, cancel := context.WithTimeout(t.Context(), moment)
		defer cancel()
		_, err := e.dial(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		e.HealAll()
		err = readWithin(t, e.a, time.Minute)
		require.Error(t, err)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestCloseEndsAReadAcrossACut(t *testing.T) {
	onBothNetworks(t, func(t *testing.T, e ends) {
		e.CutBoth("a", "b")
		defer e.HealAll()
		time.AfterFunc(moment, func() { e.a.Close() })
		require.ErrorIs(t, readWithin(t, e.a, time.Minute), net.ErrClosed)
	})
}

func TestDelayKeepsOrder(t *testing.T) {
	onBothNetworks(t, func(t *testing.T, e ends) {
		start := time.Now()
		e.SetDelay("a", "b", moment)
		say(t, e.a, "slow")
		e.SetDelay("a", "b", 0)
		say(t, e.a, "fast")
		hear(t, e.b, "slowfast")
		require.GreaterOrEqual(t, time.Since(start), moment)
	})
}

func TestWriterBlocksOnceBuffersAreFull(t *testing.T) {
	onBothNetworks(t, func(t *testing.T, e ends) {
		e.Cut("a", "b")
		defer e.HealAll()
		require.NoError(t, e.a.SetWriteDeadline(time.Now().Add(moment)))
		_, err := e.a.Write(make([]byte, 8<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestRealListenerTakesPlainDiallers(t *testing.T) {
	l := listen(t, fault.NewNetwork(env.Real().Net, "b", new(fault.Cuts)), "127.0.0.1:0")
	plain, err := env.Real().Net.Dial(t.Context(), l.Addr().String())
	require.NoError(t, err)
	defer plain.Close()
	say(t, plain, "GET /")
	conn, err := l.Accept()
	require.NoError(t, err)
	defer conn.Close()
	hear(t, conn, "GET /")

	require.NoError(t, l.Close())
	_, err = l.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = fault.NewNetwork(env.Real().Net, "a", new(fault.Cuts)).Dial(t.Context(), l.Addr().String())
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}
