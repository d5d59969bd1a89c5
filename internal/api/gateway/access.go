package gateway

import (
	"context"
	"net/http"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	oldreflection "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
)

// anyone marks a route that needs no credential. Its path must hold no pattern.
const anyone pki.Role = "anyone"

// anyCaller marks what a caller of any role needs, to make the calls that it may.
const anyCaller pki.Role = "any caller"

// access gives the role that each call needs. What is not listed is refused, with or without TLS.
// A generated HTTP route counts as its gRPC method, and a hand-written one as "METHOD pattern".
var access = map[string]pki.Role{
	"GET /healthz":                       anyone,
	"GET /readyz":                        anyone,
	"GET /safe-to-stop":                  anyone,
	"HEAD /safe-to-stop":                 anyone,
	"HEAD /healthz":                      anyone,
	"HEAD /readyz":                       anyone,
	healthv1.Health_Check_FullMethodName: anyone,

	healthv1.Health_Watch_FullMethodName: pki.Read,
	"GET /debug/pprof/{name}":            pki.Operate,

	"GET /metrics":                pki.Read,
	"GET /":                       pki.Read,
	"GET /console/{file}":         pki.Read,
	"GET /v1/follow/{subject=**}": pki.Read,
	"GET /v1/feed":                pki.Read,
	tesselv1.Subjects_FollowFeed_FullMethodName:                        pki.Read,
	tesselv1.Subjects_Describe_FullMethodName:                          pki.Read,
	tesselv1.Subjects_GetState_FullMethodName:                          pki.Read,
	tesselv1.Subjects_GetOutcome_FullMethodName:                        pki.Read,
	tesselv1.Subjects_ReadJournal_FullMethodName:                       pki.Read,
	tesselv1.Subjects_FollowJournal_FullMethodName:                     pki.Read,
	tesselv1.Subjects_ListSubjects_FullMethodName:                      pki.Read,
	tesselv1.Subjects_ListRejected_FullMethodName:                      pki.Read,
	tesselv1.Subjects_ListCommitments_FullMethodName:                   pki.Read,
	tesselv1.Subjects_ListParked_FullMethodName:                        pki.Read,
	tesselv1.Subjects_GetCommitment_FullMethodName:                     pki.Read,
	tesselv1.Admin_GetLoss_FullMethodName:                              pki.Read,
	tesselv1.Admin_GetExpiry_FullMethodName:                            pki.Read,
	tesselv1.Admin_GetSite_FullMethodName:                              pki.Read,
	reflection.ServerReflection_ServerReflectionInfo_FullMethodName:    pki.Read,
	oldreflection.ServerReflection_ServerReflectionInfo_FullMethodName: pki.Read,
	// Clients open the stream for its routes and heartbeats. Each request on it needs what Send does.
	tesselv1.Subjects_SendStream_FullMethodName: anyCaller,
	"GET /v1/revocations":                       anyCaller,

	tesselv1.Subjects_ReportCommitment_FullMethodName: pki.Report,

	tesselv1.Subjects_Send_FullMethodName:             pki.Send,
	tesselv1.Subjects_CancelCommitment_FullMethodName: pki.Send,

	tesselv1.Subjects_ResolveCommitment_FullMethodName: pki.Operate,
	tesselv1.Subjects_EndEcho_FullMethodName:           pki.Operate,
	tesselv1.Subjects_RetryParked_FullMethodName:       pki.Operate,
	tesselv1.Subjects_DiscardParked_FullMethodName:     pki.Operate,
	tesselv1.Subjects_DiscardMessages_FullMethodName:   pki.Operate,
	tesselv1.Admin_DrainServer_FullMethodName:          pki.Operate,
	tesselv1.Admin_UndrainServer_FullMethodName:        pki.Operate,
	tesselv1.Admin_RemoveServer_FullMethodName:         pki.Operate,
	tesselv1.Admin_AbandonServers_FullMethodName:       pki.Operate,
	tesselv1.Admin_CloseLoss_FullMethodName:            pki.Operate,
	tesselv1.Admin_AllowUndated_FullMethodName:         pki.Operate,
	tesselv1.Admin_ImportKeys_FullMethodName:           pki.Operate,
	tesselv1.Admin_Backup_FullMethodName:               pki.Operate,
	tesselv1.Admin_ConfirmExpiry_FullMethodName:        pki.Operate,
	tesselv1.Admin_SetRoomRule_FullMethodName:          pki.Operate,
	tesselv1.Admin_FinishUpgrade_FullMethodName:        pki.Operate,
	tesselv1.Admin_BeginDecision_FullMethodName:        pki.Operate,
	tesselv1.Admin_MoveSubject_FullMethodName:          pki.Operate,
	tesselv1.Admin_TakeOverSubject_FullMethodName:      pki.Operate,
	tesselv1.Admin_RetireSubject_FullMethodName:        pki.Operate,
}

