package gateway

import "encoding/binary"

// The parts of HTTP/2 and gRPC that frameMeter needs.
const (
	prefaceBytes       = 24
	frameHeaderBytes   = 9
	messageHeaderBytes = 5

	dataFrame  = 0
	resetFrame = 3
	endStream  = 0x1
	padded     = 0x8

	// frameOverhead charges a frame for its slot, so that tiny ones are bounded too.
	frameOverhead = 128
)

// frameMeter watches the bytes that a gRPC server reads, and counts those of messages
// that are not yet whole. grpc-go bounds these for each stream, but not in all, and does not tell.
type frameMeter struct {
	header [frameHeaderBytes]byte
	have   int
	// data and then skip are what is left of the current frame.
	data, skip int
	padNext    bool
	// current is the message of the current frame's stream, and partial has those of the others.
	current message
	partial map[uint32]message
	total   int
}

// message is one that has begun to arrive.
type message struct{ headerSeen, missing, charged int }

func newFrameMeter() *frameMeter {
	return &frameMeter{skip: prefaceBytes, partial: map[uint32]message{}}
}

// scan takes the next bytes of the connection, and returns by how much the count has changed.
func (m *frameMeter) scan(p []byte) int {
	before := m.total
	for len(p) > 0 {
		n := 1
		switch {
		case m.padNext:
			m.skip = min(int(p[0]), m.data-1)
			m.padNext, m.data = false, m.data-1-m.skip
		case m.data > 0:
			n = min(m.data, len(p))
			m.data -= n
			m.take(p[:n])
		case m.skip > 0:
			n = min(m.skip, len(p))
			m.skip -= n
		default:
			n = copy(m.header[m.have:], p)
			if m.have += n; m.have == frameHeaderBytes {
				m.beginFrame()
			}
		}
		if p = p[n:]; m.have == frameHeaderBytes && m.data+m.skip == 0 {
			m.endFrame()
		}
	}
	return m.total - before
}

func (m *frameMeter) stream() uint32 { return binary.BigEndian.Uint32(m.header[5:]) &^ (1 << 31) }

func (m *frameMeter) beginFrame() {
	m.current = m.partial[m.stream()]
	length := int(binary.BigEndian.Uint32(m.header[:]) >> 8)
	if m.header[3] != dataFrame {
		m.skip = length
		return
	}
	m.data, m.padNext = length, length > 0 && m.header[4]&padded != 0
	if m.current.headerSeen > 0 {
		m.charge(frameOverhead)
	}
}

func (m *frameMeter) endFrame() {
	if m.have = 0; m.header[3] == resetFrame || m.header[3] == dataFrame && m.header[4]&endStream != 0 {
		m.settle()
	}
	if m.current.headerSeen == 0 {
		delete(m.partial, m.stream())
	} else {
		m.partial[m.stream()] = m.current
	}
}

func (m *frameMeter) take(data []byte) {
	for now := &m.current; len(data) > 0; {
		n := 1
		switch {
		case now.headerSeen == 0:
			now.headerSeen++
			m.charge(frameOverhead)
		case now.headerSeen < messageHeaderBytes:
			now.headerSeen, now.missing = now.headerSeen+1, now.missing<<8|int(data[0])
		default:
			n = min(now.missing, len(data))
			now.missing -= n
		}
		m.charge(n)
		if data = data[n:]; now.headerSeen == messageHeaderBytes && now.missing == 0 {
			m.settle()
		}
	}
}

func (m *frameMeter) charge(bytes int) {
	m.current.charged, m.total = m.current.charged+bytes, m.total+bytes
}

func (m *frameMeter) settle() { m.total, m.current = m.total-m.current.charged, message{} }
