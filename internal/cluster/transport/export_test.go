package transport

// Snapshot returns a function that takes the mesh back, as a virtual machine's rollback would. That breaks its links.
func (m *Mesh) Snapshot() (rollBack func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	sent := map[string]uint64{}
	for name, t := range m.tallies {
		sent[name] = t.sent.Load()
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		for name, t := range m.tallies {
			t.sent.Store(sent[name])
			m.dropLink(m.peers[name])
		}
	}
}
