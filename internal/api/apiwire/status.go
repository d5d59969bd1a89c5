package apiwire

import (
	"errors"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/protoadapt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Failure is the error of a Send that ended REFUSED or UNKNOWN.
type Failure struct{ Receipt *tesselv1.Receipt }

func (f Failure) Error() string { return f.Receipt.Refusal.Error() }

// Unwrap gives the refusal.
func (f Failure) Unwrap() error { return f.Receipt.Refusal }

// Statuses gives the gRPC and HTTP statuses that fit a refusal.
func Statuses(refused *tesselv1.Refusal) (codes.Code, int) {
	code := refusal.Code(refused.Code)
	if refused.Retryable() {
		switch code {
		case refusal.Unknown:
			// Not "unavailable", which proxies retry by themselves, with or without a request id.
			return codes.Unknown, http.StatusGatewayTimeout
		case refusal.Overloaded, refusal.InboxFull:
			return codes.ResourceExhausted, http.StatusTooManyRequests
		}
		return codes.Unavailable, http.StatusServiceUnavailable
	}
	switch code {
	case refusal.Invalid, refusal.UnknownCommand:
		return codes.InvalidArgument, http.StatusBadRequest
	case refusal.TooLarge:
		return codes.InvalidArgument, http.StatusRequestEntityTooLarge
	case refusal.NotFound, refusal.UnknownSite:
		return codes.NotFound, http.StatusNotFound
	case refusal.Unauthenticated:
		return codes.Unauthenticated, http.StatusUnauthorized
	case refusal.Forbidden:
		return codes.PermissionDenied, http.StatusForbidden
	case refusal.IDConflict:
		return codes.AlreadyExists, http.StatusConflict
	case refusal.WrongPosition, refusal.WrongState, refusal.WrongCursor, refusal.Fenced, refusal.NeedsDate:
		return codes.FailedPrecondition, http.StatusConflict
	case refusal.Superseded, refusal.Expired, refusal.Discarded, refusal.Retired:
		return codes.FailedPrecondition, http.StatusGone
	case refusal.HandlerFailed, refusal.HandlerHung, refusal.Internal:
		return codes.Internal, http.StatusInternalServerError
	}
	return codes.FailedPrecondition, http.StatusUnprocessableEntity
}

// summaryBytes keeps a status within the 8 KiB of trailers that most gRPC clients
// take. It has three copies of the reason, of which the Refusal's is whole.
const summaryBytes = 128

func summarize(reason string) string {
	if len(reason) <= summaryBytes {
		return reason
	}
	return strings.ToValidUTF8(reason[:summaryBytes], "") + "..."
}

// ToStatus makes a gRPC error with the refusal in its details, and a Failure's receipt too.
func ToStatus(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	refused := refusal.From(err)
	details := []protoadapt.MessageV1{refused}
	if failure, ok := errors.AsType[Failure](err); ok {
		receipt := failure.Receipt.CloneVT()
		receipt.Refusal.Reason = summarize(receipt.Refusal.Reason)
		details = append(details, receipt)
	}
	code, _ := Statuses(refused)
	detailed, err := status.New(code, summarize(refused.Error())).WithDetails(details...)
	if err != nil {
		return status.Error(code, summarize(refused.Error()))
	}
	return detailed.Err()
}

// FromStatus returns the refusal in a gRPC error. If the error did not come
// from the API itself, it makes a fitting one and answered is false.
func FromStatus(err error) (refused *tesselv1.Refusal, answered bool) {
	s := status.Convert(err)
	for _, detail := range s.Details() {
		if refused, ok := detail.(*tesselv1.Refusal); ok {
			return refused, true
		}
	}
	code := refusal.Unavailable
	switch s.Code() {
	case codes.InvalidArgument, codes.Unimplemented:
		code = refusal.Invalid
	case codes.ResourceExhausted:
		// A stream that was reset has this code too, and its call may have run.
		if strings.Contains(s.Message(), "larger than max") {
			code = refusal.TooLarge
		}
	}
	return refusal.New(code, "%s", s.Message()), false
}
