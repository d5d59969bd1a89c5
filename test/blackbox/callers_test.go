//go:build long && linux

package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// caller sends one request at a time: to any server, or else to its tractor alone.
type caller struct {
	*system
	rng      *rand.Rand
	name     string
	onBoard  *tractor
	overHTTP *http.Client
	// lane is the subject of a caller that numbers its requests instead of naming them.
	lane string
	seen map[string]uint64
	sent []request
}

func (c *caller) run(ctx context.Context, rng *rand.Rand) {
	c.rng, c.seen = rng, map[string]uint64{}
	for n := uint64(1); pause(ctx, between(c.rng, 10, 90)); n++ {
		q := c.invent(n, pick(rng, c.subjects...))
		c.noteRequest(q)
		c.sent = append(c.sent, q)
		c.deliver(ctx, q)
		if c.onBoard == nil && c.rng.IntN(20) == 0 || c.lane != "" && c.rng.IntN(3) == 0 {
			c.lookUpElsewhere(q)
		}
		if c.rng.IntN(3) == 0 {
			c.revisit(c.sent[max(0, len(c.sent)-1-c.rng.IntN(1<<c.rng.IntN(9)))])
		}
		if c.onBoard != nil && c.rng.IntN(6) == 0 { // In a long run, the oldest ids have left the tractor's memory.
			c.revisit(pick(rng, c.sent...))
		}
	}
}

func (c *caller) invent(n uint64, subject string) request {
	tag := fmt.Sprint(c.name, "-", n)
	q := request{Tag: tag, ID: tag, Subject: subject, Events: 1 + c.rng.IntN(3), Forbidden: c.name == onlooker}
	switch {
	case c.lane != "":
		q.Subject, q.ID, q.Sequence = c.lane, c.name, n
	case c.onBoard != nil:
		q.Subject = c.onBoard.subject
	case c.rng.IntN(3) == 0:
		q.QueueSeconds = pick[uint32](c.rng, 2, 3600, 3600)
	}
	if kindOf(q.Subject) != "log" {
		c.addLettersAndAlarms(&q)
		if c.lane == "" {
			q.Bug = c.perhapsBug(0)
		}
	} else if c.rng.IntN(5) == 0 {
		q.Expected = new(c.seen[q.Subject])
	}
	if c.rng.IntN(4) == 0 {
		q.Order = &order{Target: office.Crane, Conduct: pick(c.rng, prompt, prompt, prompt, slow, slow, slow, decline, hangUp, crash, jam, busy)}
		if c.rng.IntN(3) == 0 {
			q.Order.Target = pick(c.rng, office.Hoist, office.Ledger, office.Sensor)
		}
		if q.Order.Target != office.Sensor && c.rng.IntN(3) == 0 { // Callers that are busy at the same time contend for a key.
			newest := c.now().Milliseconds() / 400
			q.Order.Key = fmt.Sprint("key-", pick(c.rng, newest, newest, newest, c.rng.Int64N(newest+1))) // An old one may be sealed.
		}
		if c.rng.IntN(3) == 0 {
			q.Order.Deadline, q.Order.Fussy = time.Now().Add(between(c.rng, 0, 2000)), c.rng.IntN(4) == 0
		}
		q.AwaitMs = pick[uint32](c.rng, 0, 0, 0, 0, 0, 20, 300, 1500)
	}
	return q
}

// perhapsBug is mostly nil. Otherwise it lasts for a while beyond the given span.
func (c *caller) perhapsBug(beyond time.Duration) *office.Bug {
	if c.rng.IntN(12) > 0 {
		return nil
	}
	return &office.Bug{Until: time.Now().Add(beyond + between(c.rng, 0, 3000)), Panics: c.rng.IntN(2) == 0}
}

func (c *caller) addLettersAndAlarms(q *request) {
	hearers := slices.DeleteFunc(slices.Clone(c.subjects), func(subject string) bool { return kindOf(subject) == "log" })
	to := pick(c.rng, hearers...)
	for i := range pick(c.rng, 0, 0, 0, 0, 1, 3) {
		q.Letters = append(q.Letters, office.Letter{To: to, Text: fmt.Sprint(q.Tag, "/", i), Bug: c.perhapsBug(0)})
	}
	if c.rng.IntN(20) == 0 {
		q.Letters = append(q.Letters, office.Letter{To: to, Text: office.Insult})
	}
	if c.rng.IntN(4) == 0 { // With few names, timers are often replaced or cancelled just as they fall due.
		alarm := office.Alarm{Name: pick(c.rng, "a", "b", "c"), Text: q.Tag, Bug: c.perhapsBug(time.Second)}
		if c.rng.IntN(5) > 0 {
			alarm.Due = time.Now().Add(between(c.rng, 0, 1500))
		}
		q.Alarms = []office.Alarm{alarm}
	}
}

// deliver retries under the same id. Only a lane must go on until there is a final answer.
func (c *caller) deliver(ctx context.Context, q request) {
	for tries := c.rng.IntN(6); ; tries-- {
		r := c.try(q, send)
		c.seen[q.Subject] = max(c.seen[q.Subject], r.Position)
		if r.Status != pb.Status_UNKNOWN && !retryable(r) || tries <= 0 && c.lane == "" || !pause(ctx, 50*time.Millisecond) {
			return
		}
	}
}

// revisit asks about an earlier request, sends it again, or misuses its id.
func (c *caller) revisit(q request) {
	if c.rng.IntN(2) == 0 {
		c.try(q, send)
		return
	}
	r := c.try(q, lookUp)
	switch {
	case r.Status == pb.Status_REJECTED && c.rng.IntN(2) == 0:
		c.try(q, send)
	case r.Status == pb.Status_SAVED && c.onBoard == nil && c.lane == "":
		q.Events++
		c.try(q, misuse)
	}
}

