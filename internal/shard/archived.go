package shard

// Archived is how many of the shard's first segments have been read back from the archive.
func (m *Machine) Archived() uint64 { return m.archived }

func (m *Machine) loadArchived() {
	if row, found := m.get(archivedTable.key()); found {
		m.archived = decodeNumber(row)
	}
}

func (m *Machine) setArchived(segments uint64) {
	if segments != m.archived {
		m.archived = segments
		m.put(archivedTable.key(), encodeNumber(segments))
	}
}
