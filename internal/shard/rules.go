package shard

// A batch's format names the rules by which its commands are judged. A log can
// hold batches that an earlier release wrote and never applied, and replicas that
// did apply them must be matched. So a rule that changes a verdict or a row
// applies only from a new format on.
const (
	// FirstFormat is the first release's.
	FirstFormat = 1
	// BatchFormat is the newest that this version applies.
	BatchFormat = 2
)
