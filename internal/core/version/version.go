// Package version numbers Tessel's releases by what they can say to each other.
// One number covers the messages on every link and the rules of the shards.
package version

import "fmt"

const (
	// First is the first release's. Its messages have no field for a version, so there it reads as 0.
	First = 1
	// Current is this release's. Raise it with any change to a verdict, a stored
	// row or a message that the last release would misread.
	Current = 7
	// Previous is the last release's. A site that it ran keeps to it until an operator finishes the upgrade.
	Previous = 6
	// Oldest is the least format that a site still writes, and the oldest program that may link.
	Oldest = Previous
	// ExactSnapshots is the first whose snapshots of a Go kind cannot differ from the journal.
	ExactSnapshots = 4
	// RecordsLosses is the first whose shards have a row for the record of a loss.
	RecordsLosses = 7
)

// Of turns a message's field into a version.
func Of(field uint32) uint32 { return max(field, First) }

// Range is the versions that one end of a link can speak.
type Range struct {
	Oldest uint32 `json:"oldest"`
	Newest uint32 `json:"newest"`
}

// What this release speaks.
var (
	// Peers is for servers and workers, of any site.
	Peers = Range{Oldest, Current}
	// WithTractors is a server's end of a tractor's link.
	WithTractors = Range{Oldest, Current}
	// WithServers is the tractor's end. An earlier server would reject its steps.
	WithServers = Range{Oldest, Current}
)

// TooOld reports whether a tractor's version is known, and is one that servers refuse.
func TooOld(tractor uint32) bool { return tractor != 0 && tractor < WithTractors.Oldest }

// Agree returns the newest version that both ends speak, if there is one.
func (r Range) Agree(other Range) (agreed uint32, ok bool) {
	agreed = min(r.Newest, other.Newest)
	return agreed, agreed >= max(r.Oldest, other.Oldest)
}

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint("version ", r.Newest)
	}
	return fmt.Sprintf("versions %d to %d", r.Oldest, r.Newest)
}

// The first version that has each of these.
const (
	// ForwardsBatches is that requests go from one process to another in batches.
	ForwardsBatches = 7
	// GivesOpinions is that a second replica confirms a leader's grants of keys, and what it does not find.
	GivesOpinions = 7
	// StampsUptime is that servers tell each other their uptimes, by which one that was rolled back finds out.
	StampsUptime = 7
	// CopiesBatches is that the log flushes a small batch once, together with a copy.
	CopiesBatches = 7
	// PacksProposals is that a leader compresses a large entry of the log.
	PacksProposals = 7
	// NamesHeirs is that a shard's followers campaign in the order that evens out the leaders.
	NamesHeirs = 7
	// UsesSpares is that a step which only three of its shard's servers have is noted on a fourth.
	UsesSpares = 7
	// SavesVerdicts is that the site map says when a shard's replicas last decided without one of them.
	SavesVerdicts = 7
	// NotesOrigins is that a data folder can tell that it is a copy, and a site that it is behind its backup.
	NotesOrigins = 7
	// CarriesTraces is that entries, messages and promises have their callers' traces.
	CarriesTraces = 7
	// Expires is that a segment has the time of its seal, and old history can give way to beginnings.
	Expires = 7
)
