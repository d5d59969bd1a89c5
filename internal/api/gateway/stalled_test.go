//go:build !race

// These move gigabytes, which takes the race detector minutes.

package gateway_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Each sort of reader stalls until far more than the limit has been offered. What the heap keeps for them must be near it.
func TestStalledReadersTakeNoMoreMemoryThanIsCounted(t *testing.T) {
	const large, offered = 600_000, 700
	get := func(path string) func(*rig) {
		return func(r *rig) {
			_, _ = io.WriteString(r.dial(), "GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
		}
	}
	call := func(method string, message []byte, streams int) func(*rig) {
		return func(r *rig) {
			c := r.rawGRPC()
			for range streams {
				c.call(method, len(message), message, true)
			}
		}
	}
	follow := pb.Encode(&tesselv1.ReadJournalRequest{Subject: tractor})
	for name, test := range map[string]struct {
		stall          func(*rig)
		readers, bytes int
	}{
		"HTTP read":      {get("/v1/journal/" + tractor), offered, large},
		"HTTP follower":  {get("/v1/follow/" + tractor), offered, large},
		"HTTP feed":      {get("/v1/feed"), 60, 2 * mib},
		"follower":       {call(tesselv1.Subjects_FollowJournal_FullMethodName, follow, 1), offered, large},
		"small pages":    {call(tesselv1.Subjects_FollowJournal_FullMethodName, follow, 15), 500, 4000},
		"feed":           {call(tesselv1.Subjects_FollowFeed_FullMethodName, nil, 1), 60, 2 * mib},
		"large receipts": {call(tesselv1.Subjects_SendStream_FullMethodName, pb.Encode(batchOf(2, 0)), 1), offered, large},
		"small receipts": {func(r *rig) {
			c, batch := r.rawGRPC(), pb.Encode(batchOf(4096, 0))
			c.call(tesselv1.Subjects_SendStream_FullMethodName, len(batch), batch, false)
			for range 2 {
				settle()
				_ = c.WriteData(1, false, binary.BigEndian.AppendUint32([]byte{0}, uint32(len(batch))))
				for piece := range slices.Chunk(batch, 16<<10) {
					_ = c.WriteData(1, false, piece)
				}
			}
		}, 500, 32},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				r.answerWith(test.bytes)
				before := liveHeap()
				for range test.readers {
					test.stall(r)
					settle()
				}
				time.Sleep(2 * time.Second) // gRPC lingers over a connection that was closed.
				kept := liveHeap() - before
				r.Logf("%d MiB are kept", kept/mib)
				require.Less(r, kept, gateway.MaxHeldBytes*7/4, "the rest is for the calls themselves, and for the test's ends of the connections")
				require.Greater(r, r.gateway.Held(), gateway.MaxHeldBytes*3/4)
			}, func(config *gateway.Config) { config.Listener = narrow{config.Listener} })
		})
	}
}

// answerWith makes each page and each receipt anew, with so many bytes of data.
func (r *rig) answerWith(bytes int) {
	r.backend.OnQuery(func(_ context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
		entry := &tesselv1.Entry{Position: q.GetJournal().GetAfter() + 1, Events: []*tesselv1.Event{{Data: slices.Repeat([]byte("1"), bytes)}}}
		read := q.GetFeed()
		if read == nil {
			page := &tesselv1.JournalPage{Head: entry.Position, Entries: []*tesselv1.JournalEntry{{Entry: entry}}}
			return &pb.Answer{Answer: &pb.Answer_Journal{Journal: page}}, nil
		}
		part := &pb.FeedPart{Count: 1000, Through: read.After}
		if read.Limit > 0 {
			part.Through, part.Items = &pb.FeedPlace{Number: read.After.Number + 1}, []*pb.FeedItem{{Subject: tractor, Raw: pb.Encode(entry)}}
		}
		return &pb.Answer{Answer: &pb.Answer_Feed{Feed: part}}, nil
	})
	r.backend.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1, Data: make([]byte, bytes)})
	})
}

// narrow gives connections that take only their first bytes. The network in memory would keep megabytes for each, on this heap.
type narrow struct{ net.Listener }

func (l narrow) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	open, end := context.WithCancel(context.Background())
	return &narrowConn{Conn: conn, room: 16 << 10, closed: open.Done(), end: end}, nil
}

type narrowConn struct {
	net.Conn
	room   int
	closed <-chan struct{}
	end    func()
}

func (c *narrowConn) Write(p []byte) (int, error) {
	if c.room -= len(p); c.room < 0 {
		<-c.closed
	}
	return c.Conn.Write(p)
}

func (c *narrowConn) Close() error {
	defer c.end()
	return c.Conn.Close()
}
