package shard

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// A batch's format names the rules by which its commands are judged. See formats.go.
const (
	// FirstFormat is the first release's.
	FirstFormat = version.First
	// BatchFormat is the newest that this version applies.
	BatchFormat = version.Current
)

// knownSince gives the first format that has each field of pb.Command, by its number, or 0.
var knownSince = func() (since [256]uint32) {
	fields := new(pb.Command).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		since[fields.Get(i).Number()] = schema.FieldSince(fields.Get(i))
	}
	return since
}()

// newerCommand screens the inside of commands until an upgrade is finished.
var newerCommand = schema.Each(schema.ForLog, new(pb.Command))

// unknownField returns the first field of an encoded command that a format lacks, or 0.
// What does not parse is left to the decoder, which every version refuses alike.
func unknownField(command []byte, format uint32) protowire.Number {
	for len(command) > 0 {
		number, _, size := protowire.ConsumeField(command)
		if size < 0 {
			return 0
		}
		if int(number) >= len(knownSince) || knownSince[number] == 0 || knownSince[number] > format {
			return number
		}
		command = command[size:]
	}
	return 0
}

// Screen refuses a command that may not go into a batch of a format, and otherwise returns nil.
// A replica halts on such a command, so a leader screens whatever it is sent.
func Screen(command []byte, format uint32) *pb.Result {
	if newer := newerCommand.Of(format).Newer(command); newer != "" {
		return refuse(refusal.AwaitsFinish(string(newer), schema.Since(newer)))
	}
	if number := unknownField(command, format); number != 0 {
		return refuse(invalid("the command has field %d, which version %d of the rules does not know", number, format))
	}
	return nil
}

// Rules is the newest format that the shard has applied. Its leaders never go back from it.
func (m *Machine) Rules() uint32 { return m.rules }

func (v *view) storedRules() uint32 {
	if row, found := v.get(rulesTable.key()); found {
		return uint32(decodeNumber(row))
	}
	return FirstFormat
}

// loadRules halts on a state that a later version made, such as a copy from an upgraded replica.
func (m *Machine) loadRules() {
	if m.rules = m.storedRules(); m.rules > BatchFormat {
		must(fmt.Errorf("the shard follows rules of format %d, and this version knows only up to %d", m.rules, BatchFormat))
	}
	m.indexesDestinations = destinationsAreIndexed.isIn(m.rules)
}

// adoptRules chooses the rules for a batch, or halts.
func (m *Machine) adoptRules(format uint32) {
	if format > BatchFormat {
		must(fmt.Errorf("the log holds a batch of format %d, and this version knows only up to %d", format, BatchFormat))
	}
	m.format = format
	if format > m.rules {
		if !oldDeliveriesAreSought.isIn(m.rules) && m.follows(oldDeliveriesAreSought) && m.upgraded() {
			m.put(upgradedTable.key(), nil)
		}
		if !usedKeysAreRechecked.isIn(m.rules) && m.follows(usedKeysAreRechecked) {
			m.beginRecheck()
		}
		if !m.indexesDestinations && m.follows(destinationsAreIndexed) {
			m.indexDestinations()
		}
		m.rules = format
		m.put(rulesTable.key(), encodeNumber(uint64(format)))
	}
}

// haltIfUnknown keeps this replica from refusing a command that others may know and apply.
// The first release's leaders screened nothing, and all its replicas refused what they did not know.
func (a *applying) haltIfUnknown(command []byte) {
	if number := unknownField(command, BatchFormat); number != 0 && a.follows(leadersScreen) {
		must(fmt.Errorf("the log holds a command with field %d, which this version does not know", number))
	}
}
