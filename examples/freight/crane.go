package freight

import (
	"context"
	"errors"
	"fmt"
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
	at := func(suffix string) func(context.Context, tessel.Call[Move]) ([]byte, error) {
		return func(ctx context.Context, call tessel.Call[Move]) ([]byte, error) {
			return nil, post(ctx, baseURL+"/lifts/"+url.PathEscape(call.IdempotencyKey)+suffix, call)
		}
	}
	return tessel.Performer[Move]{Address: baseURL, KeyHome: tessel.EachSite, Do: at(""), Check: at("/close")}
}

func post(ctx context.Context, to string, call tessel.Call[Move]) error {
	reply, err := tessel.Post(ctx, call, to, &tessel.PostOptions{Header: http.Header{"From": {call.Subject}}, Timeout: 5 * time.Minute})
	switch {
	case err != nil:
		return err
	case reply.Status == http.StatusOK:
		return nil
	case reply.Status == http.StatusGone:
		return tessel.Failed(errors.New(keyIsClosed))
	}
	return fmt.Errorf("the crane answered %d", reply.Status)
}
