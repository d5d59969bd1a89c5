package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// fill gives every field a value of its own, so that a field which is added later is tested too.
func fill(t *testing.T, m protoreflect.Message) {
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		number := 7000 + uint32(field.Number())
		var value protoreflect.Value
		switch field.Kind() {
		case protoreflect.MessageKind:
			if field.IsList() {
				fill(t, m.Mutable(field).List().AppendMutable().Message())
			} else {
				fill(t, m.Mutable(field).Message())
			}
			continue
		case protoreflect.EnumKind:
			value = protoreflect.ValueOfEnum(1)
		case protoreflect.BoolKind:
			value = protoreflect.ValueOfBool(true)
		case protoreflect.StringKind:
			value = protoreflect.ValueOfString(fmt.Sprint("text", number))
		case protoreflect.BytesKind:
			value = protoreflect.ValueOfBytes(fmt.Append(nil, number))
		case protoreflect.Uint32Kind:
			value = protoreflect.ValueOfUint32(number)
		case protoreflect.Int64Kind:
			value = protoreflect.ValueOfInt64(int64(number))
		case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
			value = protoreflect.ValueOfUint64(uint64(number))
		default:
			t.Fatalf("teach fill the kind of %s", field.FullName())
		}
		if field.IsList() {
			m.Mutable(field).List().Append(value)
		} else {
			m.Set(field, value)
		}
	}
}

// decodeReceipt reads JSON, in which an HTTP error has its refusal's fields at the top.
func decodeReceipt(t *testing.T, text []byte) *tesselv1.Receipt {
	fields, refused := map[string]json.RawMessage{}, map[string]json.RawMessage{}
	require.NoError(t, json.Unmarshal(text, &fields), string(text))
	for name, value := range fields {
		if new(tesselv1.Refusal).ProtoReflect().Descriptor().Fields().ByTextName(name) != nil {
			refused[name] = value
			delete(fields, name)
		}
	}
	if len(refused) > 0 {
		fields["refusal"], _ = json.Marshal(refused)
	}
	text, _ = json.Marshal(fields)
	receipt := new(tesselv1.Receipt)
	require.NoError(t, apijson.Unmarshal(text, receipt))
	return receipt
}

func TestEachFieldOfAReceiptReachesEachInterface(t *testing.T) {
	for _, ending := range []tesselv1.Status{tesselv1.Status_PROVISIONAL, tesselv1.Status_REFUSED} {
		t.Run(ending.String(), func(t *testing.T) {
			want := new(tesselv1.Receipt)
			fill(t, want.ProtoReflect())
			want.Status, want.Refusal.RetryAfterMs = ending, 0
			if ending != tesselv1.Status_REFUSED {
				want.Refusal = nil
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			address := listener.Addr().String()
			backend, _ := gatewaytest.Serve(t, gatewaytest.NewSite(), &tesselv1.Routes{Site: "north"}, listener)
			backend.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) { done(want.CloneVT()) })
			backend.OnQuery(func(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
				return &pb.Answer{Answer: &pb.Answer_Outcome{Outcome: &pb.Outcome{Receipt: want}}}, nil
			})
			check := func(way string, got *tesselv1.Receipt) {
				require.True(t, proto.Equal(want, got), "%s gives\n%v, not\n%v", way, got, want)
			}
			request := &tesselv1.SendRequest{Subject: "north/log/a", Command: "c", RequestId: want.RequestId}

			conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
			require.NoError(t, err)
			defer conn.Close()
			got, err := tesselv1.NewSubjectsClient(conn).Send(t.Context(), request)
			if err != nil {
				got = status.Convert(err).Details()[1].(*tesselv1.Receipt)
			}
			check("gRPC", got)

			c, err := client.New([]string{address})
			require.NoError(t, err)
			defer c.Close()
			got, _ = c.Send(t.Context(), request)
			check("the Go client, by its stream", got)

			for _, call := range [][3]string{
				{http.MethodPost, "/v1/subjects/north/log/a", `{"command":"c","request_id":"r"}`},
				{http.MethodGet, "/v1/outcomes/north/log/a?request_id=r"},
			} {
				request, err := http.NewRequestWithContext(t.Context(), call[0], "http://"+address+call[1], strings.NewReader(call[2]))
				require.NoError(t, err)
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				body, err := io.ReadAll(response.Body)
				require.NoError(t, errors.Join(err, response.Body.Close()))
				check(call[1], decodeReceipt(t, body))
			}

			for _, command := range []string{"subject send north/log/a c --id ", "subject outcome north/log/a "} {
				line := strings.Fields(command + want.RequestId + " --server " + address)
				var asJSON, inWords bytes.Buffer
				Run(t.Context(), append(line, "--json"), nil, &asJSON, io.Discard)
				check(command, decodeReceipt(t, asJSON.Bytes()))
				Run(t.Context(), line, nil, &inWords, &inWords)
				require.Contains(t, strings.ToLower(inWords.String()), "provisional", command)
			}
		})
	}
}
