package scenario

import (
	"math"
	"time"

	"go.yaml.in/yaml/v3"
)

// Stream is an entry of `load`.
type Stream struct {
	// Index is the stream's place in Plan.Streams.
	Index   uint16
	Line    int
	To      Members
	Rate    float64
	During  Windows
	Skew    float64
	Sizes   []SizeShare
	Events  Range[int]
	Commit  float64
	Terms   float64
	Long    float64
	Action  Range[time.Duration]
	Repeat  float64
	Onboard bool
	mailing

	plan  *Plan
	names []string
}

// SizeShare is the share of events, from 0 to 1, whose size in bytes is in a range.
type SizeShare struct {
	Bytes Range[int]
	Share float64
}

var defaultSizes = []SizeShare{{Range[int]{200, 200}, 1}}

func (p *Plan) parseStream(n *yaml.Node) {
	if len(p.Streams) == maxStreams {
		fail(n, "load may have at most %d entries", maxStreams)
	}
	f := fieldsOf(n, "a load entry", "to", "rate", "during", "skew", "size", "events", "commit", "terms", "long", "action", "repeat", "onboard", "tell", "ask", "tell_to", "timer", "due")
	s := &Stream{
		Index:   uint16(len(p.Streams)),
		Line:    n.Line,
		To:      p.subjectsOf(f.required("to")),
		Rate:    number(maxRate)(f.required("rate")),
		During:  p.during(f),
		Skew:    optional(f, "skew", 0, number(100)),
		Sizes:   optional(f, "size", defaultSizes, sizes),
		Events:  optional(f, "events", Range[int]{1, 1}, rangeOf(whole(0, maxEvents))),
		Commit:  optional(f, "commit", 0, share),
		Terms:   optional(f, "terms", 0, share),
		Long:    optional(f, "long", 0, share),
		Action:  optional(f, "action", Range[time.Duration]{100 * time.Millisecond, 100 * time.Millisecond}, rangeOf(timeSpan)),
		Repeat:  optional(f, "repeat", 0, share),
		Onboard: optional(f, "onboard", false, boolean),
		plan:    p,
		names:   names(f.at["to"]),
	}
	if s.Onboard {
		for _, name := range oneOrMore(f.at["to"]) {
			if len(p.members(name).Subjects) > 0 && !p.isSite(text(name)) || len(s.To.Tractors) == 0 {
				fail(name, "onboard steps start on tractors, and %q is not a group of tractors", name.Value)
			}
		}
		s.To.Subjects = nil
	}
	s.mailing = p.parseMailing(f, s.To)
	p.Streams = append(p.Streams, s)
}

func sizes(n *yaml.Node) (all []SizeShare) {
	if n.Kind != yaml.MappingNode {
		return []SizeShare{{rangeOf(size)(n), 1}}
	}
	total := 0.0
	for _, entry := range pairs(n, "size") {
		all = append(all, SizeShare{rangeOf(size)(entry.key), share(entry.value)})
		total += share(entry.value)
	}
	if math.Abs(total-1) > 0.0011 { // lets three shares of 33.3% pass
		fail(n, "the shares of size add up to %.4g%%, and not to 100%%", total*100)
	}
	return all
}

// Step is one request to one subject. Subject, Stream and Seq identify it.
type Step struct {
	// At is when the step is meant to be sent.
	At      time.Duration
	Subject uint32
	Stream  uint16
	// Seq counts this stream's steps to this subject, from 0.
	Seq    uint32
	Events int
	// Commit says that the step opens a commitment, whose action takes Action.
	Commit bool
	Action time.Duration
	// Terms says that it also owes a lift, which follows that action within two times, and on board a halt.
	Terms bool
	// Long says that it also owes a long action, which lasts as long as its own.
	Long bool
	// Repeat, unless 0, is how long after At the request is sent a second time.
	Repeat time.Duration
	Mail
	Question Question

	sizes []SizeShare
	seed  uint64
}

// Size is the payload size of the step's nth event, counted from 0.
func (s *Step) Size(event int) int {
	r := newRandom(s.seed, forSizes, uint64(event))
	left := r.unit()
	for _, choice := range s.sizes {
		if left -= choice.Share; left < 0 {
			return choice.Bytes.draw(r)
		}
	}
	return s.sizes[len(s.sizes)-1].Bytes.draw(r)
}

func (s *Stream) step(subject, seq uint32, at time.Duration) Step {
	r := newRandom(s.plan.Seed, forSteps, uint64(s.Index), uint64(subject)<<32|uint64(seq))
	step := Step{At: at, Subject: subject, Stream: s.Index, Seq: seq, Events: s.Events.draw(r), sizes: s.Sizes, seed: r.next()}
	if r.unit() < s.Commit {
		step.Commit, step.Action = true, s.Action.draw(r)
		step.Terms = s.Terms > 0 && newRandom(step.seed, forTerms).unit() < s.Terms
		step.Long = s.Long > 0 && newRandom(step.seed, forLong).unit() < s.Long
	}
	if r.unit() < s.Repeat {
		step.Repeat = Range[time.Duration]{1, RepeatWithin}.draw(r)
	}
	step.Mail, step.Question = s.MailOf(subject, seq), s.QuestionOf(subject, seq)
	return step
}

// HistoryStream is the Stream of the steps that are sent during set-up.
const HistoryStream = math.MaxUint16

// HistoryStep is one of a subject's Setup.History steps, counted from 0. It has
// one event, and its action, if any, takes no time.
func (p *Plan) HistoryStep(subject, seq uint32) Step {
	r := newRandom(p.Seed, forHistory, uint64(subject)<<32|uint64(seq))
	step := Step{Subject: subject, Stream: HistoryStream, Seq: seq, Events: 1, sizes: defaultSizes, seed: r.next()}
	if like := p.Setup(subject).like; like != nil {
		step.sizes, step.Commit = like.Sizes, r.unit() < like.Commit
	}
	return step
}
