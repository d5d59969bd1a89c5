package history

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	pieceBytes = 256 << 10
	// pieceTime ends a transfer that has stopped. One that is only slow may take as long as it needs.
	pieceTime = 30 * time.Second
	dialTime  = 5 * time.Second
	// mostReads bounds the connections that readers use at once. Repairs have their own.
	mostReads = 16
	// idleLooks is after how many looks an unused connection is closed.
	idleLooks = 20
)

// request asks for some bytes of a segment. Each piece of the answer follows a status.
type request struct {
	Segment  segment.Info
	At, Size int64
	// Repair says that no caller waits for it.
	Repair bool
}

const (
	pieceFollows byte = iota
	noCopy
)

var errNoCopy = errors.New("it has no sound copy")

// sources lists where else a segment may be. Each segment starts at another holder, so a repair draws on them all.
func (k *Keeper) sources(info segment.Info, repair *throttle) (sources []segment.Source) {
	m, view := k.Map(), k.Roster.View()
	if info.Shard >= shards(m) {
		return nil
	}
	for name, r := range k.remnants {
		if r.Info == info {
			sources = append(sources, holder{&k.peers, name, repair})
		}
	}
	if sources != nil {
		return sources
	}
	names := slices.DeleteFunc(m.Names(m.Groups[info.Shard].HistoryHolders()), func(name string) bool {
		_, heard := view.Heard[name]
		return !heard || name == k.Roster.Name()
	})
	if len(names) > 0 {
		first := int(info.Hash[1]) % len(names)
		names = slices.Concat(names[first:], names[:first])
	}
	lacks := func(name string) uint32 {
		return min(view.Heard[name].GetHistory().GetShards()[info.Shard].GetMissing(), 1)
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(lacks(a), lacks(b)) })
	for _, name := range names {
		sources = append(sources, holder{&k.peers, name, repair})
	}
	switch {
	case k.evicted(info):
		return slices.Insert(sources, 0, segment.Source(k.Archive))
	case k.Archive != nil:
		return append(sources, k.Archive)
	}
	return sources
}

// remnants yields those that other servers say they have.
func (k *Keeper) remnants(yield func(server string, _ segment.Remnant) bool) {
	for name, member := range k.Roster.View().Heard {
		if name == k.Roster.Name() || member.Class != tesselv1.HostClass_SERVER {
			continue
		}
		for _, file := range member.GetHistory().GetRemnants() {
			if r, ok := segment.ParseRemnant(file); ok && !yield(name, r) {
				return
			}
		}
	}
}

func (k *Keeper) remnantsElsewhere() (all []segment.Remnant) {
	for _, r := range k.remnants {
		all = append(all, r)
	}
	return all
}

// holder is another server as a source.
type holder struct {
	peers *peers
	name  string
	// repair is nil if a caller waits.
	repair *throttle
}

