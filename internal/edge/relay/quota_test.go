package relay

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/edge/liveness"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const mib = 1 << 20

// stuckSite keeps every command, and answers each query with a full page.
type stuckSite struct {
	Site
	kept chan *pb.Command
	page []byte
}

func (s stuckSite) Submit(_ uint32, c *pb.Command, _ func(*pb.Result)) { s.kept <- c }

func (s stuckSite) Query(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
	return &pb.Answer{Answer: &pb.Answer_Journal{Journal: &tesselv1.JournalPage{Snapshot: &tesselv1.Snapshot{Data: s.page}}}}, nil
}

// rawLink is a tractor's end that says whatever a test likes.
type rawLink struct {
	net.Conn
	subject string
}

func dialRelay(t *testing.T, r *Relay, name string) rawLink {
	near, far := net.Pipe()
	t.Cleanup(func() { _ = near.Close() })
	id := pki.Identity{Role: pki.Tractor, Name: name, Subject: "yard/log/" + name}
	go func() {
		wire := uplink.Accepted(far)
		_ = r.Serve(pki.WithCaller(t.Context(), id), wire)
		wire.Part(nil)
	}()
	l := rawLink{near, id.Subject}
	_, _ = l.Write(append([]byte(uplink.Mark), version.Current, version.Current))
	l.write(&pb.Up{Link: &pb.TractorLink{Name: name, Subject: id.Subject}})
	return l
}

// write fails once the server has had enough.
func (l rawLink) write(up *pb.Up) {
	_, _ = l.Write(append(binary.BigEndian.AppendUint32(nil, uint32(up.SizeVT())), pb.Encode(up)...))
}

func (l rawLink) start(body []byte) {
	for piece := range slices.Chunk(body, 64<<10) {
		l.write(&pb.Up{Tag: 1, Body: piece, More: true})
	}
}

func (l rawLink) call(body []byte) {
	l.start(body)
	l.write(&pb.Up{Tag: 1})
}

func encodeUpload(u *pb.Upload) []byte {
	return pb.Encode(&pb.Call{Call: &pb.Call_Command{Command: &pb.Command{Command: &pb.Command_Upload{Upload: u}}}})
}

func liveHeap() int {
	synctest.Wait()
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestOneTractorTakesABoundedPartOfAServersMemory(t *testing.T) {
	const links, own = 24, "yard/log/t1"
	large := encodeUpload(&pb.Upload{Subject: own, Snapshot: &tesselv1.Snapshot{Data: make([]byte, limits.SnapshotBytes)}})
	swelling := encodeUpload(&pb.Upload{Subject: own, Reports: slices.Repeat([]*tesselv1.Report{{}}, 200_000)})
	read := pb.Encode(&pb.Call{Call: &pb.Call_Query{Query: &pb.Query{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: own}}}}})
	for name, abuse := range map[string]func(rawLink){
		"calls that never end": func(l rawLink) { l.start(large) },
		"calls that outlive their links": func(l rawLink) {
			l.call(large)
			_ = l.Close()
		},
		"calls that grow when decoded": func(l rawLink) { l.call(swelling) },
		"answers that are never read": func(l rawLink) {
			for range 48 {
				l.write(&pb.Up{Tag: 1, Body: read})
			}
			synctest.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				site, clock := stuckSite{kept: make(chan *pb.Command, 2*links), page: make([]byte, limits.PageBytes)}, fault.NewFakeClock()
				m := transport.New(transport.Config{Cluster: "c", Name: "s1", Boot: 1, Env: env.Env{Clock: clock}})
				peers := membership.New(membership.Config{Site: "yard", Name: "s1", Boot: 1, Shards: 1, Presence: new(pb.Presence), Clock: clock, Mesh: m})
				r := New(Config{Site: site, Fleet: liveness.New(m, peers, clock), Roster: peers, Clock: clock})
				defer r.Close()

				before := liveHeap()
				for range links {
					abuse(dialRelay(t, r, "t1"))
				}
				grown := liveHeap() - before
				t.Logf("the heap grew by %d MiB", grown/mib)
				require.Less(t, grown, 128*mib)

				kept, other := len(site.kept), dialRelay(t, r, "t2")
				other.call(encodeUpload(&pb.Upload{Subject: other.subject, Snapshot: &tesselv1.Snapshot{Data: make([]byte, limits.SnapshotBytes)}}))
				synctest.Wait()
				require.Len(t, site.kept, kept+1, "another tractor is served")
			})
		})
	}
}

func TestManyTractorsTogetherTakeABoundedPartOfAServersMemory(t *testing.T) {
	const tractors, room = 24, 16 * mib
	upload := func(l rawLink, size int) {
		l.call(encodeUpload(&pb.Upload{Subject: l.subject, Snapshot: &tesselv1.Snapshot{Data: make([]byte, size)}}))
	}
	for name, abuse := range map[string]func(rawLink){
		"calls that are never answered": func(l rawLink) { upload(l, 4*mib) },
		"answers that are never read": func(l rawLink) {
			read := &pb.Query{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: l.subject}}}
			for range 4 {
				l.write(&pb.Up{Tag: 1, Body: pb.Encode(&pb.Call{Call: &pb.Call_Query{Query: read}})})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				site, clock := stuckSite{kept: make(chan *pb.Command, 2*tractors), page: make([]byte, limits.PageBytes)}, fault.NewFakeClock()
				m := transport.New(transport.Config{Cluster: "c", Name: "s1", Boot: 1, Env: env.Env{Clock: clock}})
				peers := membership.New(membership.Config{Site: "yard", Name: "s1", Boot: 1, Shards: 1, Presence: new(pb.Presence), Clock: clock, Mesh: m})
				r := New(Config{Site: site, Fleet: liveness.New(m, peers, clock), Roster: peers, Clock: clock})
				defer r.Close()
				r.quotas.room = room

				before := liveHeap()
				for i := range tractors {
					abuse(dialRelay(t, r, fmt.Sprint("stolen-", i)))
					synctest.Wait()
				}
				time.Sleep(200 * time.Millisecond) // A link that is ended has a moment to read why.
				grown := liveHeap() - before
				t.Logf("the heap grew by %d MiB", grown/mib)
				require.Less(t, grown, 3*room)

				kept := len(site.kept)
				upload(dialRelay(t, r, "sound"), 100<<10)
				synctest.Wait()
				require.Len(t, site.kept, kept+1, "a tractor that asks for little is served")
			})
		})
	}
}
