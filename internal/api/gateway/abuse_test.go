package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	mib = 1 << 20
	// heapLimit allows for buffers that are rounded up, and for the test's own ends of the connections.
	heapLimit = 2 * gateway.MaxHeldBytes
)

func settle() {
	time.Sleep(time.Millisecond)
	synctest.Wait()
}

func (r *rig) dial() net.Conn {
	conn, err := r.net.Dial(r.Context(), "server:1")
	require.NoError(r, err)
	r.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (r *rig) newAPI() tesselv1.SubjectsClient {
	conn, err := apiwire.Dial(r.net, nil, "server:1")
	require.NoError(r, err)
	r.Cleanup(func() { _ = conn.Close() })
	return tesselv1.NewSubjectsClient(conn)
}

func (r *rig) startPost(length int, body string) net.Conn {
	conn := r.dial()
	_, _ = fmt.Fprintf(conn, "POST /v1/subjects/%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", tractor, length, body)
	return conn
}

// answer gives the status and the refusal's code.
func (r *rig) answer(conn net.Conn) string {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(r, err)
	defer response.Body.Close()
	var body struct{ Code string }
	_ = json.NewDecoder(response.Body).Decode(&body)
	return fmt.Sprint(response.StatusCode, " ", body.Code)
}

// requireServed sends a large request each way on new connections, which must not be kept waiting.
func (r *rig) requireServed() {
	r.Helper()
	began, data := time.Now(), strings.Repeat("x", limits.RequestBytes/2)
	_, err := r.newAPI().Send(r.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c", Data: []byte(data)})
	require.NoError(r, err)
	body := `{"command":"c","data":"` + data + `"}`
	require.Equal(r, "200 ", r.answer(r.startPost(len(body), body)))
	require.Less(r, time.Since(began), 10*time.Millisecond, "on fake time")
}

func (r *rig) requireBoundedMemory() {
	r.Helper()
	settle()
	require.InDelta(r, gateway.MaxHeldBytes*7/8, r.gateway.Held(), gateway.MaxHeldBytes/8)
	heap := liveHeap()
	r.Logf("the heap has %d MiB", heap/mib)
	require.Less(r, heap, heapLimit)
}

func liveHeap() int {
	// A bubble keeps a stopped timer, and the closed connection that it refers to, while a live timer is due before it.
	// The gateway always has one, except at its tick.
	time.Sleep(time.Until(time.Now().Truncate(gateway.FreezeTick).Add(gateway.FreezeTick)))
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// rawGRPC speaks HTTP/2 by hand, reads nothing, and grants no window.
type rawGRPC struct {
	*http2.Framer
	calls uint32
}

func (r *rig) rawGRPC() *rawGRPC {
	conn := r.dial()
	_, _ = io.WriteString(conn, http2.ClientPreface)
	c := &rawGRPC{Framer: http2.NewFramer(conn, conn)}
	_ = c.WriteSettings()
	return c
}

// call starts a call whose message claims a length, and sends what there is of it. A write fails once the server has had enough.
func (c *rawGRPC) call(method string, length int, message []byte, end bool) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "server"}, {":path", method}, {"content-type", "application/grpc"}} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	id := 2*c.calls + 1
	c.calls++
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
	_ = c.WriteData(id, false, binary.BigEndian.AppendUint32([]byte{0}, uint32(length)))
	for piece := range slices.Chunk(message, 16<<10) {
		_ = c.WriteData(id, false, piece)
	}
	if end {
		_ = c.WriteData(id, true, nil)
	}
}

