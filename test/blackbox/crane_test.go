//go:build long && linux

package blackbox

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// conduct is how an order tells the crane to behave.
type conduct string

const (
	prompt  conduct = "prompt"
	slow    conduct = "slow"
	decline conduct = "decline"
	hangUp  conduct = "act and hang up"
	crash   conduct = "fail before acting"
	// jam acts, hangs up and answers no check, which leaves the commitment to an operator.
	jam conduct = "jam"
)

func (c conduct) answers() bool { return c == prompt || c == slow || c == decline }

// crane is the outside system. It logs every call, and does not protect itself from a repeat.
type crane struct {
	*system
	keys                  sync.Mutex
	acted, closed, jammed map[string]bool
}

func startCrane(s *system, l net.Listener) *crane {
	c := &crane{system: s, acted: map[string]bool{}, closed: map[string]bool{}, jammed: map[string]bool{}}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /offer", c.offer)
	mux.HandleFunc("POST /check", c.check)
	go func() { _ = http.Serve(l, mux) }()
	return c
}

func (c *crane) offer(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler) // The caller died while it wrote.
	}
	var order struct{ Conduct conduct }
	_ = json.Unmarshal(body, &order) // The checks find a wrong body or epoch.
	epoch, _ := strconv.ParseUint(r.Header.Get("Tessel-Epoch"), 10, 64)
	got := call{At: c.now(), Key: r.Header.Get("Idempotency-Key"), Subject: r.Header.Get("Tessel-Subject"),
		ID: r.Header.Get("Tessel-Commitment"), Body: string(body), Epoch: epoch}
	if order.Conduct == crash && strings.Contains(got.Key, "/c/"+got.ID+".") {
		order.Conduct = prompt // It fails once, and then takes the call under a fresh key.
	}
	got.Acted = order.Conduct != decline && order.Conduct != crash && c.act(got.Key, order.Conduct == jam)
	got.Refused = !got.Acted && order.Conduct != crash
	note(c.recorder, &c.Calls, got)
	if order.Conduct == slow && got.Acted {
		c.look(got.Subject, got.ID, true)
		time.Sleep(700 * time.Millisecond)
	}
	switch {
	case order.Conduct == crash:
		w.WriteHeader(http.StatusInternalServerError)
	case got.Refused:
		w.WriteHeader(http.StatusUnprocessableEntity)
	case !order.Conduct.answers():
		panic(http.ErrAbortHandler)
	}
}

func (c *crane) act(key string, jams bool) bool {
	c.keys.Lock()
	defer c.keys.Unlock()
	if c.closed[key] {
		return false
	}
	c.acted[key], c.jammed[key] = true, jams
	return true
}

// inquire says whether the crane acted on a key. If it did not, it never will.
func (c *crane) inquire(key string) (acted, jammed bool) {
	c.keys.Lock()
	defer c.keys.Unlock()
	c.closed[key] = !c.acted[key]
	return c.acted[key], c.jammed[key]
}

func (c *crane) check(w http.ResponseWriter, r *http.Request) {
	switch acted, jammed := c.inquire(r.Header.Get("Idempotency-Key")); {
	case jammed:
		w.WriteHeader(http.StatusServiceUnavailable)
	case acted:
		fmt.Fprint(w, `{"outcome":"done"}`)
	default:
		fmt.Fprint(w, `{"outcome":"closed"}`)
	}
}
