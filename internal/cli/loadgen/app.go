package loadgen

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// appSystem loads the kind "bench" of an app in another language, such as sdk/typescript/test/apps/bench.ts.
type appSystem struct{ tesselSystem }

func withApp(system tesselSystem) appSystem {
	system.prefix = strings.Replace(system.prefix, "/log/", "/bench/", 1)
	return appSystem{system}
}

type appAppend struct {
	Payload []byte  `json:"payload"`
	After   *uint64 `json:"after,omitempty"`
	Call    []byte  `json:"call,omitempty"`
	Key     string  `json:"key,omitempty"`
}

func (s appSystem) Append(a Append, done func(Answer)) {
	command := appAppend{Payload: a.Payload, Call: a.Call, Key: a.Key}
	request := &tesselv1.SendRequest{Subject: s.name(a.Subject), Command: "append", RequestId: a.ID}
	if a.Conditional {
		command.After = &a.After
	}
	if a.Call != nil {
		request.AwaitSettlementMs = uint32(settleTime.Milliseconds())
	}
	request.Data, _ = json.Marshal(command) // It cannot fail.
	s.client.SendAsync(request, a.Due.Add(cmp.Or(a.Patience, patience)), func(receipt *tesselv1.Receipt) {
		// What does not decode is left empty, which the checks find wrong.
		answer := answerOf(receipt)
		answer.Events, _ = strconv.ParseUint(string(receipt.Data), 10, 64)
		answer.Result, _ = base64.StdEncoding.AppendDecode(nil, answer.Result)
		done(answer)
	})
}

func (s appSystem) Read(ctx context.Context, subject int, each func(uint64, []byte)) error {
	return s.tesselSystem.Read(ctx, subject, func(position uint64, data []byte) {
		var event appAppend
		_ = json.Unmarshal(data, &event) // As above.
		each(position, event.Payload)
	})
}
