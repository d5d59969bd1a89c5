package gateway

import (
	"cmp"
	"crypto/sha256"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// CheckSend checks a request that does not come through a gateway.
func CheckSend(req *tesselv1.SendRequest) *tesselv1.Refusal {
	if _, err := subject.Parse(req.GetSubject()); err != nil {
		return refusal.New(refusal.Invalid, "%v", err)
	}
	return checkSend(req)
}

// checkSend checks all but the subject.
func checkSend(req *tesselv1.SendRequest) *tesselv1.Refusal {
	const maxQueueSeconds = uint32(limits.QueueTime / time.Second)
	switch {
	case len(req.Data) > limits.RequestBytes:
		return refusal.New(refusal.TooLarge, "data has %d bytes; the limit is %d", len(req.Data), limits.RequestBytes)
	case req.QueueSeconds > maxQueueSeconds:
		return refusal.New(refusal.Invalid, "queue_seconds is %d; the limit is %d", req.QueueSeconds, maxQueueSeconds)
	case settle.Bound(req) > limits.AwaitSettlement:
		return refusal.New(refusal.Invalid, "await_settlement_ms is %d; the limit is %d", req.AwaitSettlementMs, limits.AwaitSettlement.Milliseconds())
	case req.RequestId == "" && req.Sequence == 0:
		return checkName("command", req.Command)
	}
	return cmp.Or(checkName("command", req.Command), checkName("request_id", req.RequestId))
}

// checkName checks a required piece of text that identifies something.
func checkName(field, name string) *tesselv1.Refusal {
	if name == "" {
		return refusal.New(refusal.Invalid, "%s is required", field)
	}
	if err := subject.CheckName(field, name); err != nil {
		return refusal.New(refusal.Invalid, "%v", err)
	}
	return nil
}

func checkReason(reason string) *tesselv1.Refusal {
	if len(reason) > limits.ReasonBytes || !utf8.ValidString(reason) {
		return refusal.New(refusal.Invalid, "reason must be UTF-8 of at most %d bytes", limits.ReasonBytes)
	}
	return nil
}

func checkWish(req *tesselv1.CancelCommitmentRequest) *tesselv1.Refusal {
	if req.By == "" {
		return checkReason(req.Reason)
	}
	return cmp.Or(checkName("by", req.By), checkReason(req.Reason))
}

func checkRuling(req *tesselv1.ResolveCommitmentRequest) *tesselv1.Refusal {
	if !req.State.Settled() {
		return refusal.New(refusal.Invalid, "state must be FULFILLED or CANCELLED")
	}
	if len(req.IdempotencyKey) > limits.ReasonBytes {
		return refusal.New(refusal.Invalid, "idempotency_key has %d bytes, which is more than any key", len(req.IdempotencyKey))
	}
	switch {
	case req.NotStarted && (req.State != tesselv1.CommitmentState_CANCELLED || req.KeepsEcho || req.DismissContradiction):
		return refusal.New(refusal.Invalid, "not_started needs the state CANCELLED, and takes neither keeps_echo nor dismiss_contradiction")
	case req.DryRun && (req.By != "" || req.DismissContradiction):
		return refusal.New(refusal.Invalid, "a dry run takes neither by nor dismiss_contradiction")
	case req.DryRun:
		return checkReason(req.Reason)
	case strings.TrimSpace(req.By) == "" || strings.TrimSpace(req.Reason) == "":
		return refusal.New(refusal.Invalid, "a ruling needs by and reason, which the journal records")
	}
	return cmp.Or(checkName("by", req.By), checkReason(req.Reason))
}

func checkCursor(req *tesselv1.ReadJournalRequest) *tesselv1.Refusal {
	if n := len(req.AfterHash); n != 0 && n != sha256.Size {
		return refusal.New(refusal.Invalid, "after_hash has %d bytes; a hash has %d", n, sha256.Size)
	}
	if len(req.ProvisionalHash) != 0 && len(req.ProvisionalHash) != sha256.Size {
		return refusal.New(refusal.Invalid, "provisional_after needs the %d bytes of provisional_hash", sha256.Size)
	}
	return nil
}

func checkStates(states []tesselv1.CommitmentState) *tesselv1.Refusal {
	for _, state := range states {
		if _, known := tesselv1.CommitmentState_name[int32(state)]; !known || state == 0 {
			return refusal.New(refusal.Invalid, "%v is not a state of a commitment", state)
		}
	}
	return nil
}
