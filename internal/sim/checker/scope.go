package checker

import (
	"iter"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// scope is one expectation with the subjects that it is about.
type scope struct {
	*checker
	scenario.Expectation
	members []bool
	limit   Span
}

// sample is one step in a scope.
type sample struct {
	*step
	id      record.StepID
	subject *subject
}

// selectMembers says what the record lacks, if it cannot tell who is meant.
func (in *scope) selectMembers() (missing string) {
	in.members = slices.Repeat([]bool{len(in.Of) == 0}, len(in.subjects))
	if in.Bystanders {
		in.selectBystanders()
	}
	in.mark(in.Members.AllSubjects(), true)
	for _, server := range in.Members.Servers {
		site := in.plan.Sites[in.plan.SiteOfServer(server)].Name
		ran, recorded := in.placements[in.plan.ServerName(server)]
		if !recorded && !slices.Contains(in.Of, site) && in.Figure != scenario.Drained {
			return "no record of what " + in.plan.ServerName(server) + " ran"
		}
		in.mark(ran, true)
	}
	return ""
}

func (in *scope) selectBystanders() {
	for n := range in.subjects {
		in.members[n] = len(in.subjects[n].faults) == 0
	}
	for _, f := range in.plan.Faults {
		in.mark(f.Target.AllSubjects(), false)
		if f.From != nil {
			in.mark(f.From.AllSubjects(), false)
		}
	}
}

func (in *scope) mark(subjects []uint32, member bool) {
	for _, n := range subjects {
		if int(n) < len(in.members) {
			in.members[n] = member
		}
	}
}

func (in *scope) samples() iter.Seq[sample] {
	return func(yield func(sample) bool) {
		for n, member := range in.members {
			if !member {
				continue
			}
			for id, st := range in.subjects[n].steps() {
				if in.During.Contains(time.Duration(in.offset(st.meant))) && !st.stillborn() && !yield(sample{st, id, &in.subjects[n]}) {
					return
				}
			}
		}
	}
}
