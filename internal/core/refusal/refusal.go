// Package refusal makes the runtime's errors, each with a stable code.
package refusal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// Code says why the runtime refused. A handler's refusals have codes of its own.
type Code string

// Final codes: the same request will be refused again.
const (
	Invalid        Code = "invalid"
	TooLarge       Code = "too_large"
	NotFound       Code = "not_found"
	UnknownSite    Code = "unknown_site"
	UnknownCommand Code = "unknown_command"
	IDConflict     Code = "id_conflict"
	Superseded     Code = "superseded"
	Expired        Code = "expired"
	HandlerFailed  Code = "handler_failed"
	WrongPosition  Code = "wrong_position"
	WrongState     Code = "wrong_state"
	WrongCursor    Code = "wrong_cursor"
	Fenced         Code = "fenced"
	Forbidden      Code = "forbidden"
	Internal       Code = "internal"
	// HandlerHung means that the host gave up waiting for a handler.
	HandlerHung Code = "handler_hung"
	// Discarded means that an operator gave up a parked item.
	Discarded Code = "discarded"
	// Late means that a reply came after its question had ended.
	Late Code = "late"
	// MayRepeat means that a message is parked since its sender may have sent it before a restore or an abandonment.
	MayRepeat Code = "may_repeat"
	// NeedsDate means that a request may have run in steps that its site has lost, and that only its date can tell.
	NeedsDate Code = "needs_date"
	// Retired means that the subject has ended for good.
	Retired Code = "retired"
	// Unauthenticated means that the caller has no good credential, and Forbidden that its role is not enough.
	Unauthenticated Code = "unauthenticated"
)

// Retryable codes: only this attempt did not run.
const (
	Moving      Code = "moving"
	Offline     Code = "offline"
	NoHost      Code = "no_host"
	Overloaded  Code = "overloaded"
	InboxFull   Code = "inbox_full"
	Unavailable Code = "unavailable"
	// DiskFull means that too few of the shard's replicas have room.
	DiskFull  Code = "disk_full"
	SpoolFull Code = "spool_full"
	// Stopped means that the subject's journal holds an event that its code cannot apply, or that the subject is set aside.
	Stopped Code = "subject_stopped"
	// FutureDate means that the site's time has yet to come to when the request was first sent.
	FutureDate Code = "future_date"
)

// Unknown goes with the status UNKNOWN: the request may have run.
const Unknown Code = "unknown"

var retryAfter = map[Code]time.Duration{
	Moving:      10 * time.Millisecond,
	Offline:     time.Second,
	NoHost:      time.Second,
	Overloaded:  50 * time.Millisecond,
	InboxFull:   time.Second,
	SpoolFull:   time.Second,
	Unavailable: 100 * time.Millisecond,
	DiskFull:    time.Second,
	FutureDate:  time.Second,
	Stopped:     10 * time.Second,
	Unknown:     10 * time.Millisecond,
}

// RetryableCodes lists them, with Unknown.
func RetryableCodes() []Code { return slices.Sorted(maps.Keys(retryAfter)) }

// New makes a refusal, which says when to retry if its code is retryable.
func New(code Code, format string, args ...any) *tesselv1.Refusal {
	return &tesselv1.Refusal{
		Code:         string(code),
		Reason:       Clip(fmt.Sprintf(format, args...)),
		RetryAfterMs: uint32(retryAfter[code].Milliseconds()),
	}
}

// Clip makes any text fit to be a reason: bounded, and valid UTF-8.
func Clip(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), limits.ReasonBytes)], "?")
}

// From returns the refusal in err, or makes one of it.
func From(err error) *tesselv1.Refusal {
	if refused, ok := errors.AsType[*tesselv1.Refusal](err); ok {
		return refused
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return New(Unavailable, "%v", err)
	}
	return New(Internal, "%v", err)
}

// Is reports whether err holds a refusal with this code.
func Is(err error, code Code) bool {
	refused, ok := errors.AsType[*tesselv1.Refusal](err)
	return ok && refused.GetCode() == string(code)
}

// Receipt ends an attempt that left nothing in the journal.
func Receipt(refused *tesselv1.Refusal) *tesselv1.Receipt {
	if refused.Code == string(Unknown) {
		return &tesselv1.Receipt{Status: tesselv1.Status_UNKNOWN, Refusal: refused}
	}
	return &tesselv1.Receipt{Status: tesselv1.Status_REFUSED, Refusal: refused}
}

// Shorten cuts the middle out of a reason that is too long, since an error names its cause last.
func Shorten(reason string, most int) string {
	if len(reason) > most {
		reason = reason[:most/3] + "..." + reason[len(reason)-(most-most/3-3):]
	}
	return strings.ToValidUTF8(reason, "?")
}
