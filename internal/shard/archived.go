package shard

// Archived is how many of the shard's first segments have been read back from the archive.
func (m *Machine) Archived() uint64 { return m.archived }

func (m *Machine) loadArchived() {
	if row, found := m.get(archivedTable.key()); found {
		m.archived = decodeNumber(row)
	}
}

func (c *common) setArchived(segments uint64) {
	if segments != c.archived {
		c.archived = segments
		c.put(archivedTable.key(), encodeNumber(segments))
	}
}

func markKey(siteID uint64) rowKey { return archivedTable.key().number(siteID) }

// ArchiveMarked reports whether the site with an id has put its mark in its archive. Only the first shard knows.
func ArchiveMarked(tables Reader, siteID uint64) (marked bool, err error) {
	_, marked, err = tables.Get(markKey(siteID))
	return marked, err
}
