package freight

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/tessel-freight/tessel"
)

const keyIsClosed = "the crane has closed the key"

// Crane returns a performer that hands containers to a crane with this HTTP API:
//
//	POST /lifts/KEY        200 once it has lifted the container; 410 if the key is closed
//	POST /lifts/KEY/close  200 if it has lifted; 409 while it is lifting; or else it closes the key, and says 410
func Crane(baseURL string) tessel.Performer[Move] {
	// A new connection for each call, so that Go never sends one again by itself.
	client := &http.Client{
		Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Minute,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	at := func(suffix string) func(context.Context, tessel.Call[Move]) ([]byte, error) {
		return func(ctx context.Context, call tessel.Call[Move]) ([]byte, error) {
			return nil, post(ctx, client, baseURL+"/lifts/"+url.PathEscape(call.IdempotencyKey)+suffix, call)
		}
	}
	return tessel.Performer[Move]{Do: at(""), Check: at("/close")}
}

func post(ctx context.Context, client *http.Client, to string, call tessel.Call[Move]) error {
	body, err := json.Marshal(call.Payload)
	if err != nil {
		return tessel.NotSent(err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to, bytes.NewReader(body))
	if err != nil {
		return tessel.NotSent(err)
	}
	request.Header.Set("From", call.Subject)
	response, err := client.Do(request)
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return tessel.NotSent(err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusGone:
		return tessel.Failed(errors.New(keyIsClosed))
	default:
		return fmt.Errorf("the crane answered %s", response.Status)
	}
}
