package pb

import "strings"

// DisputeFinding begins the finding of a replica that is in a dispute. Other servers go by it.
const DisputeFinding = "its replica is in dispute with that on "

// InDispute reports whether a server says that its replica of a shard is in one.
func (p *Presence) InDispute(shard uint32) bool {
	return strings.HasPrefix(p.GetFindings()[shard], DisputeFinding)
}
