package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Parse checks a scenario file and resolves it. Its errors name the line.
func Parse(file []byte) (plan *Plan, err error) {
	root, err := document(file)
	if err != nil {
		return nil, err
	}
	defer func() {
		switch caught := recover().(type) {
		case nil:
		case *Error:
			plan, err = nil, caught
		default:
			panic(caught)
		}
	}()
	return parsePlan(root), nil
}

func document(file []byte) (*yaml.Node, error) {
	if len(file) > maxFileBytes {
		return nil, fmt.Errorf("the file has %d bytes; the limit is %d", len(file), maxFileBytes)
	}
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(plainText(file))); ; {
		var doc yaml.Node
		switch err := decoder.Decode(&doc); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, &Error{1, "the file is empty"}
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, syntaxError(err)
		case doc.Content[0].ShortTag() == "!!null":
		case root != nil:
			return nil, &Error{doc.Line, "a file holds one scenario, and a second starts here"}
		default:
			root = doc.Content[0]
		}
	}
}

// plainText forgives what editors do to a file: no-break spaces, and comments
// in an old encoding. UTF-16 is left to the YAML library.
func plainText(file []byte) []byte {
	if bytes.HasPrefix(file, []byte("\xff\xfe")) || bytes.HasPrefix(file, []byte("\xfe\xff")) {
		return file
	}
	return bytes.ReplaceAll(bytes.ToValidUTF8(file, []byte("\ufffd")), []byte("\u00a0"), []byte(" "))
}

// syntaxError takes the line from the YAML library's message, which leaves out line 1.
func syntaxError(err error) *Error {
	e := &Error{1, strings.TrimPrefix(err.Error(), "yaml: ")}
	if _, scanErr := fmt.Sscanf(e.Problem, "line %d:", &e.Line); scanErr == nil {
		_, e.Problem, _ = strings.Cut(e.Problem, ": ")
	}
	e.Problem = "not valid YAML: " + e.Problem
	return e
}

func parsePlan(root *yaml.Node) *Plan {
	f := fieldsOf(root, "the scenario", "seed", "duration", "fleet", "groups", "load", "readers", "faults", "expect", "labels", "questions", "stops")
	p := &Plan{Seed: seed(f.required("seed")), Duration: positiveTime(f.required("duration"))}
	p.Labels, p.Questions = optional(f, "labels", false, boolean), optional(f, "questions", false, boolean)
	p.Stops = optional(f, "stops", false, boolean)
	p.parseFleet(f.required("fleet"))
	groups := p.parseGroups(f.at["groups"])
	p.assignRooms(groups)
	for _, n := range list(f.required("load"), "load") {
		p.parseStream(n)
	}
	p.assignSetups(groups)
	for i, n := range list(f.at["readers"], "readers") {
		p.parseReaders(i, n)
	}
	for _, n := range list(f.at["faults"], "faults") {
		p.parseFault(n)
	}
	slices.SortStableFunc(p.Hits, func(a, b Hit) int { return cmp.Compare(a.At, b.At) })
	for _, n := range list(f.at["expect"], "expect") {
		p.parseExpectations(n)
	}
	return p
}

func seed(n *yaml.Node) uint64 {
	if v, err := strconv.ParseUint(text(n), 10, 64); err == nil {
		return v
	}
	v, err := strconv.ParseInt(text(n), 10, 64)
	if err != nil {
		fail(n, "the seed %q must be a whole number", n.Value)
	}
	return uint64(v)
}

func (p *Plan) parseFleet(n *yaml.Node) {
	f := fieldsOf(n, "fleet", "sites", "servers", "tractors", "subjects", "site_rtt", "tractor_lease", "can_ask")
	p.Sites = make([]Site, optional(f, "sites", 1, whole(1, maxSites)))
	p.SiteRTT = optional(f, "site_rtt", 0, timeSpan)
	p.TractorLease = optional(f, "tractor_lease", 0, timeSpan)
	p.CanAsk = optional(f, "can_ask", true, boolean)
	servers := p.spread(f.required("servers"), maxServers, &p.Servers)
	tractors := p.spread(f.at["tractors"], maxMembers, &p.Subjects)
	p.Tractors = p.Subjects
	subjects := p.spread(f.at["subjects"], maxMembers, &p.Subjects)
	p.Groups = map[string]Members{
		"servers":  {Servers: slices.Concat(servers...)},
		"tractors": {Tractors: slices.Concat(tractors...)},
		"subjects": {Subjects: slices.Concat(subjects...)},
		"outside":  {Outside: true},
	}
	for i := range p.Sites {
		site := Site{fmt.Sprintf("site%d", i+1), Members{Servers: servers[i], Tractors: tractors[i], Subjects: subjects[i]}}
		if len(site.Servers) == 0 {
			fail(f.at["servers"], "%s would have no server", site.Name)
		}
		p.Sites[i], p.Groups[site.Name] = site, site.Members
	}
}

