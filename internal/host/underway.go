package host

// HasRequest says whether a request waits on this host, is in its handler, or has a step on its way. done must not block.
func (h *Host) HasRequest(subject, name string, sequence uint64, done func(bool)) {
	id := requestID{name, sequence}
	awake := h.table(subject).visitIfAwake(subject, func(a *incarnation) {
		done(a.byID.one != nil && a.byID.one.id() == id || a.byID.more[id] != nil)
	})
	if !awake {
		done(false)
	}
}
