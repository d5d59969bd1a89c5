package tesselv1

import "cmp"

// Plus returns the sum of two counts, with the first example of each sort. Either may be nil, and so is a sum of nothing.
func (s *Stalled) Plus(more *Stalled) *Stalled {
	sum := &Stalled{
		Parked:               s.GetParked() + more.GetParked(),
		FailedHandlers:       s.GetFailedHandlers() + more.GetFailedHandlers(),
		SetAside:             s.GetSetAside() + more.GetSetAside(),
		StuckQueues:          s.GetStuckQueues() + more.GetStuckQueues(),
		HungHandlers:         s.GetHungHandlers() + more.GetHungHandlers(),
		NotRunning:           s.GetNotRunning() + more.GetNotRunning(),
		NotRunningExample:    cmp.Or(s.GetNotRunningExample(), more.GetNotRunningExample()),
		NoPerformer:          s.GetNoPerformer() + more.GetNoPerformer(),
		NoPerformerExample:   cmp.Or(s.GetNoPerformerExample(), more.GetNoPerformerExample()),
		EchoTimers:           s.GetEchoTimers() + more.GetEchoTimers(),
		EchoTimerExample:     cmp.Or(s.GetEchoTimerExample(), more.GetEchoTimerExample()),
		InDoubt:              s.GetInDoubt() + more.GetInDoubt(),
		InDoubtExample:       cmp.Or(s.GetInDoubtExample(), more.GetInDoubtExample()),
		Contradicted:         s.GetContradicted() + more.GetContradicted(),
		ContradictedExample:  cmp.Or(s.GetContradictedExample(), more.GetContradictedExample()),
		Ashore:               s.GetAshore() + more.GetAshore(),
		Late:                 s.GetLate() + more.GetLate(),
		LateExample:          cmp.Or(s.GetLateExample(), more.GetLateExample()),
		AshoreExample:        cmp.Or(s.GetAshoreExample(), more.GetAshoreExample()),
		OpenLosses:           s.GetOpenLosses() + more.GetOpenLosses(),
		ColdKinds:            s.GetColdKinds() + more.GetColdKinds(),
		ColdKindExample:      cmp.Or(s.GetColdKindExample(), more.GetColdKindExample()),
		FailingApps:          s.GetFailingApps() + more.GetFailingApps(),
		FailingAppExample:    cmp.Or(s.GetFailingAppExample(), more.GetFailingAppExample()),
		ChangedKind:          cmp.Or(s.GetChangedKind(), more.GetChangedKind()),
		ParkedExample:        cmp.Or(s.GetParkedExample(), more.GetParkedExample()),
		FailedHandlerExample: cmp.Or(s.GetFailedHandlerExample(), more.GetFailedHandlerExample()),
		SetAsideExample:      cmp.Or(s.GetSetAsideExample(), more.GetSetAsideExample()),
		StuckQueueExample:    cmp.Or(s.GetStuckQueueExample(), more.GetStuckQueueExample()),
		HungHandlerExample:   cmp.Or(s.GetHungHandlerExample(), more.GetHungHandlerExample()),
	}
	if sum.SizeVT() == 0 {
		return nil
	}
	return sum
}
