package shard

// Some rows pile up as a shard ages, and are seldom changed or read again. They come in groups: the
// request ids of each generation and the keys of each, which are discarded together, and the rows that are kept for good.

// LastingTables lists, in order, the tables that have such rows.
const LastingTables = keptForGood + string(rune(generationTable)) + string(rune(requestTable))

const keptForGood = string(rune(keyedTable)) + string(rune(commitmentTable)) + string(rune(deniedTable)) + string(rune(ownerTable)) + string(rune(openedTable))

// SubjectTable is the first byte of the keys that [SubjectOf] takes.
const SubjectTable = byte(subjectTable)

// MaxGroupBytes bounds a group's name.
const MaxGroupBytes = 1 + numberBytes

var forGood = []byte{'*'}

// GroupOf names a row's group, or returns nil for a row that does not pile up. The name must not be changed.
func GroupOf(key []byte) []byte {
	switch table(key[0]) {
	case keyedTable, commitmentTable, deniedTable, ownerTable, openedTable:
		return forGood
	case generationTable:
		return key[:MaxGroupBytes]
	case requestTable:
		// A lane has no subject, and its row is written again and again.
		if len(key) > MaxGroupBytes && key[MaxGroupBytes] != 0 {
			return key[:MaxGroupBytes]
		}
	default:
	}
	return nil
}

// Prefixes lists what the keys of a group start with.
func Prefixes(group string) (prefixes []string) {
	if group != string(forGood) {
		return []string{group}
	}
	for i := range len(keptForGood) {
		prefixes = append(prefixes, keptForGood[i:i+1])
	}
	return prefixes
}

// LookedUp reports whether a row of a lasting table is ever asked for by key. The others are only scanned.
func LookedUp(key []byte) bool { return ownTable(key) != keyedTable && ownTable(key) != openedTable }
