package upkeep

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
