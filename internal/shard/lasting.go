package shard

// LastingTables lists the tables whose rows pile up as a shard ages, and are seldom changed or read again.
const LastingTables = string(rune(keyedTable)) + string(rune(commitmentTable)) + string(rune(deniedTable)) +
	string(rune(ownerTable)) + string(rune(openedTable)) + string(rune(requestTable))

// SubjectTable is the first byte of the keys that [SubjectOf] takes.
const SubjectTable = byte(subjectTable)

// MaxGroupBytes bounds what GroupOf returns.
const MaxGroupBytes = 1 + numberBytes

// GroupOf returns nil for a row that does not pile up. For one that does, it returns the start of its key that
// it has in common with the rest of its table, or with the other request ids of its generation, which are discarded together.
func GroupOf(key []byte) []byte {
	switch table(key[0]) {
	case keyedTable, commitmentTable, deniedTable, ownerTable, openedTable:
		return key[:1]
	case requestTable:
		// A lane has no subject, and its row is written again and again.
		if len(key) > MaxGroupBytes && key[MaxGroupBytes] != 0 {
			return key[:MaxGroupBytes]
		}
	default:
	}
	return nil
}

// LookedUp reports whether a group's rows are ever asked for by key. The others are only scanned.
func LookedUp(group string) bool {
	return table(group[0]) != keyedTable && table(group[0]) != openedTable
}
