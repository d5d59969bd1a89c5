package placement

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Restored returns the first map of a site whose state is all on one founder. That
// one leads every group until the planner spreads them, and no group may begin empty.
// It has no site id until that founder starts.
func Restored(founders []*pb.Server, groups int, source string) *pb.SiteMap {
	m := Found(0, founders, groups)
	m.Version = Founding + 1
	id := m.ID(source)
	for _, p := range m.Groups {
		others := slices.DeleteFunc(p.Want, func(want uint64) bool { return want == id })
		p.Want, p.Leader, p.Since = slices.Concat([]uint64{id}, others[:Copies-1]), id, m.Version
	}
	return m
}
