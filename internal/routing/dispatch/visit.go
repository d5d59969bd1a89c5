package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
)

// visit is a request's stay at a leader or a holder. It ends with a receipt, or else with the host to go to next.
type visit struct {
	req  *tesselv1.SendRequest
	from origin
	hop  hop
	// began is when the request came to this process, or set out on this hop. The host dates it anew, so its age is checked before that.
	began time.Duration
}

// origin is the way back to the desk that has a request's journey, in this process or another.
type origin interface {
	// takeBack must not block, nor keep the list.
	takeBack([]ended)
}

// ended is how a visit has ended. With neither a receipt nor a next host, the request may be too old.
type ended struct {
	visit
	receipt *tesselv1.Receipt
	next    string
}

func (v visit) done(receipt *tesselv1.Receipt) {
	v.from.takeBack([]ended{{visit: v, receipt: receipt}})
}

// returns gathers visits as they end, so that neighbours with one origin go back together.
type returns []ended

func (r *returns) add(v visit, receipt *tesselv1.Receipt, next string) {
	if len(*r) > 0 && (*r)[0].from != v.from {
		r.flush()
	}
	*r = append(*r, ended{v, receipt, next})
}

func (r *returns) flush() {
	if len(*r) > 0 {
		(*r)[0].from.takeBack(*r)
		*r = (*r)[:0]
	}
}

// arrive begins some of the shard's visits, and keeps their list. placed is as in pb.Forward.
func (d *desk) arrive(visits []visit, placed bool) {
	if placed {
		d.handOn(visits)
		return
	}
	var later []visit
	visits = slices.DeleteFunc(visits, func(v visit) bool {
		waits := d.isSought(v.req.Subject) || slices.ContainsFunc(later, func(w visit) bool { return w.req.Subject == v.req.Subject })
		if waits {
			later = append(later, v)
		}
		return waits
	})
	if len(visits) > 0 {
		d.Host.Offer(d.shard, requestsOf(visits), &hosted{d, visits})
	}
	d.seekLater(later)
}

// handOn has this process's host run requests that were placed there, and keeps their list.
func (d *desk) handOn(visits []visit) {
	if len(visits) > 0 {
		d.Host.Place(d.shard, requestsOf(visits), &hosted{d, visits})
	}
}

func requestsOf(visits []visit) []*tesselv1.SendRequest {
	requests := make([]*tesselv1.SendRequest, len(visits))
	for i, v := range visits {
		requests[i] = v.req
	}
	return requests
}

// hosted is a batch of visits that this process's host has, or that its desk has taken on.
type hosted struct {
	desk   *desk
	visits []visit
}

// Receive sends the host's answers back, and looks for the holders of the subjects that it does not have.
func (h *hosted) Receive(replies []reply.Reply) {
	var elsewhere []visit
	back := make(returns, 0, len(replies))
	for _, r := range replies {
		v := h.visits[r.Index]
		h.visits[r.Index] = visit{} // A slow request must not keep its neighbours' data.
		if r.Receipt == nil {
			elsewhere = append(elsewhere, v)
		} else {
			back.add(v, r.Receipt, "")
		}
	}
	back.flush()
	h.desk.seek(elsewhere)
}

// lookUp may read the disk. It goes behind the subject's other lookups, since one may be a wake, and what is in the inbox goes first.
func (d *Dispatcher) lookUp(v visit) {
	arrived := d.Clock.Uptime()
	queued := d.lookups.add(v.req.Subject, func() {
		at, refused := spot{}, errSlowLookups
		if d.Clock.Uptime()-arrived < workTime {
			at, refused = d.place(v.req.Subject, v.req.Command)
		}
		var out placed
		if d.goTo(at, refused, v, &out.back) {
			out.here = []visit{v}
		}
		d.deskOf(v.req).finish(out)
	})
	if !queued {
		v.done(refusal.Receipt(errSlowLookups))
	}
}

var errSlowLookups = refusal.New(refusal.Overloaded, "too many requests wait for their subjects' hosts to be looked up")

// goTo ends a visit or sends it on, unless it reports that this process's host is to run the request.
func (d *Dispatcher) goTo(at spot, refused *tesselv1.Refusal, v visit, back *returns) (here bool) {
	switch refused = cmp.Or(refused, refusal.Outlived(v.req, d.Clock.Uptime()-v.began)); {
	case refused != nil:
		back.add(v, refusal.Receipt(refused), "")
	case at.retired:
		d.askShard(v)
	case at.tractor:
		d.sendToTractor(v.req, at, v.done)
	case at.host == d.Roster.Name():
		return true
	case d.Roster.View().Heard[d.Roster.Name()].Doubts(at.host):
		// A request comes back by itself. A wake does not, so that is still sent to a suspect.
		back.add(v, refusal.Receipt(refusal.New(refusal.Moving, "its host %s is silent, and is being replaced", at.host)), "")
	default:
		back.add(v, nil, at.host)
	}
	return false
}