// spread hands each site its numbers, counting on from next.
func (p *Plan) spread(n *yaml.Node, limit int, next *int) [][]uint32 {
	counts := make([]int, len(p.Sites))
	switch {
	case n == nil:
	case n.Kind == yaml.SequenceNode:
		if len(n.Content) != len(counts) {
			fail(n, "this list has %d numbers, but sites is %d", len(n.Content), len(counts))
		}
		for i, item := range list(n, "") {
			counts[i] = whole(0, limit)(item)
			limit -= counts[i]
		}
	default:
		total := whole(0, limit)(n)
		for i := range counts {
			counts[i] = (total + len(counts) - 1 - i) / len(counts)
		}
	}
	numbers := make([][]uint32, len(counts))
	for i, count := range counts {
		for range count {
			numbers[i] = append(numbers[i], uint32(*next))
			*next++
		}
	}
	return numbers
}

// during parses one or more ranges, and clips them to the timeline.
func (p *Plan) during(f fields) Windows {
	if f.at["during"] == nil {
		return Windows{{0, p.Duration}}
	}
	var written, joined Windows
	for _, n := range oneOrMore(f.at["during"]) {
		r := rangeOf(timeSpan)(n)
		if r.Min == r.Max {
			fail(n, "during must be a range, such as 10s..40s, and not %q", n.Value)
		}
		if r.Min >= p.Duration {
			fail(n, "%q starts after the run has ended, at %v", n.Value, p.Duration)
		}
		written = append(written, Window{r.Min, min(r.Max, p.Duration)})
	}
	slices.SortFunc(written, func(a, b Window) int { return cmp.Compare(a.From, b.From) })
	for _, w := range written {
		if last := len(joined) - 1; last >= 0 && w.From <= joined[last].To {
			joined[last].To = max(joined[last].To, w.To)
		} else {
			joined = append(joined, w)
		}
	}
	return joined
}

func (p *Plan) parseReaders(index int, n *yaml.Node) {
	f := fieldsOf(n, "a readers entry", "of", "count", "during", "replay")
	subjects := p.subjectsOf(f.required("of")).AllSubjects()
	newRandom(p.Seed, forReaders, uint64(index)).shuffle(subjects)
	during, replay := p.during(f), optional(f, "replay", false, boolean)
	for i := range whole(0, maxReaders-len(p.Readers))(f.required("count")) {
		p.Readers = append(p.Readers, Reader{subjects[i%len(subjects)], during, replay})
	}
}

func (p *Plan) parseExpectations(n *yaml.Node) {
	f := fieldsOf(n, "an expect entry", append(words(figures), "of", "during")...)
	scope := Expectation{During: p.during(f)}
	if of := f.at["of"]; of != nil {
		scope.Of = names(of)
		for _, name := range oneOrMore(of) {
			switch text(name) {
			case bystanders:
				scope.Bystanders = true
			case "outside":
				fail(name, "outside has no subjects to expect anything of")
			default:
				scope.Members = scope.Members.union(p.members(name))
			}
		}
	}
	before := len(p.Expect)
	for _, figure := range figures {
		value := f.at[string(figure)]
		if value == nil {
			continue
		}
		e := scope
		e.Line, e.Figure = value.Line, figure
		if figure.IsShare() {
			e.Share = share(value)
		} else {
			e.Time = timeSpan(value)
		}
		p.Expect = append(p.Expect, e)
	}
	if len(p.Expect) == before {
		fail(n, "an expect entry needs a figure: %s", strings.Join(words(figures), ", "))
	}
}

func words[T ~string](values []T) []string {
	all := make([]string, len(values))
	for i, v := range values {
		all[i] = string(v)
	}
	return all
}
