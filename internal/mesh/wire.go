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
	kindPiece   // part of a large data frame, between whose pieces other frames may come
	kindLastPiece
)

// briskBeat, in a heartbeat's channel byte, promises a frame at every brisk tick until the next heartbeat.
const briskBeat Channel = 1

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
	// pieces is the start of a large frame.
	pieces []byte
}

// next returns the next whole frame.
func (r *frameReader) next() (frame, error) {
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
	_, err := io.ReadFull(r.from, f.body)
	return f, err
}
