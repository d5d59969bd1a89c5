package tessel

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// code is what a host of the kind tells its site, so that it is given only subjects that it can read.
func (k *Kind[S]) code() *tesselv1.KindCode {
	code := k.forms()
	if code.Commands = slices.Sorted(maps.Keys(k.commands)); code.SizeVT() > limits.DefinitionBytes {
		code.Commands = nil
	}
	return code
}

func (k *Kind[S]) forms() *tesselv1.KindCode {
	states := append(slices.Sorted(maps.Keys(k.snapshots.upgrades)), k.snapshots.version)
	return &tesselv1.KindCode{Name: k.name, Reads: k.reads, Writes: k.writes, DropsLateMessages: k.dropsLate, StateVersions: states}
}

// declare adds an event or an action to the kind's code.
func declare[S, T any](k *Kind[S], s *schema[T]) {
	action := s.role == actionRole
	k.writes.Add(action, s.name(), s.version)
	for _, name := range s.names {
		k.reads.Add(action, name, s.newest())
	}
	if k.forms().SizeVT() > limits.DefinitionBytes {
		k.must(fmt.Errorf("with %s, the names of its events and actions take over %d bytes", s, limits.DefinitionBytes))
	}
}
