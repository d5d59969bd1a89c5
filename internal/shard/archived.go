package shard

// markArchived never lowers the count, so a late repeat is harmless.
func (m *Machine) markArchived(segments uint64) {
	if segments > m.archived() {
		m.put(archivedTable.key(), encodeNumber(segments))
	}
}

func (v *view) archived() uint64 {
	row, found := v.get(archivedTable.key())
	if !found {
		return 0
	}
	return decodeNumber(row)
}

// Archived is how many of a shard's first segments have been read back from the archive.
func Archived(tables Reader) (segments uint64, err error) {
	err = guard(func() { segments = (&view{tables: tables}).archived() })
	return segments, err
}
