package scenario

import (
	"container/heap"
	"math"
	"slices"
	"time"
)

// Generator gives steps in order of time. It is not safe for concurrent use.
//
// Each subject of each stream is a Poisson process with random numbers of its
// own. So a subject gets the same steps however the subjects are shared out.
type Generator struct{ due queue }

// source is one stream's steps to one subject.
type source struct {
	stream  *Stream
	subject uint32
	seq     uint32
	rate    float64 // steps a nanosecond
	paces   []pace  // the rest of the timeline
	random  random
}

// pace is a stretch of time in which a stream runs at a multiple of its rate.
type pace struct {
	Window
	factor float64
}

// Generate gives the steps of each stream and subject for which mine is true,
// or all steps if mine is nil. For example, load machine i of n takes
// !stream.Onboard && subject%n == i, and a tractor takes stream.Onboard &&
// subject == its own. On-board steps include a cut's backlog, and those that
// fall when the tractor cannot record, which the caller skips.
func (p *Plan) Generate(mine func(stream *Stream, subject uint32) bool) *Generator {
	g := &Generator{}
	for _, s := range p.Streams {
		ranking := s.To.AllSubjects()
		if mine != nil && !slices.ContainsFunc(ranking, func(subject uint32) bool { return mine(s, subject) }) {
			continue
		}
		newRandom(p.Seed, forRanking, uint64(s.Index)).shuffle(ranking)
		weights, total := zipf(len(ranking), s.Skew)
		steady, backlogs := paces(s.During, nil), s.backlogs()
		for rank, subject := range ranking {
			if mine != nil && !mine(s, subject) {
				continue
			}
			src := &source{
				stream: s, subject: subject, paces: steady,
				rate:   s.Rate * weights[rank] / total / float64(time.Second),
				random: *newRandom(p.Seed, forTimes, uint64(s.Index), uint64(subject)),
			}
			if boosts := backlogs[subject]; boosts != nil {
				src.paces = paces(s.During, boosts)
			}
			if at, ok := src.after(0); ok {
				g.due = append(g.due, arrival{at, src})
			}
		}
	}
	heap.Init(&g.due)
	return g
}

// Next returns the next step, or false after the last.
func (g *Generator) Next() (Step, bool) {
	if len(g.due) == 0 {
		return Step{}, false
	}
	at, src := g.due[0].at, g.due[0].source
	step := src.stream.step(src.subject, src.seq, at)
	src.seq++
	if next, ok := src.after(at); ok {
		g.due[0].at = next
		heap.Fix(&g.due, 0)
	} else {
		heap.Pop(&g.due)
	}
	return step, true
}

func zipf(count int, skew float64) (weights []float64, total float64) {
	weights = make([]float64, count)
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -skew)
		total += weights[rank]
	}
	return weights, total
}

// after draws the time of the step that follows one at now.
func (s *source) after(now time.Duration) (time.Duration, bool) {
	wait := s.random.exponential() / s.rate
	for ; len(s.paces) > 0; s.paces = s.paces[1:] {
		p := s.paces[0]
		from := max(now, p.From)
		room := float64(p.To-from) * p.factor
		if wait < room {
			return min(from+time.Duration(wait/p.factor), p.To-1), true
		}
		wait -= room
	}
	return 0, false
}

// backlogs gives the stretches in which each tractor records faster.
func (s *Stream) backlogs() map[uint32][]pace {
	boosts := map[uint32][]pace{}
	for _, hit := range s.plan.Hits {
		if !s.Onboard || hit.Fault.Backlog == 0 || hit.Until == hit.At {
			continue
		}
		boost := pace{Window{hit.At, hit.Until}, float64(hit.Fault.Backlog) / float64(hit.Until-hit.At)}
		for _, tractor := range merged(hit.Members.Tractors, hit.Offline) {
			boosts[tractor] = append(boosts[tractor], boost)
		}
	}
	return boosts
}

// paces cuts the windows where a boost starts or ends. Of overlapping boosts the highest counts.
func paces(during Windows, boosts []pace) (all []pace) {
	var edges []time.Duration
	for _, w := range during {
		edges = append(edges, w.From, w.To)
	}
	for _, b := range boosts {
		edges = append(edges, b.From, b.To)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i, from := range edges[:len(edges)-1] {
		if !during.Contains(from) {
			continue
		}
		p := pace{Window{from, edges[i+1]}, 1}
		for _, b := range boosts {
			if b.From <= from && from < b.To {
				p.factor = max(p.factor, b.factor)
			}
		}
		all = append(all, p)
	}
	return all
}

type arrival struct {
	at     time.Duration
	source *source
}

// queue is a heap with the earliest arrival on top.
type queue []arrival

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(x any)        { *q = append(*q, x.(arrival)) }
func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
