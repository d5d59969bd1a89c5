package pki_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

var (
	s1  = pki.Identity{Role: pki.Server, Name: "s1", Site: "yard"}
	kim = pki.Identity{Role: pki.Operate, Name: "Kim Ærø & co?"}
)

const pastReload = 3 * time.Second

// server follows its files.
type server struct {
	*pkitest.Authority
	t     *testing.T
	disk  vfs.FS
	clock *fault.Clock
	door  *pki.Door
	files pki.Files
}

func withServer(t *testing.T, test func(*server)) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{Authority: pkitest.New(t), t: t, disk: vfs.NewMem(), clock: fault.NewClock(fault.NewFakeClock())}
		s.files = s.Install(s.disk, s.Issue(s1))
		keys, err := pki.LoadAs(env.Env{FS: s.disk, Clock: s.clock}, s.files, s1)
		require.NoError(t, err)
		s.door = keys.NewDoor()
		go keys.Follow(t.Context(), slog.New(slog.DiscardHandler))
		test(s)
	})
}

// meet returns both ends of a connection, or nil for each that failed.
func meet(t *testing.T, caller *pki.Keys, door *pki.Door) (near net.Conn, far *pki.Conn, err error) {
	network := fault.NewMemNetwork(1, time.Microsecond, time.Microsecond)
	listener, _ := network.Boot("far").Listen("far:1")
	defer listener.Close()
	var accepting sync.WaitGroup
	accepting.Go(func() {
		raw, _ := listener.Accept()
		far, _ = door.Admit(context.Background(), raw)
	})
	raw, _ := network.Boot("near").Dial(t.Context(), "far:1")
	near, err = caller.Greet(t.Context(), raw)
	accepting.Wait()
	return near, far, err
}

func (s *server) meet(credential []byte) (net.Conn, *pki.Conn) {
	near, far, err := meet(s.t, s.Keys(credential), s.door)
	require.NoError(s.t, err)
	return near, far
}

func doubt(c *pki.Conn) error {
	_, err := c.Peer()
	return err
}

func works(near, far net.Conn) bool {
	_, _ = near.Write([]byte{1})
	_, err := io.ReadFull(far, make([]byte, 1))
	return err == nil
}

func serial(c net.Conn) string {
	return c.(*pki.Conn).ConnectionState().PeerCertificates[0].SerialNumber.Text(16)
}

func TestEachEndLearnsWhoTheOtherIs(t *testing.T) {
	withServer(t, func(s *server) {
		for _, id := range []pki.Identity{kim, s1, {Role: pki.Tractor, Name: "t1", Subject: "yard/log/a b&role=server#港"}} {
			near, far := s.meet(s.Issue(id))
			caller, err := far.Peer()
			require.NoError(s.t, err)
			require.Equal(s.t, id, caller)
			called, _ := near.(*pki.Conn).Peer()
			require.Equal(s.t, s1, called)
			require.True(s.t, works(near, far))
		}
	})
}

func TestOnlyThisClustersServersAreDialled(t *testing.T) {
	withServer(t, func(s *server) {
		caller, other, revoked := s.Issue(kim), pkitest.New(s.t), s.Issue(s1)
		doors := map[string]*pki.Door{
			"not good in this cluster": other.Keys(other.Issue(s1)).NewDoor(),
			"the worker w1":            s.Keys(s.Issue(pki.Identity{Role: pki.Worker, Name: "w1", Site: "yard"})).NewDoor(),
			"is revoked":               s.Keys(revoked).NewDoor(),
		}
		s.Revoke(revoked)
		for why, door := range doors {
			_, _, err := meet(s.t, s.Keys(caller), door)
			require.ErrorIs(s.t, err, pki.ErrRejected)
			require.ErrorContains(s.t, err, why)
		}
	})
}

func TestRevocationAndExpiryEndOpenConnections(t *testing.T) {
	withServer(t, func(s *server) {
		lost, kept := s.Issue(kim), s.Issue(kim)
		lostKeys := s.Keys(lost)
		lostNear, lostFar := s.meet(lost)
		near, far := s.meet(kept)
		before := pkitest.Read(s.t, s.disk, s.files.Revocations)
		s.Revoke(lost)
		s.Install(s.disk, nil)
		time.Sleep(pastReload)
		require.False(s.t, works(lostNear, lostFar))
		require.True(s.t, works(near, far))

		for _, list := range [][]byte{before, nil, []byte("text"), pkitest.New(s.t).List()} {
			pkitest.Write(s.t, s.disk, s.files.Revocations, list)
			time.Sleep(pastReload)
			_, again, _ := meet(s.t, lostKeys, s.door)
			require.ErrorContains(s.t, doubt(again), "is revoked")
		}

		s.clock.Jump(pkitest.Life)
		time.Sleep(pastReload)
		require.False(s.t, works(near, far))
		_, far = s.meet(kept)
		require.ErrorContains(s.t, doubt(far), "expired")
	})
}

func TestCredentialIsReplacedWithoutARestart(t *testing.T) {
	withServer(t, func(s *server) {
		caller, next := s.Issue(kim), s.Issue(s1)
		near, far := s.meet(caller)
		summary, err := pki.Summarize(next)
		require.NoError(s.t, err)
		// Only the first is taken up.
		for _, file := range [][]byte{next, next[:len(next)/2], s.Issue(pki.Identity{Role: pki.Server, Name: "s2", Site: "yard"})} {
			s.Install(s.disk, file)
			time.Sleep(pastReload)
			fresh, _ := s.meet(caller)
			require.Equal(s.t, summary.Serial, serial(fresh))
		}
		require.True(s.t, works(near, far))
	})
}

