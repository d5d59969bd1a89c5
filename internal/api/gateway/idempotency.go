package gateway

import (
	"context"
	"net/http"
	"regexp"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// quotedKey matches a String of RFC 8941, the form that the IETF's draft gives the header.
var (
	quotedKey = regexp.MustCompile(`^"((?:[ !#-\[\]-~]|\\["\\])*)"$`)
	unescape  = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

// takeIdempotencyKey sets a request's id from the header, which may be quoted or bare.
func (s *service) takeIdempotencyKey(ctx context.Context, r *http.Request, send *tesselv1.SendRequest) error {
	for _, header := range r.Header.Values("Idempotency-Key") {
		key := header
		if quoted := quotedKey.FindStringSubmatch(header); quoted != nil {
			key = unescape.Replace(quoted[1])
		}
		if key == "" || send.RequestId != "" && send.RequestId != key && send.RequestId != header {
			return refusal.New(refusal.Invalid, "Idempotency-Key must not be empty, and must agree with request_id")
		}
		if send.RequestId != "" {
			continue
		}
		send.RequestId = key
		if key != header {
			if err := s.keepQuotesIfKnown(ctx, send, header); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepQuotesIfKnown finds a request that the first release ran, with the quotes as part
// of its id. Without this, a retry that spans the upgrade would run again.
func (s *service) keepQuotesIfKnown(ctx context.Context, send *tesselv1.SendRequest, quoted string) error {
	_, err := s.GetOutcome(ctx, &tesselv1.GetOutcomeRequest{Subject: send.Subject, RequestId: quoted, Sequence: send.Sequence})
	switch {
	case err == nil || refusal.Is(err, refusal.Superseded) || refusal.Is(err, refusal.IDConflict):
		send.RequestId = quoted
	case refusal.From(err).Retryable() && !refusal.Is(err, refusal.Offline): // A tractor says offline only of an id that has not run on board.
		return err
	}
	return nil
}
