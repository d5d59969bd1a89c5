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

// KeyIsClosed is the reason with which a crane reports that it has stopped.
const KeyIsClosed = "the crane has closed the key"

// Crane returns a performer that hands containers to a crane with this HTTP API:
//
//	POST /lifts/KEY        200 once it has lifted the container; 202 if it will report that; 410 if the key is closed
//	POST /lifts/KEY/close  200 if it has lifted; 202 while it is lifting; or else it closes the key, and says 410
//	POST /lifts/KEY/stop   200. If it can still put the container back, it closes the key and reports a failure.
func Crane(baseURL string) tessel.Performer[Move] {
	at := func(suffix string) func(context.Context, tessel.Call[Move]) ([]byte, error) {
		return func(ctx context.Context, call tessel.Call[Move]) ([]byte, error) {
			return nil, post(ctx, baseURL, suffix, call)
		}
	}
	stop := func(ctx context.Context, call tessel.Call[Move]) error { return post(ctx, baseURL, "/stop", call) }
	return tessel.Performer[Move]{Address: baseURL, KeyHome: tessel.EachSite, Do: at(""), Check: at("/close"), Stop: stop}
}

func post(ctx context.Context, baseURL, suffix string, call tessel.Call[Move]) error {
	to := baseURL + "/lifts/" + url.PathEscape(call.IdempotencyKey) + suffix
	reply, err := tessel.Post(ctx, call, to, &tessel.PostOptions{Header: http.Header{"From": {call.Subject}}, Timeout: 5 * time.Minute})
	switch {
	case err != nil, reply.Status == http.StatusOK:
		return err
	case reply.Status == http.StatusAccepted:
		return tessel.Accepted
	case reply.Status == http.StatusGone:
		return tessel.Failed(errors.New(KeyIsClosed))
	}
	return fmt.Errorf("the crane answered %d", reply.Status)
}
