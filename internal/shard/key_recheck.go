package shard

import (
	"unicode/utf8"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Version 5 could leave used keys out of a sealed file. So a shard that had keys then has its commitments claim theirs once more; see replica/recheck.go.

func recheckKey() rowKey { return generationsTable.key().tag('r') }

// RechecksKeys reports whether a shard that follows these rules has begun that, if it needs to.
func RechecksKeys(rules uint32) bool { return usedKeysAreRechecked.isIn(rules) }

// KeyRecheck says how far it has come.
func KeyRecheck(tables Reader) (progress *pb.KeyRecheck, err error) {
	err = guard(func() {
		token, found := viewOf(tables).get(recheckKey())
		progress = &pb.KeyRecheck{PageToken: string(token), Done: !found}
	})
	return progress, err
}

func (m *Machine) beginRecheck() {
	if m.history.keys.Open > 0 {
		m.put(recheckKey(), nil)
	}
}

func (m *Machine) noteRecheck(progress *pb.KeyRecheck) {
	switch _, begun := m.get(recheckKey()); {
	case !begun || !m.follows(usedKeysAreRechecked):
	case progress.GetDone():
		m.remove(recheckKey())
	case utf8.ValidString(progress.GetPageToken()):
		m.put(recheckKey(), []byte(progress.GetPageToken()))
	}
}
