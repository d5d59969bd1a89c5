package node

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A large state is fetched a piece at a time, so that it never fills a link ahead of steps, and a retry goes on where the last read ended.
// Each read still has the state built anew. Only its bytes are reused, by their digest. See journal/bugs/a-slow-read-of-a-state-never-ended.md.

const (
	// wholeStateBytes come with the first answer.
	wholeStateBytes = 32 << 10
	// A piece is sized to cross in pieceTime, which is the longest that it holds up a step.
	pieceTime, leastPiece, largestPiece = 300 * time.Millisecond, 16 << 10, 4 << 20
	// Up to keptStateBytes are kept on each side, each until nobody has wanted it for keepStateFor.
	keptStateBytes, keepStateFor = 64 << 20, time.Minute
)

// statePieces is both ends of such transfers.
type statePieces struct {
	left, fetched stateCopies
	// lines has a *pieceLine for each host that has been asked.
	lines sync.Map
}

// pieceLine has one piece at a time on the way from a host, however many read.
type pieceLine struct {
	turn    chan struct{}
	arrived atomic.Uint64
}

func (p *statePieces) leave(data []byte) *pb.StatePiece {
	digest := sha256.Sum256(data)
	p.left.put(string(digest[:]), data)
	return &pb.StatePiece{Digest: digest[:], Size: uint32(len(data))}
}

func (p *statePieces) give(ask *pb.StatePiece) (*pb.StatePiece, error) {
	data := p.left.get(string(ask.Digest))
	if int(ask.Offset) >= len(data) {
		return nil, refusal.New(refusal.Unavailable, "the host no longer has the state that it was sending")
	}
	data = data[ask.Offset:]
	return &pb.StatePiece{Data: data[:min(len(data), int(ask.Size))]}, nil
}

// fetch keeps its reader's patience from running out while pieces arrive.
func (p *statePieces) fetch(ctx context.Context, host string, whole *pb.StatePiece, ask func(*pb.StatePiece) ([]byte, error)) ([]byte, error) {
	if whole.Size > limits.SnapshotBytes {
		return nil, refusal.New(refusal.TooLarge, "%s offers a state of %d bytes", host, whole.Size)
	}
	found, _ := p.lines.LoadOrStore(host, &pieceLine{turn: make(chan struct{}, 1)})
	line, key := found.(*pieceLine), host+"\x00"+string(whole.Digest)
	if patience := apiwire.PatienceOf(ctx); patience != nil {
		seen := ^uint64(0) // Its first span may be nearly over.
		patience.Watch(func() bool {
			before := seen
			seen = line.arrived.Load()
			return seen != before
		})
	}
	var data []byte
	size := leastPiece
	next := func() error {
		select {
		case line.turn <- struct{}{}:
			defer func() { <-line.turn }()
		case <-ctx.Done():
			return refusal.New(refusal.Unavailable, "the state is still crossing the link from %s; ask again", host)
		}
		if shared := p.fetched.get(key); len(shared) >= len(data) {
			data = shared
		} else {
			data = slices.Clip(data) // It was dropped, and another reader may have more of the same array.
		}
		if len(data) >= int(whole.Size) {
			return nil
		}
		began := time.Now()
		piece, err := ask(&pb.StatePiece{Digest: whole.Digest, Offset: uint32(len(data)), Size: uint32(size)})
		if err != nil {
			return err
		} else if len(piece) == 0 {
			return refusal.New(refusal.Internal, "%s gave an empty piece of a state", host)
		}
		data = append(data, piece...)
		p.fetched.put(key, data)
		line.arrived.Add(1)
		size = min(max(size*int(pieceTime)/int(max(time.Since(began), pieceTime/4)), leastPiece), largestPiece)
		return nil
	}
	for len(data) < int(whole.Size) {
		if err := next(); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// stateCopies drops the longest unwanted when it is full.
type stateCopies struct {
	mu     sync.Mutex
	copies map[string]*stateCopy
	bytes  int
}

type stateCopy struct {
	data     []byte
	wantedAt time.Time
	expiry   *time.Timer
}

func (s *stateCopies) get(key string) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := s.copies[key]
	if kept == nil {
		return nil
	}
	kept.wantedAt = time.Now()
	kept.expiry.Reset(keepStateFor)
	return kept.data
}

func (s *stateCopies) put(key string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.drop(key); s.copies == nil {
		s.copies = map[string]*stateCopy{}
	}
	for s.bytes+len(data) > keptStateBytes && len(s.copies) > 0 {
		var oldest string
		for other, kept := range s.copies {
			if oldest == "" || kept.wantedAt.Before(s.copies[oldest].wantedAt) {
				oldest = other
			}
		}
		s.drop(oldest)
	}
	s.bytes += len(data)
	s.copies[key] = &stateCopy{data, time.Now(), time.AfterFunc(keepStateFor, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.drop(key)
	})}
}

func (s *stateCopies) drop(key string) {
	if kept := s.copies[key]; kept != nil {
		kept.expiry.Stop()
		s.bytes -= len(kept.data)
		delete(s.copies, key)
	}
}
