package upkeep

// SetSlowness drains the server for a reason or, given "", ends that drain. limping is as in pb.Presence.
func (k *Keeper) SetSlowness(reason string, limping bool) {
	k.limping.Store(limping)
	k.slow.Store(&reason)
	k.reportIsDue.Ring()
}

func (k *Keeper) slowness() string {
	if reason := k.slow.Load(); reason != nil {
		return *reason
	}
	return ""
}
