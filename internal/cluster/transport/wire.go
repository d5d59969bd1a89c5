package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
)

// A frame is a big-endian 32-bit length, a kind, a channel, then the body.
const headerSize = 6

type kind uint8

const (
	kindHandshake kind = iota // the channel byte holds the form of the handshake
	kindData
	kindStatus
	kindHearing // a heartbeat: the sender hears the receiver
	kindDeaf    // a heartbeat: it does not
	kindLoss    // frames were dropped at this point
	kindPiece   // part of a large data frame, between whose pieces other frames may come
	kindLastPiece
	kindPing // asks for a kindEcho with its body, on a link that has stamps
	kindEcho
)

// The bits of a heartbeat's channel byte. Each holds until the next heartbeat.
const (
	// briskBeat promises a frame at every brisk tick.
	briskBeat Channel = 1 << iota
	// backedUpBeat says that the receiver's frames arrive more slowly than it writes them.
	backedUpBeat
	// overloadedBeat asks for overloadedPatience.
	overloadedBeat
)

type frame struct {
	kind    kind
	channel Channel
	body    []byte
	// buffer is set if the body is in one of copyBuffers.
	buffer *[]byte
}

func dataFrame(ch Channel, body []byte) frame { return frame{kind: kindData, channel: ch, body: body} }

// copyBuffers spares the collector a copy of all that Raft sends.
var copyBuffers = sync.Pool{New: func() any { return new([]byte) }}

func copiedFrame(ch Channel, body []byte) frame {
	buffer := copyBuffers.Get().(*[]byte)
	*buffer = append((*buffer)[:0], body...)
	return frame{kind: kindData, channel: ch, body: *buffer, buffer: buffer}
}

// release follows the last use of the body.
func (f frame) release() {
	if f.buffer != nil {
		copyBuffers.Put(f.buffer)
	}
}

func (f frame) size() int { return headerSize + len(f.body) }

func (f frame) appendHeader(to []byte) []byte {
	return append(binary.BigEndian.AppendUint32(to, uint32(len(f.body))), byte(f.kind), byte(f.channel))
}

// frameReader reads frames of at most limit bytes, and never reads ahead.
type frameReader struct {
	from   io.Reader
	limit  uint32
	header [headerSize]byte
	// pieces is the start of a large frame.
	pieces []byte
	// partway, if there is one, is set while only part of a frame has come.
	partway *atomic.Bool
}

// next returns the next whole frame.
func (r *frameReader) next() (frame, error) {
	r.notePartway(false)
	for {
		f, err := r.read()
		if err != nil || f.kind != kindPiece && f.kind != kindLastPiece {
			return f, err
		}
		if len(r.pieces)+len(f.body) > int(r.limit) {
			return frame{}, r.tooLarge()
		}
		r.pieces = append(r.pieces, f.body...)
		if f.kind == kindLastPiece {
			f.kind, f.body, r.pieces = kindData, r.pieces, nil
			return f, nil
		}
	}
}

func (r *frameReader) notePartway(inBody bool) {
	if partway := inBody || len(r.pieces) > 0; r.partway != nil && r.partway.Load() != partway {
		r.partway.Store(partway)
	}
}

func (r *frameReader) tooLarge() error {
	return fmt.Errorf("%w: a frame is over the limit of %d bytes", errProtocol, r.limit)
}

func (r *frameReader) read() (frame, error) {
	if _, err := io.ReadFull(r.from, r.header[:]); err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(r.header[:])
	if length > r.limit {
		return frame{}, r.tooLarge()
	}
	f := frame{kind: kind(r.header[4]), channel: Channel(r.header[5]), body: make([]byte, length)}
	r.notePartway(true)
	_, err := io.ReadFull(r.from, f.body)
	return f, err
}
