package host

// Hurry does what a hand-over does after its visit, which can come when the visit's own turn is under way.
func (h *Host) Hurry(subject string) { h.runnerOf(subject).hurry(subject) }

// CutShort reports whether a subject's turns end after one step.
func (h *Host) CutShort(subject string) bool {
	t := h.runnerOf(subject)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.subjects.find(subject).cutShort.Load()
}
