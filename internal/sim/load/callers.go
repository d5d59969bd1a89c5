package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// maxInFlight is above what peak load leaves unanswered in scenario.GiveUpAfter.
	maxInFlight = 4 << 20
	// One step in queueEvery has an id that its caller chose, and may wait in the inbox.
	queueEvery = 10
)

// callers sends one site's steps in an open loop: each when it is due,
// whatever became of the earlier ones.
type callers struct {
	cluster *reach.Cluster
	site    *reach.Site
	steps   *scenario.Generator
	client  *client.Client
	lines   *lines
	part    *record.Writer
	group   *syncx.Group

	counts Counts

	mu sync.Mutex
	// setbacks has the last answer to each request that is being tried again.
	setbacks map[*tesselv1.SendRequest]record.Status
}

func newCallers(cfg Config, site int, group *syncx.Group) (*callers, error) {
	plan := cfg.Cluster.Plan
	c := &callers{cluster: cfg.Cluster, site: cfg.Cluster.Sites[site], group: group, setbacks: map[*tesselv1.SendRequest]record.Status{}}
	var err error
	if c.part, err = cfg.createPart("callers-" + c.site.Name); err != nil {
		return nil, err
	}
	c.lines = &lines{site: c.site}
	c.client, err = c.site.Connect(c.site.Addresses, client.WithMaxInFlight(maxInFlight), client.WithObserver(c.observe), client.WithDialer(c.lines.dial))
	if err != nil {
		return nil, errors.Join(err, c.part.Close())
	}
	c.steps = plan.Generate(func(stream *scenario.Stream, subject uint32) bool {
		return !stream.Onboard && cfg.Share.Has(subject) && plan.SiteOf(subject) == site
	})
	return c, nil
}

func (c *callers) close() error { return errors.Join(c.client.Close(), c.part.Close()) }

func (c *callers) generate(ctx context.Context, start record.Time) {
	for step, more := c.steps.Next(); more; step, more = c.steps.Next() {
		meant := start.Add(step.At)
		if !c.cluster.SleepUntil(ctx, meant) {
			return
		}
		c.send(&step, meant)
	}
}

// Request builds a step's request to the subject with that id, and its item of the record.
func Request(subject string, step *scenario.Step, meant, now record.Time) (*tesselv1.SendRequest, record.Sent) {
	request, events := behaviour.Request(subject, step, meant)
	id := behaviour.ID(step)
	// The runtime's own ids serve one request at a time, so they can be neither repeated nor looked up later.
	if step.Repeat > 0 || (id.Subject+id.Seq)%queueEvery == 0 {
		request.RequestId, request.QueueSeconds = id.String(), uint32(scenario.GiveUpAfter/time.Second)
	}
	return request, record.Sent{Step: id, Meant: meant, At: now, Events: events, Commit: step.Commit}
}

func (c *callers) send(step *scenario.Step, meant record.Time) {
	request, sent := Request(c.cluster.IDs[step.Subject], step, meant, c.site.Now())
	c.part.Write(&sent)
	c.counts.Sending(&sent)
	if step.Repeat > 0 {
		c.counts.Waiting.Add(1)
		second := &call{callers: c, request: request.CloneVT(), extra: true, asked: c.site.Asking.Begin(c.group.Context())}
		second.after(step.Repeat, second.start)
	}
	c.counts.Waiting.Add(1)
	(&call{callers: c, request: request, asked: c.site.Asking.Begin(c.group.Context())}).start()
}

// ends reports whether the cluster will not answer otherwise if it is asked again.
func ends(status record.Status) bool { return status != record.Retry && status != record.Unknown }

// unanswered is the setback of an attempt that heard nothing on a working connection. It is not recorded.
const unanswered record.Status = 0

// observe records the attempts that leave a request undecided.
func (c *callers) observe(attempt client.Attempt) {
	if attempt.Receipt.GetRefusal() == nil {
		return
	}
	answer := record.AnswerOf(behaviour.StepOf(attempt.Request), c.site.Now(), attempt.Receipt)
	if ends(answer.Status) {
		return
	}
	if attempt.AfterEnd { // The server did answer, though the try is over and has no setback to keep.
		c.part.Write(&answer)
		return
	}
	if !attempt.Answered {
		if answer.Status = unanswered; c.lines.failed(attempt.Server, answer.At) {
			answer.Status = record.Failed
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if answer.Status != unanswered && answer.Status != c.setbacks[attempt.Request] {
		c.part.Write(&answer)
	}
	c.setbacks[attempt.Request] = answer.Status
}

// forget returns a request's last setback, if observe was shown any.
func (c *callers) forget(request *tesselv1.SendRequest) (setback record.Status, observed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	setback, observed = c.setbacks[request]
	delete(c.setbacks, request)
	return setback, observed
}
