package transport_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/transport"
)

var (
	pair = []string{"a", "b"}
	trio = []string{"a", "b", "c"}
)

func TestServersThatDialEachOtherKeepOneLink(t *testing.T) {
	for seed := range uint64(20) {
		simulate(t, seed, pair, func(s *site) {
			a, b := s.start("a"), s.start("b")
			sleep(2 * time.Second)
			require.EqualValues(s.t, 1, a.peer("b").Generation)
			require.EqualValues(s.t, 1, b.peer("a").Generation)
			s.requireDelivery(a, "b", b)
			s.requireDelivery(b, "a", a)
		})
	}
}

func TestStatusReachesPresentAndLaterPeers(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		n[0].SetStatus([]byte("draining"))
		n[0].SetStatus(make([]byte, transport.MaxStatus+1))
		sleep(2 * ms)
		draining := func(p transport.Peer) bool { return string(p.Status) == "draining" }
		require.True(s.t, n[1].told("a", draining))
		worker := s.start("worker")
		sleep(10 * ms)
		require.True(s.t, worker.told("a", draining))
		require.Len(s.t, n[0].Peers(), 2)
		s.requireDelivery(n[0], "worker", worker)
	})
}

func TestFrameSizeLimit(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		require.False(s.t, n[0].Send("b", numbers, make([]byte, transport.MaxFrame+1)))
		require.True(s.t, n[0].Send("b", numbers, make([]byte, transport.MaxFrame)))
		require.False(s.t, n[0].send("nobody", 1))
		sleep(100 * ms)
		require.Len(s.t, n[1].arrivals(), 1)
	})
}

func TestOverflowRaisesBothGenerations(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		a, b := n[0], n[1]
		atA, atB := a.peer("b").Generation, b.peer("a").Generation
		a.Send("b", gated, nil)
		large, taken := make([]byte, 1<<20), 0
		for a.Send("b", numbers, large) {
			taken++
			require.Less(s.t, taken, 2*transport.MaxQueued>>20)
		}
		sleep(20 * ms)
		require.True(s.t, a.told("b", func(p transport.Peer) bool { return p.Generation > atA }))
		close(b.gate)
		sleep(200 * ms)
		require.Len(s.t, b.arrivals(), taken)
		require.True(s.t, b.told("a", func(p transport.Peer) bool { return p.Generation > atB }))
		s.requireDelivery(a, "b", b)
	})
}

func TestStrangersAreRefused(t *testing.T) {
	linked(t, pair, func(s *site, n []*node) {
		foreign := s.startOn("m1", transport.Config{Cluster: "other", Name: "w"})
		first := n[0].peer("b")
		twin := s.startOn("m2", transport.Config{Cluster: "c", Name: "b"})
		sleep(time.Second)
		require.Len(s.t, n[0].Peers(), 1)
		require.Equal(s.t, first.Generation, n[0].peer("b").Generation)
		require.Contains(s.t, foreign.logged(), "belongs to cluster")
		require.Contains(s.t, n[0].logged(), "belongs to cluster")
		require.Contains(s.t, twin.logged(), "still hears another process")
		require.True(s.t, twin.Silent("a"))

		s.PowerOff("b")
		sleep(500 * ms)
		s.requireDelivery(n[0], "b", twin)
	})
}

func TestOtherProtocolsAreRefused(t *testing.T) {
	for opening, reason := range map[string]string{
		"GET / HTTP/1.1\r\n\r\n":                                            "over the limit",
		"\x00\x00\x00\x02\x00\x09{}":                                        "speaks version 9",
		"\x00\x00\x00\x02\x00\x01{}":                                        "speaks version 1",
		"\x00\x00\x00\x02\x00\x02[[":                                        "protocol error",
		"\x00\x00\x00\x24\x00\x02" + `{"versions":{"oldest":8,"newest":9}}`: "speaks versions 8 to 9",
	} {
		linked(t, pair, func(s *site, n []*node) {
			conn, err := s.Boot("m").Dial(s.t.Context(), "a:7")
			require.NoError(s.t, err)
			_, err = io.WriteString(conn, opening)
			require.NoError(s.t, err)
			_, err = io.ReadAll(conn)
			require.NoError(s.t, err)
			require.Contains(s.t, n[0].logged(), reason)
			s.requireDelivery(n[0], "b", n[1])
		})
	}
}

func TestAPeerOfAnotherVersionIsKnownAsThatUntilItIsLinked(t *testing.T) {
	simulate(t, 1, pair, func(s *site) {
		older, err := s.Boot("b").Listen("b:7")
		require.NoError(s.t, err)
		go func() {
			for conn, err := older.Accept(); err == nil; conn, err = older.Accept() {
				_, _ = io.WriteString(conn, "\x00\x00\x00\x02\x00\x01{}")
			}
		}()
		a := s.start("a")
		sleep(time.Second)
		require.True(s.t, a.peer("b").OtherVersion)

		s.Kill("b")
		s.start("b")
		sleep(time.Second)
		require.False(s.t, a.peer("b").OtherVersion)
	})
}

func requireEcho(t *testing.T, stream io.ReadWriter) {
	sent := bytes.Repeat([]byte("bulk"), 1<<16)
	_, err := stream.Write(sent)
	require.NoError(t, err)
	got := make([]byte, len(sent))
	_, err = io.ReadFull(stream, got)
	require.NoError(t, err)
	require.Equal(t, sent, got)
}

func TestStreamFailsWhenThePeerFallsSilent(t *testing.T) {
	simulate(t, 1, pair, func(s *site) {
		a, _ := s.start("a"), s.start("b")
		stream, err := a.Dial(s.t.Context(), "b") // before there is a link
		require.NoError(s.t, err)
		requireEcho(s.t, stream)
		s.CutBoth("a", "b")
		_, err = a.Dial(s.t.Context(), "b")
		require.ErrorIs(s.t, err, transport.ErrSilent)
		_, err = stream.Read(make([]byte, 1))
		require.Error(s.t, err)
	})
}

// Under random cuts a sender's frames never repeat or swap, and a gap always
// comes with a new generation on both ends.
func TestEveryGapRaisesTheGeneration(t *testing.T) {
	gaps := 0
	for seed := range uint64(10) {
		simulate(t, seed, trio, func(s *site) {
			a, b, _ := s.start("a"), s.start("b"), s.start("c")
			random := rand.New(rand.NewPCG(seed, 0))
			var before, after []uint64 // the sender's generation around each frame
			for range 3000 {
				if from, to := trio[random.IntN(3)], trio[random.IntN(3)]; random.IntN(50) == 0 {
					s.Cut(from, to)
				} else if random.IntN(200) == 0 {
					s.HealAll()
				}
				before = append(before, a.peer("b").Generation)
				a.send("b", uint64(len(after)))
				after = append(after, a.peer("b").Generation)
				time.Sleep(3 * ms)
			}
			got := b.arrivals()
			for i := 1; i < len(got); i++ {
				require.Greater(s.t, got[i].number, got[i-1].number)
				if got[i].number > got[i-1].number+1 {
					gaps++
					require.Greater(s.t, got[i].generation, got[i-1].generation)
					require.Greater(s.t, after[got[i].number], before[got[i-1].number])
				}
			}
			s.HealAll()
			sleep(250 * ms)
			s.requireDelivery(a, "b", b)
		})
	}
	require.Positive(t, gaps)
}
