// Package shard is a shard's state machine: a pure function of its log.
package shard

// BatchFormat is the format of the batches that this version writes and applies.
const BatchFormat = 1
