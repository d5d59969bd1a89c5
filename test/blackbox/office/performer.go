package office

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/tessel-freight/tessel"
)

// Patience is how long a call to the crane may go unanswered.
const Patience = 2 * time.Minute

// oneShot never reuses a connection, so it never repeats a request.
var oneShot = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: Patience}

type call = tessel.Call[json.RawMessage]

// performer speaks to a target as the built-in kind does. Sensor cannot be asked.
func performer(at Addresses, target string) tessel.Performer[json.RawMessage] {
	p := tessel.Performer[json.RawMessage]{
		KeyHome: tessel.EachSite,
		Address: target, // Each host has its own way there.
		Do: func(ctx context.Context, c call) ([]byte, error) {
			_, err := post(ctx, at.URL(target, "offer"), c, c.Payload)
			if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
				return nil, tessel.NotSent(err)
			}
			return nil, err
		},
		Check: func(ctx context.Context, c call) ([]byte, error) {
			answer, err := post(ctx, at.URL(target, "check"), c, nil)
			if err == nil && !bytes.Contains(answer, []byte(`"done"`)) {
				return nil, tessel.Failed(errors.New("the crane has closed the key"))
			}
			return nil, err
		},
	}
	if target == Sensor {
		p.Check = nil
	}
	return p
}

func post(ctx context.Context, url string, c call, body []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header = http.Header{"Idempotency-Key": {c.IdempotencyKey}, "Tessel-Subject": {c.Subject},
		"Tessel-Commitment": {c.ID}, "Tessel-Epoch": {fmt.Sprint(c.Epoch)}}
	resp, err := oneShot.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
		return io.ReadAll(resp.Body)
	case http.StatusUnprocessableEntity:
		return nil, tessel.Failed(errors.New(resp.Status))
	case http.StatusTooManyRequests:
		seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After")) // None means no wait.
		return nil, tessel.TryLater(errors.New(resp.Status), time.Duration(seconds)*time.Second)
	default:
		return nil, errors.New(resp.Status)
	}
}