func (h holder) ReadAt(ctx context.Context, info segment.Info, p []byte, at int64) (err error) {
	if h.repair == nil {
		select {
		case h.peers.reads <- struct{}{}:
			defer func() { <-h.peers.reads }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	// A connection that has lain idle may have ended unseen.
	for reused := true; reused; {
		var conn *connection
		if conn, reused, err = h.peers.take(ctx, h.name); err != nil {
			break
		}
		if err = h.ask(ctx, conn, request{info, at, int64(len(p)), h.repair != nil}, p); err == nil || errors.Is(err, errNoCopy) {
			h.peers.put(h.name, conn)
			break
		}
		_ = conn.Close() // It has failed already.
		reused = reused && ctx.Err() == nil
	}
	if err != nil {
		return fmt.Errorf("%s: %w", h.name, cmp.Or(ctx.Err(), err))
	}
	return nil
}

func (h holder) ask(ctx context.Context, conn *connection, q request, p []byte) error {
	abort := func() { _ = conn.Close() } // The read that it ends says why.
	defer context.AfterFunc(ctx, abort)()
	stuck := time.AfterFunc(pieceTime, abort)
	defer stuck.Stop()
	if err := binary.Write(conn, binary.BigEndian, q); err != nil {
		return err
	}
	for piece := range slices.Chunk(p, pieceBytes) {
		status, err := conn.in.ReadByte()
		if err == nil && status != pieceFollows {
			return errNoCopy
		}
		if err == nil {
			_, err = io.ReadFull(conn.in, piece)
		}
		if err == nil && h.repair != nil {
			err = h.repair.payForRepair(ctx, len(piece))
		}
		if stuck.Reset(pieceTime); err != nil {
			return err
		}
	}
	return nil
}

// Serve answers another server's requests, and closes the connection when it ends.
func (k *Keeper) Serve(conn io.ReadWriteCloser) {
	defer conn.Close()
	ctx := k.tasks.Context()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var buffer []byte
	for {
		var q request
		if binary.Read(conn, binary.BigEndian, &q) != nil || q.Size < 0 {
			return
		}
		buffer = slices.Grow(buffer[:0], 1+int(min(q.Size, pieceBytes)))
		if k.send(ctx, conn, q, buffer) != nil {
			return
		}
	}
}

// send hashes a whole file on its way, so that a bad copy is mended as well as refused.
func (k *Keeper) send(ctx context.Context, to io.Writer, q request, buffer []byte) error {
	sum := sha256.New()
	for sent := int64(0); sent < q.Size; sent += pieceBytes {
		buffer = buffer[:1+min(q.Size-sent, pieceBytes)]
		piece := buffer[1:]
		if k.folder.ReadAt(ctx, q.Segment, piece, q.At+sent) != nil {
			_, err := to.Write([]byte{noCopy})
			return err
		}
		if q.Repair {
			if err := k.sending.payForRepair(ctx, len(piece)); err != nil {
				return err
			}
		}
		if buffer[0] = pieceFollows; q.Size == q.Segment.Bytes {
			sum.Write(piece)
		}
		if _, err := to.Write(buffer); err != nil {
			return err
		}
	}
	if q.Size == q.Segment.Bytes && segment.Hash(sum.Sum(nil)) != q.Segment.Hash {
		_, _ = k.folder.Verified(ctx, q.Segment) // The folder acts on what it finds.
	}
	return nil
}

type connection struct {
	io.ReadWriteCloser
	in   *bufio.Reader
	idle int
}

// peers keeps connections for the next read, since a journal takes many small ones.
type peers struct {
	dial  func(context.Context, string) (io.ReadWriteCloser, error)
	reads chan struct{}

	mu sync.Mutex
	// idle is nil once the keeper has closed.
	idle map[string][]*connection
}

func (p *peers) init(dial func(context.Context, string) (io.ReadWriteCloser, error)) {
	p.dial, p.reads, p.idle = dial, make(chan struct{}, mostReads), map[string][]*connection{}
}

func (p *peers) take(ctx context.Context, server string) (_ *connection, reused bool, _ error) {
	p.mu.Lock()
	if idle := p.idle[server]; len(idle) > 0 {
		defer p.mu.Unlock()
		p.idle[server] = idle[:len(idle)-1]
		return idle[len(idle)-1], true, nil
	}
	p.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	conn, err := p.dial(ctx, server)
	if err != nil {
		return nil, false, err
	}
	return &connection{ReadWriteCloser: conn, in: bufio.NewReader(conn)}, false, nil
}

func (p *peers) put(server string, conn *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if conn.idle = 0; p.idle == nil {
		_ = conn.Close() // Nothing is under way on it.
		return
	}
	p.idle[server] = append(p.idle[server], conn)
}

func (p *peers) closeIdle() { p.closeAfter(idleLooks) }

func (p *peers) close() {
	p.closeAfter(0)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = nil
}

func (p *peers) closeAfter(looks int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for server, idle := range p.idle {
		p.idle[server] = slices.DeleteFunc(idle, func(conn *connection) bool {
			if conn.idle++; conn.idle <= looks {
				return false
			}
			_ = conn.Close() // Nothing is under way on it.
			return true
		})
	}
}