func TestUnfinishedBodiesAreBoundedInAll(t *testing.T) {
	const offered = 3 * gateway.MaxHeldBytes / mib
	most := strings.Repeat(" ", mib)
	t.Run("HTTP", func(t *testing.T) {
		inRig(t, func(r *rig) {
			var last net.Conn
			for range offered {
				last = r.startPost(2*mib, most)
				settle()
			}
			r.requireBoundedMemory()
			r.requireServed()
			require.Equal(r, "503 unavailable", r.answer(last))
			time.Sleep(time.Second)
			require.Zero(r, r.gateway.Held())
		})
	})
	t.Run("gRPC", func(t *testing.T) {
		inRig(t, func(r *rig) {
			for range offered / 8 {
				c := r.rawGRPC()
				for range 4 {
					c.call(tesselv1.Subjects_Send_FullMethodName, 2*mib, []byte(most), false)
					c.call(tesselv1.Subjects_SendStream_FullMethodName, 2*mib, []byte(most), false)
					settle()
				}
			}
			r.requireBoundedMemory()
			r.requireServed()
		})
	})
}

func TestUnreadAnswersAreBoundedInAll(t *testing.T) {
	read := pb.Encode(&tesselv1.ReadJournalRequest{Subject: tractor})
	batch := new(tesselv1.SendBatch)
	for i := range 8 {
		batch.Requests, batch.Tags = append(batch.Requests, &tesselv1.SendRequest{Subject: tractor, Command: "big"}), append(batch.Tags, uint64(i))
	}
	for method, test := range map[string]struct {
		message []byte
		calls   int
	}{
		tesselv1.Subjects_ReadJournal_FullMethodName:   {read, 8},
		tesselv1.Subjects_FollowJournal_FullMethodName: {read, 4},
		tesselv1.Subjects_SendStream_FullMethodName:    {pb.Encode(batch), 1},
	} {
		inRig(t, func(r *rig) {
			r.backend.OnQuery(func(_ context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
				at := q.GetJournal().After + 1
				page := &tesselv1.JournalPage{Head: at, Entries: []*tesselv1.JournalEntry{{Entry: &tesselv1.Entry{Position: at}, Raw: make([]byte, mib-100)}}}
				return &pb.Answer{Answer: &pb.Answer_Journal{Journal: page}}, nil
			})
			r.backend.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
				done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1, Data: make([]byte, mib-100)})
			})
			for range 3 * gateway.MaxHeldBytes / mib / 8 {
				c := r.rawGRPC()
				for range test.calls {
					c.call(method, len(test.message), test.message, true)
				}
				settle()
			}
			r.requireBoundedMemory()
			r.requireServed()
		})
	}
}

