package pb

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// The fields of an Entry that a replay needs.
const (
	entryPosition = 1
	entryRun      = 3
	entryTime     = 4
	entryEvents   = 7
	entryRetires  = 14
	entryNewForm  = 77
	timeSeconds   = 1
)

// DecodeRecorded decodes only what a replay needs of an entry: its position, run, second, events, NewForm and whether it retires.
// It reuses the entry's time and events, which then point into raw.
func DecodeRecorded(entry *tesselv1.Entry, raw []byte) error {
	if entry.Time == nil {
		entry.Time = new(timestamppb.Timestamp)
	}
	entry.Position, entry.Run, entry.Time.Seconds, entry.Events, entry.NewForm, entry.Retires = 0, 0, 0, entry.Events[:0], false, nil
	for len(raw) > 0 {
		number, value, bytes, rest, err := cutField(raw)
		switch raw = rest; {
		case err != nil:
		case number == entryPosition:
			entry.Position = value
		case number == entryRun:
			entry.Run = value
		case number == entryNewForm:
			entry.NewForm = value != 0
		case number == entryRetires:
			entry.Retires = new(tesselv1.Retirement)
		case number == entryTime:
			if first, seconds, _, _, _ := cutField(bytes); first == timeSeconds {
				entry.Time.Seconds = int64(seconds)
			}
		case number == entryEvents:
			err = addEvent(entry).UnmarshalVTUnsafe(bytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func addEvent(entry *tesselv1.Entry) *tesselv1.Event {
	last := len(entry.Events)
	entry.Events = slices.Grow(entry.Events, 1)[:last+1]
	if entry.Events[last] == nil {
		entry.Events[last] = new(tesselv1.Event)
	}
	*entry.Events[last] = tesselv1.Event{}
	return entry.Events[last]
}

// cutField takes a message's first field, which has either a value or bytes.
func cutField(raw []byte) (number protowire.Number, value uint64, bytes, rest []byte, _ error) {
	number, sort, size := protowire.ConsumeTag(raw)
	if size < 0 {
		return 0, 0, nil, nil, protowire.ParseError(size)
	}
	switch raw = raw[size:]; sort {
	case protowire.VarintType:
		value, size = protowire.ConsumeVarint(raw)
	case protowire.Fixed64Type:
		value, size = protowire.ConsumeFixed64(raw)
	case protowire.BytesType:
		bytes, size = protowire.ConsumeBytes(raw)
	default:
		size = protowire.ConsumeFieldValue(number, sort, raw)
	}
	if size < 0 {
		return 0, 0, nil, nil, protowire.ParseError(size)
	}
	return number, value, bytes, raw[size:], nil
}
