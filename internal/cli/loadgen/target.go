package loadgen

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// HTTPTarget is a builtin.Counter behind Go's HTTP server. It drops no repeat, so that one shows, and it can be asked about a key.
type HTTPTarget struct {
	// URL takes calls at /call, and checks at /check.
	URL     string
	server  *http.Server
	counter builtin.Counter
	keys    [64]struct {
		sync.Mutex
		// answers is by the hash of a key, and holds no pointer for the collector to follow. A closed key has zeros.
		answers map[uint64]countAnswer
	}
}

// countAnswer is a counter's answer to an order.
type countAnswer [40]byte

// StartHTTPTarget listens on an address, or on a free port of loopback.
func StartHTTPTarget(address string) (*HTTPTarget, error) {
	listener, err := net.Listen("tcp", cmp.Or(address, "127.0.0.1:0"))
	if err != nil {
		return nil, err
	}
	t := &HTTPTarget{URL: "http://" + listener.Addr().String()}
	for i := range t.keys {
		t.keys[i].answers = map[uint64]countAnswer{}
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /call", t.call)
	routes.HandleFunc("POST /check", t.check)
	t.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = t.server.Serve(listener) }() // It ends by Close.
	return t, nil
}

// Close stops the target, which may be nil.
func (t *HTTPTarget) Close() error {
	if t == nil {
		return nil
	}
	return t.server.Close()
}

// update changes what is known of a request's key.
func (t *HTTPTarget) update(r *http.Request, change func(known countAnswer, found bool) countAnswer) countAnswer {
	key := xxhash.Sum64String(r.Header.Get("Idempotency-Key"))
	part := &t.keys[key%uint64(len(t.keys))]
	part.Lock()
	defer part.Unlock()
	answer, found := part.answers[key]
	answer = change(answer, found)
	part.answers[key] = answer
	return answer
}

func (t *HTTPTarget) call(w http.ResponseWriter, r *http.Request) {
	var body order
	if _, err := io.ReadFull(r.Body, body[:]); err != nil {
		http.Error(w, "the body is not an order", http.StatusBadRequest)
		return
	}
	answer := t.update(r, func(known countAnswer, found bool) countAnswer {
		if found && known == (countAnswer{}) {
			return known
		}
		return countAnswer(t.counter.Call(body[:]))
	})
	if answer == (countAnswer{}) {
		http.Error(w, "this key was closed", http.StatusGone)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(answer[:]) // The caller may be gone.
}

// checked is the answer to a check.
type checked struct {
	Outcome string `json:"outcome"`
	Answer  []byte `json:"answer,omitempty"`
}

func (t *HTTPTarget) check(w http.ResponseWriter, r *http.Request) {
	verdict := checked{Outcome: "closed"}
	if answer := t.update(r, func(known countAnswer, _ bool) countAnswer { return known }); answer != (countAnswer{}) {
		verdict = checked{Outcome: "done", Answer: answer[:]}
	}
	_ = json.NewEncoder(w).Encode(verdict) // The caller may be gone.
}

// answerIn finds a call's answer in that of a check.
func answerIn(check []byte) ([]byte, error) {
	var verdict checked
	if json.Unmarshal(check, &verdict) != nil || verdict.Outcome != "done" {
		return nil, errors.New("a check fulfilled it without saying done")
	}
	return verdict.Answer, nil
}

// startTargets returns what local servers must be told of a shape's action. The HTTP target is nil unless it is needed.
func startTargets(action Action) (*HTTPTarget, map[string]config.Target, error) {
	switch action {
	case InProcess:
		return nil, map[string]config.Target{action.Target(): {URL: config.CounterURL}}, nil
	case ByHTTP:
		t, err := StartHTTPTarget("")
		if err != nil {
			return nil, nil, err
		}
		return t, map[string]config.Target{action.Target(): {URL: t.URL + "/call", CheckURL: t.URL + "/check", ReuseConnections: true, MaxCalls: 1024}}, nil
	}
	return nil, nil, nil
}
