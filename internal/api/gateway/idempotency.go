package gateway

import (
	"context"
	"net/http"
	"regexp"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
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
			if err := s.keepOldQuotes(ctx, send, header); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepOldQuotes makes the quotes part of the id, as the first release did, if that release ran the request or
// a tractor's unsynced steps may have. Without this, a retry that spans an upgrade would run again.
func (s *service) keepOldQuotes(ctx context.Context, send *tesselv1.SendRequest, quoted string) error {
	outcome, err := s.recall(ctx, send, quoted)
	keep := isKnown(outcome)
	if !keep && outcome.GetFirstReleaseTractor() {
		outcome, err = s.recall(ctx, send, send.RequestId)
		keep = !isKnown(outcome)
	}
	if keep {
		send.RequestId = quoted
	}
	return err
}

func isKnown(outcome *pb.Outcome) bool { return outcome.GetReceipt() != nil || outcome.GetSuperseded() }

// recall leaves it to the request itself to meet a final refusal.
func (s *service) recall(ctx context.Context, send *tesselv1.SendRequest, id string) (*pb.Outcome, error) {
	var answer *pb.Answer
	at, err := s.shardOf(send.Subject, checkName("request_id", id))
	if err == nil {
		answer, err = at.query(ctx, &pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: send.Subject, RequestId: id, Sequence: send.Sequence}}})
	}
	if err != nil && refusal.From(err).Retryable() && !refusal.Is(err, refusal.Offline) { // A tractor says offline only of an id that has not run on board.
		return nil, err
	}
	return answer.GetOutcome(), nil
}
