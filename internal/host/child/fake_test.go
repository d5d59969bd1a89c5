package child

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// TestMain has the test binary play an app when it is run under that name.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == "app" {
		playApp()
	} else {
		m.Run()
	}
}

// playApp has a kind whose state counts its events. Its folder may hold the text of its build, and gets a line for each call.
// An event whose data is a path loads that file.
func playApp() {
	if os.Remove("killed once") == nil {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	requests, out := json.NewDecoder(os.NewFile(3, "requests")), os.NewFile(4, "answers")
	build, _ := os.ReadFile("build")
	calls, _ := os.OpenFile("calls", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	send := func(line any) { _ = json.NewEncoder(out).Encode(line) }
	send(description{Protocol: protocolVersion, Build: "b" + string(build), Kinds: []kindDefinition{{
		Name: "counter", Initial: "0", Version: 1, Events: []form{{Name: "e", Version: 1}}, Actions: []actionDefinition{{form: form{Name: "a", Version: 1}, Check: true}},
	}}})
	misbehave := func(how string) {
		switch how {
		case "exit":
			os.Exit(3)
		case "unlucky":
			if _, err := os.Stat("kills"); err == nil {
				_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			}
		case "hang":
			time.Sleep(time.Hour)
		case "rubbish":
			fmt.Fprintln(out, "\x00rubbish")
		case "stray":
			send(answer{ID: 1 << 40})
		}
	}
	var payload string
	self, _ := filepath.EvalSymlinks("app")
	folder := filepath.Dir(self)
	for {
		var r request
		if requests.Decode(&r) != nil {
			return
		}
		if r.Op != opPing {
			fmt.Fprintln(calls, r.Op)
		}
		count, _ := strconv.Atoi(r.State)
		if slow := 1 + slices.IndexFunc(r.Events, func(e event) bool { return e.Data == "slow" }); slow > 0 && slow < len(r.Events) {
			send(answer{ID: r.ID, State: strconv.Itoa(count + slow), Left: len(r.Events) - slow})
			continue
		}
		a := answer{ID: r.ID}
		for _, e := range r.Events {
			if misbehave(e.Data); filepath.IsAbs(e.Data) {
				path, _ := filepath.Rel(folder, e.Data)
				a.Loaded = fileHashes{path: hashOfFile(e.Data)}
			}
		}
		switch r.Op {
		case opDecide:
			misbehave(r.Input.Command)
			a.Events = []event{{Type: "e"}}
		case opDo:
			payload, a.WantsLease = r.Commitment.Data, true
			misbehave(r.Commitment.Key)
		case opCheck:
			misbehave(r.Commitment.Data)
			a.Result = &result{Ending: r.Commitment.Data}
		case opLease:
			if a.Result = (&result{Ending: "notSent"}); r.Denied == "" {
				misbehave(payload)
				a.Result.Ending = payload
			}
		default:
		}
		a.State = strconv.Itoa(count + len(r.Events) + len(a.Events))
		send(a)
	}
}
