package membership

import (
	"strings"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Places is what a host announces of the systems that its kinds call.
func Places(kinds []kind.Hosted) map[string]uint64 {
	places := map[string]uint64{}
	for _, hosted := range kinds {
		for action, system := range hosted.Systems {
			if hosted.Kind.Name() != subject.LogKind {
				action = hosted.Kind.Name() + "/" + action
			}
			if system.Known() {
				places[action] = system.Place()
			}
		}
	}
	return places
}

func kindOfPlace(key string) string {
	if name, _, found := strings.Cut(key, "/"); found {
		return name
	}
	return subject.LogKind
}

// callsElsewhere reports whether a guest means another system by one of a kind's actions than the site's own hosts do.
// It would have its own terminal's cranes do this site's work.
func (v *View) callsElsewhere(guest Member, kindName string) bool {
	if !guest.Guest {
		return false
	}
	for key, place := range guest.Targets {
		known, alike := false, false
		for _, member := range v.Heard {
			if own, has := member.GetTargets()[key]; has && !member.Guest {
				known, alike = true, alike || uint32(own) == uint32(place)
			}
		}
		if known && !alike && kindOfPlace(key) == kindName {
			return true
		}
	}
	return false
}
