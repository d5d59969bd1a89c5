package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// patience is how long a request may be tried.
const patience = time.Minute

// sender sends a request until it has an answer. It says which server the caller chose first, if that was the caller's choice.
type sender func(request *tesselv1.SendRequest, done func(_ *tesselv1.Receipt, via string))

// caller is one load's loadgen.Store, and keeps its waits.
type caller struct {
	name, prefix string
	shape        loadgen.Shape
	api          tesselv1.SubjectsClient
	kind         kind
	send         sender

	waits   timeline
	figures loadgen.Figures
}

func (c *caller) Append(a loadgen.Append, done func(loadgen.Answer)) {
	request := &tesselv1.SendRequest{Subject: c.prefix + strconv.Itoa(a.Subject)}
	saved, due := c.kind.encode(request, a), a.Due
	c.send(request, func(receipt *tesselv1.Receipt, via string) {
		c.waits.add(via, due, time.Now())
		switch code := receipt.Refusal.GetCode(); {
		case receipt.Status == tesselv1.Status_SAVED:
			if saved != nil {
				saved(receipt)
			}
			done(loadgen.Answer{Position: receipt.Position, Events: c.kind.events(receipt)})
		case code == string(refusal.WrongPosition), code == "overtaken":
			done(loadgen.Answer{Conflict: true})
		default:
			done(loadgen.Answer{Err: fmt.Errorf("%s: %s %s", receipt.Status, code, receipt.Refusal.GetReason())})
		}
	})
}

func (c *caller) Read(ctx context.Context, subject int, each func(uint64, []byte)) error {
	reader := paging.Reader{API: c.api, Timeout: patience}
	for entry, err := range reader.Journal(ctx, &tesselv1.ReadJournalRequest{Subject: c.prefix + strconv.Itoa(subject)}) {
		if err != nil {
			return err
		}
		for _, event := range entry.Entry.GetEvents() {
			each(entry.Entry.Position, c.kind.payload(event))
		}
	}
	return nil
}

func byClient(c *client.Client) sender {
	return func(request *tesselv1.SendRequest, done func(*tesselv1.Receipt, string)) {
		c.SendAsync(request, time.Now().Add(patience), func(receipt *tesselv1.Receipt) { done(receipt, "") })
	}
}

// untilRun repeats a request that a tractor has not taken from its inbox yet, for its outcome.
func untilRun(send sender) sender {
	return func(request *tesselv1.SendRequest, done func(*tesselv1.Receipt, string)) {
		request.RequestId = randomID()
		var answered func(*tesselv1.Receipt, string)
		answered = func(receipt *tesselv1.Receipt, via string) {
			if receipt.Status == tesselv1.Status_QUEUED {
				time.AfterFunc(httpPause, func() { send(request, answered) })
			} else {
				done(receipt, via)
			}
		}
		send(request, answered)
	}
}

func randomID() string { return strconv.FormatUint(rand.Uint64(), 36) }

// An HTTP caller gives a server httpTimeout, and after any failure tries the next one with the same id.
const (
	httpTimeout = 1500 * time.Millisecond
	httpPause   = 10 * time.Millisecond
)

func byHTTP(servers []string) sender {
	web := &http.Client{Timeout: httpTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 512}}
	return func(request *tesselv1.SendRequest, done func(*tesselv1.Receipt, string)) {
		first, id := int(crc32.ChecksumIEEE([]byte(request.Subject))>>1), randomID()
		go func() {
			receipt := refusal.Receipt(refusal.New(refusal.Unknown, "no server answered"))
			for n, until := first, time.Now().Add(patience); time.Now().Before(until); n++ {
				if answer, err := post(web, servers[n%len(servers)], id, request); err == nil {
					receipt = answer
					break
				}
				time.Sleep(httpPause)
			}
			done(receipt, servers[first%len(servers)])
		}()
	}
}

// post returns an error unless the answer is final.
func post(web *http.Client, server, id string, request *tesselv1.SendRequest) (*tesselv1.Receipt, error) {
	body := fmt.Appendf(nil, `{"command":%q,"data":%s}`, request.Command, request.Data)
	call, err := http.NewRequest(http.MethodPost, "http://"+server+"/v1/subjects/"+request.Subject, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	call.Header.Set("Idempotency-Key", id)
	response, err := web.Do(call)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Status       string
		Position     json.Number
		Data         json.RawMessage
		Code, Reason string
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return nil, err
	}
	position, _ := answer.Position.Int64() // One that is missing is 0.
	switch {
	case answer.Status == "SAVED":
		return &tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: uint64(position), Data: answer.Data}, nil
	case position > 0, answer.Code == string(refusal.WrongPosition): // The first release gives no position with a refusal.
		return refusal.Receipt(&tesselv1.Refusal{Code: answer.Code, Reason: answer.Reason}), nil
	}
	return nil, errors.New(response.Status)
}
