package mesh

import (
	"encoding/binary"
	"fmt"
	"io"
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
)

type frame struct {
	kind    kind
	channel Channel
	body    []byte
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
}

func (r *frameReader) next() (frame, error) {
	if _, err := io.ReadFull(r.from, r.header[:]); err != nil {
		return frame{}, err
	}
	length := binary.BigEndian.Uint32(r.header[:])
	if length > r.limit {
		return frame{}, fmt.Errorf("%w: a frame is over the limit of %d bytes", errProtocol, r.limit)
	}
	f := frame{kind: kind(r.header[4]), channel: Channel(r.header[5]), body: make([]byte, length)}
	_, err := io.ReadFull(r.from, f.body)
	return f, err
}
