package shard

import (
	"bytes"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// No key may be forgotten, so the rows about keys leave the live state for sealed files. The log cuts them into generations,
// every replica makes the same files of one, and the log then seals it, which drops its rows. journal/sealed-keys.md has the reasons.
//
// Until a shard's first cut those rows are in their own tables, as every earlier format has them. It then sheds them into the open generation.

// The levels of the segments that hold keys. Their ranges count generations, where one that fills several files counts as several.
const (
	// KeysLevel has each generation's rows.
	KeysLevel = 32
	// DigestsLevel has their digests, and each level above merges those of the one below.
	DigestsLevel = KeysLevel + 1
)

// shedRows is how many rows one step sheds, in a few milliseconds.
const shedRows = 512

// rowsIn is how many rows a value counts as. A card may weigh as much as hundreds of keys.
func rowsIn(value []byte) uint64 { return 1 + uint64(len(value))/128 }

// SealsKeys reports whether a shard that follows these rules takes pb.KeyStep.
func SealsKeys(rules uint32) bool { return keysAreSealed.isIn(rules) }

// ChecksReadings reports whether replicas check what a batch of this format says of the sealed keys.
func ChecksReadings(format uint32) bool { return readingsAreChecked.isIn(format) }

// KeyGenerations is how far a shard has come in sealing its keys.
type KeyGenerations struct {
	// Open takes new rows, and is 0 until the first cut. Those from 1 through Sealed are in files.
	Open, Sealed uint64
	// CutID is that of the last cut, and SealedID that of the cut which ended generation Sealed.
	// A restore or an abandonment uses numbers again, but no id.
	CutID, SealedID uint64
	// Rows is about how many the open generation has.
	Rows uint64
	// shedFrom is the first key that is yet to be shed, or empty.
	shedFrom string
}

// AwaitsSeal says that generation Sealed+1 is cut, and so will not change.
func (g KeyGenerations) AwaitsSeal() bool { return g.Open > g.Sealed+1 }

// Sheds says that there may be rows from before the first cut.
func (g KeyGenerations) Sheds() bool { return g.shedFrom != "" }

// KeyGenerations is as the last batch left them.
func (m *Machine) KeyGenerations() KeyGenerations { return m.history.keys }

func (r *rowReader) keyGenerations() (g KeyGenerations) {
	row, found := r.get(generationsTable.key())
	if !found {
		return g
	}
	for _, number := range g.numbers() {
		*number, row = cutNumber(row)
	}
	g.shedFrom = string(row)
	return g
}

func (g *KeyGenerations) numbers() []*uint64 {
	return []*uint64{&g.Open, &g.Sealed, &g.CutID, &g.SealedID, &g.Rows}
}

func (m *Machine) saveKeyGenerations() {
	row := keyRoom()
	for _, number := range m.history.keys.numbers() {
		row = row.number(*number)
	}
	m.put(generationsTable.key(), row.last(m.history.keys.shedFrom))
}

// stepKeys does nothing with a step that is out of turn.
func (m *Machine) stepKeys(step *pb.KeyStep) *tesselv1.Refusal {
	if !m.follows(keysAreSealed) {
		return errUnknownCommand
	}
	g := &m.history.keys
	switch s := step.GetStep().(type) {
	case *pb.KeyStep_Cut:
		m.cutKeys(s.Cut)
	case *pb.KeyStep_Shed:
		m.shedKeys()
	case *pb.KeyStep_Seal:
		m.sealKeys(s.Seal)
	case *pb.KeyStep_Recheck:
		m.noteRecheck(s.Recheck)
	case *pb.KeyStep_Merged:
		if s.Merged.GetLevel() > DigestsLevel && m.history.follows(s.Merged) {
			m.addSegment(s.Merged)
		}
	}
	m.note(generationsTable, "", g.shedFrom, g.Open, g.Sealed, g.Rows)
	return nil
}

func (m *Machine) cutKeys(cut *pb.KeyCut) {
	g := &m.history.keys
	if cut.GetGeneration() != g.Open || g.AwaitsSeal() {
		return
	}
	// A deferred row belongs to the generation in which it was changed.
	m.writeBack(Everything)
	if g.Open == 0 {
		g.shedFrom = string(keyTables()[0])
	}
	g.Open, g.CutID, g.Rows = g.Open+1, cut.GetId(), 0
	m.keys.filter.begin(g.Open)
}

func (m *Machine) sealKeys(seal *pb.KeySeal) {
	g, after := &m.history.keys, m.history.covered(KeysLevel)
	if !g.AwaitsSeal() || seal.GetCutId() != g.CutID || len(seal.GetRows()) == 0 || len(seal.Rows) != len(seal.Digests) {
		return
	}
	var files []*pb.Segment
	for n, rows := range seal.Rows {
		for i, file := range []*pb.Segment{rows, seal.Digests[n]} {
			if file.GetLevel() != uint32(KeysLevel+i) || file.After != after || file.Through != after+1 || !namesAFile(file) {
				return
			}
			files = append(files, file)
		}
		after++
	}
	for _, file := range files {
		m.addSegment(file)
	}
	g.Sealed, g.SealedID = g.Sealed+1, g.CutID
	m.discard(generationTable.key(), generationTable.key().number(g.Open))
}

// keyTables gives the first key of each table whose rows are sealed, in order. The rows under no idempotency key stay.
func keyTables() []rowKey {
	return []rowKey{keyedTable.of("").end(), deniedTable.key(), ownerTable.key()}
}

// scanUncut visits the rows that are in no generation, from a key on.
func (r *rowReader) scanUncut(from string, visit func(key, value []byte) bool) {
	more := true
	for _, first := range keyTables() {
		if start, end := max(from, string(first)), first[:1].end(); more && start < string(end) {
			r.scan(rowKey(start), end, func(key, value []byte) bool {
				more = visit(key, value)
				return more
			})
		}
	}
}

func (m *Machine) shedKeys() {
	g, next := &m.history.keys, ""
	if !g.Sheds() {
		return
	}
	var keys, values [][]byte
	var rows uint64
	m.scanUncut(g.shedFrom, func(key, value []byte) bool {
		if rows >= shedRows {
			next = string(key)
			return false
		}
		keys, values = append(keys, bytes.Clone(key)), append(values, bytes.Clone(value))
		rows += rowsIn(value)
		return true
	})
	for i, key := range keys {
		m.remove(key)
		if table(key[0]) != keyedTable {
			m.keys.filter.add(g.Open, bitsOf(key))
		}
		m.put(g.place(keyRoom(), key), values[i])
	}
	g.shedFrom, g.Rows = next, g.Rows+rows
}

// HasUncutKeys reports whether a first cut would have any rows to shed.
func HasUncutKeys(tables Reader) (has bool, err error) {
	err = guard(func() {
		viewOf(tables).scanUncut("", func(_, _ []byte) bool {
			has = true
			return false
		})
	})
	return has, err
}

// LiveRows lists what the rows of each generation that is not sealed start with. Among a slice's keys, that stands for them all.
func (g KeyGenerations) LiveRows() (starts [][]byte) {
	for generation := g.Sealed + 1; generation <= g.Open; generation++ {
		starts = append(starts, generationTable.key().number(generation))
	}
	return starts
}

// ScanCut visits, in order, the rows of a generation that is cut. None of those is deferred. visit keeps neither argument.
func ScanCut(tables Reader, generation uint64, visit func(key, value []byte) bool) error {
	return guard(func() { viewOf(tables).scanUnder(generationTable.key().number(generation), visit) })
}
