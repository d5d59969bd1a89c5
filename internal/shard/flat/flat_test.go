package flat

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard/damage"
)

// setAtRandom gives a field a value other than zero. It goes by the schema, so it covers the fields that are added later.
func setAtRandom(m protoreflect.Message, field protoreflect.FieldDescriptor, random *rand.Rand) {
	var value protoreflect.Value
	switch n := random.Uint64()>>random.IntN(64) | 1; field.Kind() {
	case protoreflect.MessageKind:
		if field.IsList() {
			value = m.Mutable(field).List().NewElement()
		} else {
			value = m.Mutable(field)
		}
		setAtRandom(value.Message(), value.Message().Descriptor().Fields().Get(0), random)
	case protoreflect.BoolKind:
		value = protoreflect.ValueOfBool(true)
	case protoreflect.EnumKind:
		value = protoreflect.ValueOfEnum(protoreflect.EnumNumber(1 + n%4))
	case protoreflect.StringKind:
		value = protoreflect.ValueOfString(string(make([]byte, n%200)))
	case protoreflect.BytesKind:
		value = protoreflect.ValueOfBytes(make([]byte, n%200))
	case protoreflect.Int64Kind:
		value = protoreflect.ValueOfInt64(int64(n))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		value = protoreflect.ValueOfUint32(uint32(n))
	default:
		value = protoreflect.ValueOfUint64(n)
	}
	if field.IsList() {
		m.Mutable(field).List().Append(value)
	} else {
		m.Set(field, value)
	}
}

func setSome(m protoreflect.Message, count int, random *rand.Rand) {
	for range count {
		fields := m.Descriptor().Fields()
		setAtRandom(m, fields.Get(random.IntN(fields.Len())), random)
	}
}

func TestAFlatSubjectEncodesAsItsRow(t *testing.T) {
	random, flat := rand.New(rand.NewPCG(1, 2)), new(Subject)
	for range 5000 {
		row := new(pb.SubjectRow)
		setSome(row.ProtoReflect(), random.IntN(30), random)
		flat.Parse(pb.Encode(row))
		require.Equal(t, string(pb.Encode(row)), string(flat.AppendTo(nil)), "%v", row)
		numbers := reflect.ValueOf(flat.subjectNumbers)
		for _, field := range reflect.VisibleFields(numbers.Type()) {
			if !field.Anonymous {
				require.True(t, reflect.ValueOf(row).Elem().FieldByName(field.Name).Equal(numbers.FieldByIndex(field.Index)), field.Name)
			}
		}
		row.Opened, flat.Opened = row.Opened+1, flat.Opened+1
		if random.IntN(4) == 0 {
			row.Retiring, flat.Retiring = !row.Retiring, !flat.Retiring
		}
		if random.IntN(2) == 0 {
			row.PinnedTo, flat.Rare().PinnedTo = row.PinnedTo+"x", flat.Rare().PinnedTo+"x"
		}
		require.Equal(t, string(pb.Encode(row)), string(flat.AppendTo(nil)), "%v", row)
	}
}

func TestAFlatSubjectNoticesARowThatIsCutShort(t *testing.T) {
	for _, row := range []*pb.SubjectRow{{Epoch: 1 << 20}, {Run: 1}, {PinnedTo: "host"}, {MarkedAt: 1}} {
		for encoded := pb.Encode(row); len(encoded) > 1; {
			encoded = encoded[:len(encoded)-1]
			require.ErrorIs(t, damage.Guard(func() { new(Subject).Parse(encoded) }), damage.ErrDamaged)
		}
	}
}

func releasedRecord() *commitment.Record {
	record := &commitment.Record{Commitment: new(tesselv1.Commitment), Ordinal: 1, FoldBefore: 4}
	entry := &tesselv1.Entry{Run: 1, Epoch: 1, Position: 1}
	release := &commitment.Change{Id: "c", Change: &tesselv1.CommitmentChange_Release{Release: true}, KeySpelling: 1, SentTo: 2, System: "cranes", FirstCallUnixMs: 3, ReportWithinMs: 4}
	commitment.Apply(record, nil, "s/log/a", commitment.Promise("c", &tesselv1.Promise{Action: "crane", Repeat: tesselv1.Repeat_DEDUPLICATED, LooksUp: "key", After: "b"}), entry)
	commitment.Apply(record, nil, "s/log/a", release, entry)
	return record
}

func TestAFlatCommitmentLosesNoField(t *testing.T) {
	random, parts, usual := rand.New(rand.NewPCG(1, 2)), new(Parts), 0
	var flat Commitment
	for range 5000 {
		record := releasedRecord()
		c := record.Commitment
		for _, m := range []protoreflect.ProtoMessage{record, c, c.Promise, c.Release} {
			setSome(m.ProtoReflect(), random.IntN(2), random)
		}
		if flat = Flatten(flat, record, 4<<10); flat.numbers().usual {
			usual++
		}
		require.Equal(t, pb.Encode(record), pb.Encode(parts.Unflatten(flat)), "%v", record)
	}
	require.InDelta(t, 2500, usual, 1000)
}

// One that is not usual is held all the same, but is encoded and decoded whole at each step.
func TestAReleaseToAnOutsideSystemStaysInMemory(t *testing.T) {
	record, parts := releasedRecord(), new(Parts)
	require.True(t, isUsual(record))
	flat := Flatten(nil, record, 4<<10)
	require.Zero(t, testing.AllocsPerRun(10, func() { parts.Unflatten(Flatten(flat, record, 4<<10)) }))
	require.Equal(t, "cranes", parts.commitment.System)
}
