package decide

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// A standby's view has only a state, its place in the journal and the forms that the shard lists. It decides nothing.

// NewStandby starts from a snapshot or, if that is nil, from the beginning of the journal.
func NewStandby(subject string, k kind.Kind, snapshot *tesselv1.Snapshot, forms kind.Forms) (*View, error) {
	v := &View{position: snapshot.GetPosition(), hash: chain.Origin(subject), forms: forms}
	copy(v.hash[:], snapshot.GetHash())
	if err := v.Restore(k, snapshot); err != nil {
		return nil, err
	}
	return v, nil
}

// Standby takes the state of a view that will not be used again.
func (v *View) Standby() *View {
	return &View{position: v.position, hash: v.hash, forms: v.forms, state: v.state, applying: v.applying, suspectsEncoder: v.suspectsEncoder, Provenance: v.Provenance}
}

// Continue is Restore from a standby that will not be used again. It returns the forms that the standby knows to be listed.
func (v *View) Continue(standby *View) kind.Forms {
	v.state, v.applying, v.suspectsEncoder = standby.state, standby.applying, standby.suspectsEncoder
	v.Provenance = standby.Provenance
	return standby.forms
}

// Follow takes a standby on by the next entry. After an error it is of no use.
func (v *View) Follow(entry *tesselv1.Entry, hash chain.Hash) error {
	if entry.Position != v.position+1 {
		return fmt.Errorf("entry %d does not follow entry %d", entry.Position, v.position)
	}
	if entry.NewForm {
		v.forms.AddEvents(entry.Events)
	}
	v.position, v.hash = entry.Position, hash
	if len(entry.Events) == 0 {
		return nil // Apply would read the clock twice.
	}
	return v.Apply(entry.Position, entry.Events)
}

// Forms returns those that the shard is known to list.
func (v *View) Forms() kind.Forms { return v.forms }

// Position is that of the newest entry.
func (v *View) Position() uint64 { return v.position }

// End gives the position and hash of the newest entry, and nothing if v is nil.
func (v *View) End() (position uint64, hash []byte) {
	if v == nil {
		return 0, nil
	}
	return v.position, v.hash[:]
}

// EndsAt reports whether the state is exactly that of the journal up to the entry with this hash.
func (v *View) EndsAt(hash []byte) bool { return string(hash) == string(v.hash[:]) && v.Whole() }

// Whole reports whether the view has a state, and that holds nothing but its entries' events.
func (v *View) Whole() bool { return v.state != nil && !v.Spoiled() }
