package slowness

import "time"

const (
	// A server's strain rises by one for each strainAfter that it is overworked, and falls by one for each strainLasts that it is not.
	strainAfter = 2 * time.Second
	strainLasts = 2 * time.Minute
	maxStrain   = 8
)

// strain has an overworked server lead fewer shards, one by one. It outlasts the relief, or they would come straight back.
type strain struct {
	level         uint32
	pressed, calm time.Duration
}

func (s *strain) pass(span time.Duration, overworked bool) {
	if overworked {
		s.pressed, s.calm = s.pressed+span, 0
	} else {
		s.pressed, s.calm = max(s.pressed-span, 0), s.calm+span
	}
	switch {
	case s.pressed >= strainAfter:
		*s = strain{level: min(s.level+1, maxStrain)}
	case s.calm >= strainLasts && s.level > 0:
		*s = strain{level: s.level - 1}
	}
}
