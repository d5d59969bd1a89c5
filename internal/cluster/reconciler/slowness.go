package reconciler

// Slowness is how the server compares with its peers.
type Slowness struct {
	// Reason drains it, unless it is empty.
	Reason string
	// These are as in pb.Presence.
	Limping, OnProbation bool
	Strain               uint32
}

// SetSlowness replaces the last.
func (k *Keeper) SetSlowness(s Slowness) {
	k.slow.Store(&s)
	k.reportIsDue.Ring()
}

func (k *Keeper) slowness() Slowness {
	if s := k.slow.Load(); s != nil {
		return *s
	}
	return Slowness{}
}
