package sender

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// Reply is a target's whole answer.
type Reply struct {
	Status int
	Header http.Header
	// Body is nil if it was Oversize.
	Body     []byte
	Oversize bool
	// system is the id that it states.
	system string
}

// String names where a redirect points, without the user and the query, which may hold secrets.
func (r Reply) String() string {
	if r.Status == http.StatusOK && !r.Oversize {
		return "HTTP 200"
	}
	text := "HTTP " + strconv.Itoa(r.Status)
	if r.Status/100 == 3 {
		if to, err := url.Parse(r.Header.Get("Location")); err == nil && to.Host+to.Path != "" {
			text += " to " + (&url.URL{Scheme: to.Scheme, Host: to.Host, Path: to.Path}).String()
		}
	}
	if r.Oversize {
		text += fmt.Sprintf(" (its body of over %d bytes is not kept)", ReplyBytes)
	}
	return text
}

// Elsewhere reports whether the target asks for the same request to be sent to another URL, and so has not carried it out.
// A 301, 302 or 303 may follow work that was done.
func (r Reply) Elsewhere() bool {
	return r.Status == http.StatusTemporaryRedirect || r.Status == http.StatusPermanentRedirect
}

// Ending lists the refusals one by one, since other 4xx codes (408, 409, 423,
// a proxy's 499) are also given while the action is under way.
func (r Reply) Ending() kind.Ending {
	switch r.Status {
	case http.StatusTooManyRequests, http.StatusUnauthorized, http.StatusForbidden, http.StatusProxyAuthRequired:
		return kind.NotSent // A limit or a credential is at fault, and not the call.
	case http.StatusBadRequest, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusMisdirectedRequest, http.StatusUpgradeRequired:
		return kind.NotSent // A proxy that lacks a route or a certificate gives these to every call.
	case http.StatusPaymentRequired, http.StatusNotAcceptable,
		http.StatusGone, http.StatusLengthRequired, http.StatusPreconditionFailed, http.StatusRequestEntityTooLarge,
		http.StatusRequestURITooLong, http.StatusUnsupportedMediaType, http.StatusExpectationFailed,
		http.StatusUnprocessableEntity, http.StatusPreconditionRequired, http.StatusRequestHeaderFieldsTooLarge,
		http.StatusUnavailableForLegalReasons:
		return kind.Failed
	}
	switch {
	case r.Elsewhere():
		return kind.NotSent
	case r.Status/100 == 2:
		return kind.Done
	}
	return kind.Unknown
}

// MayBlamePayload is as kind.Result's Refused.
func (r Reply) MayBlamePayload() bool {
	return r.Status == http.StatusBadRequest || r.Status == http.StatusNotFound
}

// RetryAfter returns 0 for a header that is missing or makes no sense. A date counts from the target's own.
func (r Reply) RetryAfter() time.Duration {
	value := r.Header.Get("Retry-After")
	if value == "" {
		return 0
	}
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(r.Header.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return max(until.Sub(now), 0)
}