func TestOrdinaryCallsLeaveNothingHeld(t *testing.T) {
	inRig(t, func(r *rig) {
		for range 3 {
			r.requireServed()
			_, err := r.api.ReadJournal(r.Context(), &tesselv1.ReadJournalRequest{Subject: tractor, Limit: 2})
			require.NoError(r, err)
			_, err = r.api.Send(r.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c", Data: make([]byte, 3*mib)})
			require.ErrorContains(r, err, "larger than max")
		}
		settle()
		require.Zero(r, r.gateway.Held())
	})
}

func TestOversizedAndNestedRequestsAreRefusedAtOnce(t *testing.T) {
	inRig(t, func(r *rig) {
		began := time.Now()
		require.Equal(r, "413 too_large", r.answer(r.startPost(1<<30, "{")))
		nested := `{"command":"c","data":` + strings.Repeat("[", mib/2) + strings.Repeat("]", mib/2) + "}"
		require.Equal(r, "400 invalid", r.answer(r.startPost(len(nested), nested)))
		conn := r.dial()
		_, _ = fmt.Fprintf(conn, "GET /healthz HTTP/1.1\r\nHost: server\r\nX: %s\r\n\r\n", strings.Repeat("x", 100_000))
		require.Equal(r, "431 ", r.answer(conn))

		for method, message := range map[string][]byte{
			tesselv1.Subjects_Send_FullMethodName:       bytes.Repeat([]byte{byte(protowire.EncodeTag(15, protowire.StartGroupType))}, mib),
			tesselv1.Subjects_SendStream_FullMethodName: bytes.Repeat([]byte{byte(protowire.EncodeTag(1, protowire.BytesType)), 0}, mib-1),
		} {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			raw := new(emptypb.Empty)
			raw.ProtoReflect().SetUnknown(message)
			stream, err := r.conn.NewStream(r.Context(), &grpc.StreamDesc{ServerStreams: true}, method)
			require.NoError(r, err)
			for err = stream.SendMsg(raw); err == nil; {
				err = stream.RecvMsg(new(emptypb.Empty))
			}
			require.ErrorContains(r, err, "unmarshal")
			runtime.ReadMemStats(&after)
			require.Less(r, after.TotalAlloc-before.TotalAlloc, uint64(32*mib), method)
		}
		require.Less(r, time.Since(began), 10*time.Millisecond, "on fake time")
		require.Zero(r, r.backend.Sends.Load())
		r.requireServed()
		time.Sleep(time.Second) // net/http lingers over a connection that it has refused.
	})
}

func TestSlowCallersAreDropped(t *testing.T) {
	inRig(t, func(r *rig) {
		silent, slowHeaders, slowGRPC := r.dial(), r.dial(), r.rawGRPC()
		_, _ = io.WriteString(slowHeaders, "GET /healthz HTTP/1.1\r\n")
		slowGRPC.call(tesselv1.Subjects_Send_FullMethodName, 100, []byte{1}, false)
		r.requireServed()
		began := time.Now()
		for _, conn := range []net.Conn{silent, slowHeaders} {
			_, _ = io.Copy(io.Discard, conn)
		}
		require.LessOrEqual(r, time.Since(began), 10*time.Second)
		for ended := false; !ended; {
			frame, err := slowGRPC.ReadFrame()
			require.NoError(r, err)
			_, ended = frame.(*http2.HeadersFrame)
		}
		require.LessOrEqual(r, time.Since(began), 30*time.Second)
	})
}

func TestIdleConnectionsGiveWayToCallers(t *testing.T) {
	inRig(t, func(r *rig) {
		regular := r.startPost(15, `{"command":"c"}`)
		require.Equal(r, "200 ", r.answer(regular))
		first := r.dial()
		for range gateway.MaxConnections + gateway.SpareConnections {
			r.dial()
		}
		began := time.Now()
		_, _ = io.Copy(io.Discard, first)
		require.Less(r, time.Since(began), 10*time.Millisecond, "on fake time")
		r.requireServed()
		_, _ = io.WriteString(regular, "GET /healthz HTTP/1.1\r\nHost: server\r\n\r\n")
		require.Equal(r, "200 ", r.answer(regular))
	})
}

func TestAConnectionPastTheLimitIsRefusedAtOnce(t *testing.T) {
	inRig(t, func(r *rig) {
		var conn net.Conn
		for range gateway.MaxConnections {
			conn = r.startPost(1, "")
		}
		settle()
		began := time.Now()
		require.Equal(r, "429 overloaded", r.answer(r.startPost(15, `{"command":"c"}`)))
		require.Less(r, time.Since(began), 10*time.Millisecond, "on fake time")
		r.requireProbesAnswered()
		_, _ = io.WriteString(conn, "x")
		require.Equal(r, "400 invalid", r.answer(conn))
	})
}

func TestAFloodOfCallsLeavesRoomForOthers(t *testing.T) {
	inRig(t, func(r *rig) {
		var admitted atomic.Int64
		r.backend.OnQuery(func(ctx context.Context, _ uint32, _ *pb.Query) (*pb.Answer, error) {
			admitted.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		describe := pb.Encode(&tesselv1.DescribeRequest{Subject: tractor})
		flood := func(connections, calls int) {
			for range connections {
				c := r.rawGRPC()
				for range calls {
					c.call(tesselv1.Subjects_Describe_FullMethodName, len(describe), describe, true)
				}
				settle()
			}
		}
		flood(5, 4000)
		require.Less(r, admitted.Load(), int64(gateway.MaxCalls*4/5))
		r.requireServed()

		flood(300, 16)
		require.EqualValues(r, gateway.MaxCalls, admitted.Load())
		_, err := r.api.Describe(r.Context(), &tesselv1.DescribeRequest{Subject: tractor})
		r.requireCode(refusal.Overloaded, err)
		require.Equal(r, "429 overloaded", r.answer(r.startPost(0, "")))
		time.Sleep(5 * time.Second)
		r.requireServed()
	})
}
