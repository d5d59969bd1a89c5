package apijson_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/api/apijson"
)

// apiMessages lists every message of the API, so that those which are added later are covered.
func apiMessages() (types []protoreflect.MessageType) {
	protoregistry.GlobalTypes.RangeMessages(func(t protoreflect.MessageType) bool {
		if t.Descriptor().ParentFile().Package() == "tessel.v1" {
			types = append(types, t)
		}
		return true
	})
	return types
}

// fill sets fields at random. No bytes are JSON.
func fill(random *rand.Rand, m protoreflect.Message, depth int) {
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case random.IntN(3) == 0 || depth == 0 && field.Message() != nil:
		case field.IsMap():
			for pairs, text := m.Mutable(field).Map(), protoreflect.ValueOf(""); random.IntN(3) > 0 && pairs.Len() < 3; {
				pairs.Set(anyValue(random, field, text, depth).MapKey(), anyValue(random, field, text, depth))
			}
		case field.IsList():
			for list := m.Mutable(field).List(); random.IntN(3) > 0 && list.Len() < 3; {
				list.Append(anyValue(random, field, list.NewElement(), depth))
			}
		default:
			m.Set(field, anyValue(random, field, m.NewField(field), depth))
		}
	}
}

func anyValue(random *rand.Rand, field protoreflect.FieldDescriptor, zero protoreflect.Value, depth int) protoreflect.Value {
	texts := []string{"", "a,", "é<\u2028\x7f", "a b", "000", "\"", "\\\n\x01\b", strings.Repeat("long", 50)}
	number := random.Uint64() >> random.IntN(65)
	switch zero.Interface().(type) {
	case string:
		return protoreflect.ValueOf(texts[random.IntN(len(texts))])
	case []byte:
		return protoreflect.ValueOf([]byte("\xff" + texts[random.IntN(len(texts))]))
	case bool:
		return protoreflect.ValueOf(number%2 == 0)
	case uint64:
		return protoreflect.ValueOf(number)
	case int64:
		return protoreflect.ValueOf(int64(number))
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case int32:
		return protoreflect.ValueOf(int32(number))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(random.IntN(9) - 1))
	}
	if field.Message().Name() == "Timestamp" {
		at := &timestamppb.Timestamp{Seconds: (random.Int64N(1<<31) - 1<<20) * 10, Nanos: []int32{0, 1, 1000, 1e6, 1e8, 1_000_001}[random.IntN(6)]}
		return protoreflect.ValueOfMessage(at.ProtoReflect())
	}
	fill(random, zero.Message(), depth-1)
	return zero
}

func TestEveryMessageIsWrittenAndReadAsProtojsonDoes(t *testing.T) {
	for _, messageType := range apiMessages() {
		random := rand.New(rand.NewPCG(1, 2))
		for range 50 {
			m := messageType.New().Interface()
			fill(random, m.ProtoReflect(), 3)
			for _, options := range []protojson.MarshalOptions{{UseProtoNames: true}, {Multiline: true, UseEnumNumbers: true}} {
				text, err := options.Marshal(m)
				require.NoError(t, err)
				text = bytes.ReplaceAll(text, []byte(`"data":`), []byte(`"data_base64":`))
				read := messageType.New().Interface()
				require.NoError(t, apijson.Unmarshal(text, read))
				require.True(t, proto.Equal(m, read), "%s", text)
				if options.UseProtoNames {
					var want bytes.Buffer
					require.NoError(t, json.Compact(&want, text))
					got, err := apijson.Marshal(m)
					require.NoError(t, err)
					require.Equal(t, want.String(), string(got))
				}
			}
		}
	}
}
