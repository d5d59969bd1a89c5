package edge

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// requestOverhead is about what a remembered request costs beyond its id and receipt.
const requestOverhead = 96

// requestMemory holds the newest request ids, with their receipts. Ages go by the tractor's
// running time, so neither a jump of the clock nor a night switched off adds to them.
// Like a shard, it keeps only the newest request of a lane.
type requestMemory struct {
	// Rows are encoded, since most are never read again.
	rows  map[requestKey]requestRow
	bytes int
}

// requestKey is a request's name, and whether that is a lane's.
type requestKey struct {
	name string
	lane bool
}

type requestRow struct {
	encoded            string
	at                 time.Duration
	position, sequence uint64
}

func keyOf(name string, sequence uint64) requestKey { return requestKey{name, sequence > 0} }

func (row requestRow) bytes(key requestKey) int {
	return len(key.name) + 1 + len(row.encoded) + requestOverhead
}

func (row requestRow) decode(key requestKey) *pb.Remembered {
	remembered := new(pb.Remembered)
	_ = remembered.UnmarshalVT([]byte(row.encoded)) // put encoded it.
	remembered.Id.Name = key.name
	return remembered
}

// get returns the newest request under an id's name, or nil.
func (m *requestMemory) get(name string, sequence uint64) *pb.Remembered {
	key := keyOf(name, sequence)
	if row, found := m.rows[key]; found {
		return row.decode(key)
	}
	return nil
}

// outcome is what a shard would say of an id. A rejected request counts as unknown.
func (m *requestMemory) outcome(name string, sequence uint64) *pb.Outcome {
	key := keyOf(name, sequence)
	row, found := m.rows[key]
	if !found || row.sequence < sequence {
		return nil
	}
	switch known := row.decode(key); {
	case known.Receipt.Status == tesselv1.Status_REJECTED:
		return nil
	case known.Id.Sequence > sequence, known.Receipt.Position == 0:
		return &pb.Outcome{Superseded: true}
	default:
		return &pb.Outcome{Receipt: known.Receipt, Digest: known.Digest}
	}
}

// passed reports whether a lane has gone on past a request. If the later one was rejected or spared, outcome knows of neither.
func (m *requestMemory) passed(name string, sequence uint64) bool {
	return m.rows[keyOf(name, sequence)].sequence > sequence
}

// add lets the first result of a request stand, unless that was lost.
func (m *requestMemory) add(r *pb.Remembered, now time.Duration) {
	if known := m.outcome(r.Id.Name, r.Id.Sequence); known == nil || known.Superseded && !m.passed(r.Id.Name, r.Id.Sequence) {
		m.put(keyOf(r.Id.Name, r.Id.Sequence), r, now-time.Duration(r.AgeSeconds)*time.Second)
	}
}

func (m *requestMemory) put(key requestKey, r *pb.Remembered, at time.Duration) {
	if m.rows == nil {
		m.rows = map[requestKey]requestRow{}
	}
	if old, found := m.rows[key]; found {
		m.bytes -= old.bytes(key)
	}
	// The name and the rest share their memory, which is not the entry's.
	rest := pb.Remembered{Id: &tesselv1.RequestID{Sequence: r.Id.Sequence}, Digest: r.Digest, Receipt: r.Receipt, Contested: r.Contested}
	both := make([]byte, len(key.name)+rest.SizeVT())
	_, _ = rest.MarshalToSizedBufferVT(both[copy(both, key.name):]) // It cannot fail with room for its size.
	text := string(both)
	key.name = text[:len(key.name)]
	row := requestRow{text[len(key.name):], at, r.Receipt.GetPosition(), r.Id.Sequence}
	m.rows[key] = row
	m.bytes += row.bytes(key)
}

func (m *requestMemory) remove(key requestKey) {
	if row, found := m.rows[key]; found {
		delete(m.rows, key)
		m.bytes -= row.bytes(key)
	}
}

var errAbandoned = refusal.New(refusal.Superseded, "the request has run, and its step was lost with abandoned servers")

// supersede keeps the requests that were saved from running again. Their rows are left with no position.
func (m *requestMemory) supersede() {
	for key, row := range m.rows {
		if r := row.decode(key); row.position > 0 && r.Receipt.Status != tesselv1.Status_REJECTED {
			r.Receipt = refusal.Receipt(errAbandoned)
			m.put(key, r, row.at)
		}
	}
}

// displaced reports whether supersede has taken a request's position. Its step may be among those that are left.
func (m *requestMemory) displaced(name string, sequence uint64) bool {
	row, found := m.rows[keyOf(name, sequence)]
	return found && row.position == 0 && row.sequence == sequence
}

// keepOnlyUnsaved forgets every answer that names a place in a history which was lost.
func (m *requestMemory) keepOnlyUnsaved() {
	for key, row := range m.rows {
		if row.position != 0 && row.decode(key).Receipt.Status != tesselv1.Status_REJECTED {
			m.remove(key)
		}
	}
}

// reject marks the requests that were answered after a position.
func (m *requestMemory) reject(after uint64) {
	for key, row := range m.rows {
		if r := row.decode(key); r.Receipt.Position > after && r.Receipt.ProvisionalRun != 0 {
			r.Receipt = rejected(r.Receipt)
			m.put(key, r, row.at)
		}
	}
}

// withdraw treats the answer at a position as rejected. The row stays, since it may be all that is known of a lane.
func (m *requestMemory) withdraw(id *tesselv1.RequestID, position uint64) {
	m.amend(id, position, func(r *pb.Remembered) { r.Receipt = rejected(r.Receipt) })
}

// contest notes that the request at a position has the id of another.
func (m *requestMemory) contest(id *tesselv1.RequestID, position uint64) {
	m.amend(id, position, func(r *pb.Remembered) { r.Contested = true })
}

func (m *requestMemory) amend(id *tesselv1.RequestID, position uint64, change func(*pb.Remembered)) {
	key := keyOf(id.Name, id.Sequence)
	if row, found := m.rows[key]; found && row.position == position {
		r := row.decode(key)
		change(r)
		m.put(key, r, row.at)
	}
}

// list returns each request as an encoded pb.Remembered.
func (m *requestMemory) list(now time.Duration) [][]byte {
	list := make([][]byte, 0, len(m.rows))
	rest := &pb.Remembered{Id: new(tesselv1.RequestID)}
	for key, row := range m.rows {
		rest.Id.Name, rest.AgeSeconds = key.name, uint32((now-row.at)/time.Second)
		// Encoded messages that are joined decode as one.
		list = append(list, append(pb.Encode(rest), row.encoded...))
	}
	return list
}
