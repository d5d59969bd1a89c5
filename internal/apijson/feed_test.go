package apijson_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/apijson"
)

// fill sets fields at random. It finds them by reflection, so it covers those that are added later.
func fill(random *rand.Rand, m protoreflect.Message) {
	texts := []string{"", "a,", "é<\u2028\x7f", "a b", "b/c", "000", "\"", "\\\n"}
	data := []string{"", "1", " 1", "{ \"a\": [1, \"b \\\" c\"] }", "\xff", "null", "[,"}
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		rare := field.Message() != nil && !map[protoreflect.Name]bool{"entries": true, "entry": true, "time": true, "request": true, "id": true, "events": true}[field.Name()]
		switch kind := field.Kind(); {
		case random.IntN(5) == 0 || rare && random.IntN(20) > 0:
		case field.IsList() && field.Message() != nil:
			for range random.IntN(4) {
				fill(random, m.Mutable(field).List().AppendMutable().Message())
			}
		case field.IsList():
		case field.Message() != nil && field.Message().Name() == "Timestamp":
			at := &timestamppb.Timestamp{Seconds: random.Int64N(1<<31) * 10, Nanos: []int32{0, 1, 1000, 1e6, 1e8, 1_000_001}[random.IntN(6)]}
			m.Set(field, protoreflect.ValueOfMessage(at.ProtoReflect()))
		case field.Message() != nil:
			fill(random, m.Mutable(field).Message())
		case kind == protoreflect.StringKind:
			m.Set(field, protoreflect.ValueOf(texts[random.IntN(1+random.IntN(len(texts)))]))
		case kind == protoreflect.BytesKind:
			m.Set(field, protoreflect.ValueOf([]byte(data[random.IntN(len(data))])))
		case kind == protoreflect.Uint64Kind || kind == protoreflect.Fixed64Kind:
			m.Set(field, protoreflect.ValueOf(random.Uint64()))
		case kind == protoreflect.Uint32Kind:
			m.Set(field, protoreflect.ValueOf(random.Uint32()))
		case kind == protoreflect.BoolKind:
			m.Set(field, protoreflect.ValueOf(true))
		}
	}
}

func TestAFeedPageIsWrittenAsAnyMessageIs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		page := new(tesselv1.FeedPage)
		fill(random, page.ProtoReflect())
		want, err := apijson.Marshal(page)
		require.NoError(t, err)
		got, err := apijson.MarshalFeedPage(page)
		require.NoError(t, err)
		require.Equal(t, string(want), string(got))
	}
}
