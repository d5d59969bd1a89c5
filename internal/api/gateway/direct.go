package gateway

import (
	"cmp"
	"context"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/trace"
)

// direct takes calls from the generated routes to a service, with no encoding in between.
type direct struct {
	subjects *service
	methods  map[string]method
}

type method func(ctx context.Context, req proto.Message) (any, error)

func (d direct) RegisterService(desc *grpc.ServiceDesc, service any) {
	for _, method := range desc.Methods {
		d.methods["/"+desc.ServiceName+"/"+method.MethodName] = func(ctx context.Context, req proto.Message) (any, error) {
			return method.Handler(service, ctx, func(into any) error {
				proto.Merge(into.(proto.Message), req)
				return nil
			}, nil)
		}
	}
}

func (d direct) Invoke(ctx context.Context, method string, in, out any, _ ...grpc.CallOption) error {
	if refused := allow(ctx, method); refused != nil {
		return refused
	}
	r, req := ctx.Value(requestKey{}).(*http.Request), in.(proto.Message)
	sign(ctx, req)
	if err := checkQuery(r, req); err != nil {
		return err
	}
	if send, ok := req.(*tesselv1.SendRequest); ok {
		// A header, since version 6 refuses a field that it does not know.
		send.DatedByClient = send.DatedByClient || r.Header.Get("Tessel-Dated-By-Client") != ""
		send.Trace = cmp.Or(send.Trace, trace.FromHeaders(r.Header["Traceparent"], r.Header["Tracestate"]))
		if err := d.subjects.takeIdempotencyKey(ctx, r, send); err != nil {
			return err
		}
	}
	reply, err := d.methods[method](ctx, req)
	if err == nil {
		proto.Merge(out.(proto.Message), reply.(proto.Message))
	}
	return err
}

func (direct) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, refusal.New(refusal.Invalid, "this call is served only over gRPC")
}