// proof is what a connection to a server with TLS has shown: an identity, or why it has none.
type proof struct {
	id    pki.Identity
	doubt error
}

// allow decides a call. p is nil on a server without TLS.
func (p *proof) allow(call string) *tesselv1.Refusal {
	needed, listed := access[call]
	if !listed {
		if refused := p.allowRole(pki.Read, "the API"); refused != nil {
			return refused
		}
		return refusal.New(refusal.Forbidden, "%.200q is not in this server's table of calls and roles (internal/api/gateway/access.go)", call)
	}
	return p.allowRole(needed, shortName(call))
}

// shortName drops the service from a gRPC method's name. An HTTP route stays whole.
func shortName(call string) string {
	if strings.HasPrefix(call, "/") {
		return call[strings.LastIndexByte(call, '/')+1:]
	}
	return call
}

func (p *proof) allowRole(needed pki.Role, what string) *tesselv1.Refusal {
	switch {
	case p == nil || needed == anyone:
		return nil
	case p.doubt != nil:
		return refusal.New(refusal.Unauthenticated, "%v", p.doubt)
	case needed == anyCaller && p.id.Role == pki.Report:
		return nil
	case needed == anyCaller:
		return p.allowRole(pki.Read, what)
	case !p.id.Role.Includes(needed):
		return refusal.New(refusal.Forbidden, "%s needs the role %s, and this is the credential of %v", what, needed, p.id)
	}
	return nil
}

func isProbe(r *http.Request) bool { return access[r.Method+" "+r.URL.Path] == anyone }

// allowHTTP comes before a body is read or a route is chosen.
func (p *proof) allowHTTP(r *http.Request) *tesselv1.Refusal {
	if isProbe(r) {
		return nil
	}
	return p.allowRole(anyCaller, "the API")
}

// introduce tells a call's handler who the caller is.
func (p *proof) introduce(ctx context.Context) context.Context {
	if p == nil || p.doubt != nil {
		return ctx
	}
	return pki.WithCaller(ctx, p.id)
}

// allow decides a call of whoever ctx is from.
func allow(ctx context.Context, call string) *tesselv1.Refusal { return connOf(ctx).proof.allow(call) }

// allowReport keeps one outside system from settling another's work. c may be nil.
func allowReport(ctx context.Context, c *tesselv1.Commitment) error {
	id, proved := pki.Caller(ctx)
	if c == nil || !proved || id.Role != pki.Report || id.Systems.Has(c.System, c.Subject, c.Promise.GetAction()) {
		return nil
	}
	return refusal.New(refusal.Forbidden, "%v may report only on the work of %s, which this is not", id, id.Systems)
}

// guardRoute puts a hand-written route under the table.
func guardRoute(serve runtime.HandlerFunc) runtime.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request, path map[string]string) {
		pattern, _ := runtime.HTTPPattern(r.Context())
		if refused := allow(r.Context(), r.Method+" "+strings.ReplaceAll(pattern.String(), "=*}", "}")); refused != nil {
			writeError(w, refused)
			return
		}
		serve(w, r, path)
	}
}

// sign replaces the field "by", in any request that has one, with the name that the caller has proved.
func sign(ctx context.Context, req proto.Message) {
	if id, proved := pki.Caller(ctx); proved {
		message := req.ProtoReflect()
		if by := message.Descriptor().Fields().ByName("by"); by != nil {
			message.Set(by, protoreflect.ValueOfString(id.Name))
		}
	}
}