func TestABadCredentialFileHoldsUpNoRevocation(t *testing.T) {
	withServer(t, func(s *server) {
		s2 := s.Issue(pki.Identity{Role: pki.Server, Name: "s2", Site: "yard"})
		for i, spoil := range []func(){
			func() { s.Install(s.disk, []byte("text")) },
			func() { s.Install(s.disk, s2) },
			func() { s.Install(s.disk, pkitest.New(s.t).Issue(s1)) },
			func() { require.NoError(s.t, s.disk.Remove(s.Install(s.disk, nil).Credential)) },
		} {
			lost := s.Issue(kim)
			near, far := s.meet(lost)
			s.Revoke(lost)
			spoil()
			time.Sleep(pastReload)
			require.False(s.t, works(near, far), i)
		}
	})
}

// stalledDisk hangs as it opens one file, until the test ends.
type stalledDisk struct {
	vfs.FS
	path atomic.Value
	ctx  context.Context
}

func (d *stalledDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if d.path.Load() == name {
		<-d.ctx.Done()
	}
	return d.FS.Open(name, options...)
}

func TestAFileThatHangsKeepsNobodyConnected(t *testing.T) {
	for _, hung := range []string{"credential", "revocations"} {
		t.Run(hung, func(t *testing.T) {
			withServer(t, func(s *server) {
				disk := &stalledDisk{FS: s.disk, ctx: s.t.Context()}
				keys, err := pki.Load(env.Env{FS: disk, Clock: s.clock}, s.files)
				require.NoError(s.t, err)
				s.door = keys.NewDoor()
				go keys.Follow(s.t.Context(), slog.New(slog.DiscardHandler))
				lost := s.Issue(kim)
				lostNear, lostFar := s.meet(lost)
				near, far := s.meet(s.Issue(kim))
				disk.path.Store(map[string]string{"credential": s.files.Credential, "revocations": s.files.Revocations}[hung])
				time.Sleep(pastReload)

				if s.Revoke(lost); hung == "credential" {
					s.Install(s.disk, nil)
				} else {
					keys.Learn(s.List())
				}
				time.Sleep(pastReload)
				require.False(s.t, works(lostNear, lostFar))
				require.Equal(s.t, s.List(), keys.NewsAfter(nil))
				require.True(s.t, works(near, far))
				s.clock.Jump(pkitest.Life)
				time.Sleep(pastReload)
				require.False(s.t, works(near, far))
			})
		})
	}
}

func TestABadListHoldsUpNoNewCredential(t *testing.T) {
	withServer(t, func(s *server) {
		caller, lost, older := s.Issue(kim), s.Issue(kim), s.List()
		lostKeys := s.Keys(lost)
		s.Revoke(lost)
		s.Install(s.disk, nil)
		time.Sleep(pastReload)
		for i, list := range [][]byte{older, nil, []byte("text"), pkitest.New(s.t).List()} {
			next := s.Issue(s1)
			summary, err := pki.Summarize(next)
			require.NoError(s.t, err)
			pkitest.Write(s.t, s.disk, s.files.Revocations, list)
			pkitest.Write(s.t, s.disk, s.files.Credential, next)
			time.Sleep(pastReload)
			fresh, _ := s.meet(caller)
			require.Equal(s.t, summary.Serial, serial(fresh), i)
			_, far, _ := meet(s.t, lostKeys, s.door)
			require.ErrorContains(s.t, doubt(far), "is revoked", i)
		}
	})
}

func TestHandshakesPastTheQueueAreRefusedAtOnce(t *testing.T) {
	withServer(t, func(s *server) {
		var crowd sync.WaitGroup
		var refused atomic.Int64
		keys, began := s.Keys(s.Issue(kim)), time.Now()
		for range 1100 {
			crowd.Go(func() {
				if _, _, err := meet(s.t, keys, s.door); err != nil && time.Since(began) < time.Millisecond {
					refused.Add(1)
				}
			})
		}
		crowd.Wait()
		require.InDelta(s.t, 80, refused.Load(), 2)
	})
}

func TestBadFilesAndIdentities(t *testing.T) {
	a, other := pkitest.New(t), pkitest.New(t)
	for _, id := range []pki.Identity{
		{Role: "root", Name: "x"}, {Role: pki.Read}, {Role: pki.Read, Name: "a\nb"}, {Role: pki.Server, Name: "s1"},
		{Role: pki.Tractor, Name: "t1"}, {Role: pki.Send, Name: "x", Site: "yard"}, {Role: pki.Send, Name: "x", Subject: "yard/log/x"},
	} {
		_, err := a.Authority.Issue(id, nil, time.Now(), time.Hour)
		require.Error(t, err, id)
	}
	_, err := pki.ParseAuthority(a.Issue(kim))
	require.ErrorContains(t, err, "not an authority")
	_, err = a.Authority.Revoke(nil, time.Now(), other.Issue(kim))
	require.ErrorContains(t, err, "not a credential of this authority")

	machine := env.Env{FS: vfs.NewMem()}
	authority, err := pki.NewAuthority("c", time.Now())
	require.NoError(t, err)
	for _, file := range [][]byte{{}, a.Certificate(), authority, a.Issue(kim), other.Issue(s1)} {
		_, err := pki.LoadAs(machine, a.Install(machine.FS, file), s1)
		require.ErrorContains(t, err, ".pem")
	}
	asWindowsSavesIt := append([]byte("\uFEFF"), bytes.ReplaceAll(a.Issue(s1), []byte("\n"), []byte("\r\n"))...)
	_, err = pki.LoadAs(machine, a.Install(machine.FS, asWindowsSavesIt), s1)
	require.NoError(t, err)
}
