package upkeep

// slowMovesAtOnce replaces movesAtOnce on a slow server, whose every hand-over takes several long round trips.
const slowMovesAtOnce = 1024

// SetSlowness drains the server for a reason or, given "", ends that drain.
func (k *Keeper) SetSlowness(reason string) {
	k.slow.Store(&reason)
	k.reportIsDue.Ring()
}

func (k *Keeper) slowness() string {
	if reason := k.slow.Load(); reason != nil {
		return *reason
	}
	return ""
}

func (k *Keeper) moveLimit() int {
	if k.slowness() != "" {
		return slowMovesAtOnce
	}
	return movesAtOnce
}