// lookUpElsewhere asks about a request under another subject of its site.
func (c *caller) lookUpElsewhere(q request) {
	other := pick(c.rng, c.boxes...)
	if other == q.Subject || siteOf(other) != siteOf(q.Subject) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
	defer cancel()
	q.Subject = other
	note(c.recorder, &c.Strays, stray{q.Tag, other, c.route(q).call(ctx, q, lookUp)})
}

func (c *caller) route(q request) *node {
	if c.onBoard != nil {
		return c.onBoard.node
	}
	return c.towards(c.rng, q.Subject)
}

func (c *caller) try(q request, v verb) *pb.Receipt {
	via := c.route(q)
	// Giving up early leaves attempts in flight beside their retries.
	limit := time.Duration(pick(c.rng, 5, 300, 1000, 1000, 2000)) * time.Millisecond
	if q.AwaitMs > 0 {
		limit *= 2
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	start := c.now()
	var r *pb.Receipt
	if c.overHTTP != nil && v != lookUp {
		r = c.post(ctx, via.api, q)
	} else {
		r = via.call(ctx, q, v)
	}
	note(c.recorder, &c.Attempts, attempt{c.since(start), q.Tag, via.name, v, r, q.leastWait(limit)})
	return r
}

func (n *node) call(ctx context.Context, q request, v verb) *pb.Receipt {
	if v == lookUp || v == lastAsk {
		return receiptOf(n.subjects.GetOutcome(ctx, &pb.GetOutcomeRequest{Subject: q.Subject, RequestId: q.ID, Sequence: q.Sequence}))
	}
	return receiptOf(n.subjects.Send(ctx, q.message()))
}

func (q request) message() *pb.SendRequest {
	return &pb.SendRequest{Subject: q.Subject, Command: "append", Data: q.payload(), RequestId: q.ID, Sequence: q.Sequence, QueueSeconds: q.QueueSeconds,
		AwaitSettlementMs: q.AwaitMs}
}

func (q request) payload() []byte {
	all := office.Append{Expected: q.Expected, Letters: q.Letters, Alarms: q.Alarms, Bug: q.Bug}
	for i := range q.Events {
		all.Events = append(all.Events, office.Note{Type: office.Noted, Data: json.RawMessage(q.eventData(i))})
	}
	if o := q.Order; o != nil {
		all.Commitments = []office.Order{{Target: o.Target, Key: o.Key, Data: json.RawMessage(q.body()), Deadline: o.Deadline.UTC()}}
	}
	data, err := json.Marshal(all)
	must(err)
	return data
}

func receiptOf(r *pb.Receipt, err error) *pb.Receipt {
	if err == nil {
		return r
	}
	var refusal *pb.Refusal
	for _, detail := range status.Convert(err).Details() {
		switch d := detail.(type) {
		case *pb.Receipt:
			return d
		case *pb.Refusal:
			refusal = d
		}
	}
	return failure(refusal)
}

func failure(refusal *pb.Refusal) *pb.Receipt {
	if refusal == nil || refusal.Code == "unknown" {
		return &pb.Receipt{Status: pb.Status_UNKNOWN}
	}
	return &pb.Receipt{Status: pb.Status_REFUSED, Refusal: refusal}
}

func codeOf(err error) string { return receiptOf(nil, err).GetRefusal().GetCode() }

func retryable(r *pb.Receipt) bool {
	return r.Status == pb.Status_REFUSED && r.Refusal.GetRetryAfterMs() > 0
}

func (s *system) httpAs(name string) *http.Client {
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: s.tlsAs(name)}}
}

func (c *caller) post(ctx context.Context, api string, q request) *pb.Receipt {
	scheme := "http://"
	if c.TLS {
		scheme = "https://"
	}
	body := fmt.Sprintf(`{"command":"append","request_id":%q,"queue_seconds":%d,"await_settlement_ms":%d,"data":%s}`, q.ID, q.QueueSeconds, q.AwaitMs, q.payload())
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+api+"/v1/subjects/"+q.Subject, strings.NewReader(body))
	must(err)
	resp, err := c.overHTTP.Do(req)
	if err != nil {
		return failure(nil)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return failure(nil)
	}
	var answer struct {
		Status, Code, Reason string
		Position             uint64 `json:",string"`
		Epoch                uint64 `json:",string"`
		RetryAfter           uint32 `json:"retry_after_ms"`
		Data                 json.RawMessage
		Commitments          []string
		Settlements          []struct {
			State, Basis, By, Reason string
			Data                     json.RawMessage
		}
	}
	if json.Unmarshal(text, &answer) != nil {
		return &pb.Receipt{Data: text} // It has no status, which the checks report.
	}
	if answer.Code != "" {
		return failure(&pb.Refusal{Code: answer.Code, Reason: answer.Reason, RetryAfterMs: answer.RetryAfter})
	}
	r := &pb.Receipt{Status: pb.Status(pb.Status_value[answer.Status]), Position: answer.Position, Epoch: answer.Epoch,
		Data: answer.Data, Commitments: answer.Commitments}
	for _, s := range answer.Settlements {
		r.Settlements = append(r.Settlements, &pb.Settlement{State: pb.CommitmentState(pb.CommitmentState_value[s.State]),
			Basis: pb.Basis(pb.Basis_value[s.Basis]), By: s.By, Reason: s.Reason, Data: s.Data})
	}
	return r
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func between(rng *rand.Rand, fromMs, toMs int) time.Duration {
	return time.Duration(fromMs+rng.IntN(toMs-fromMs)) * time.Millisecond
}

// pause reports whether the run goes on.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
