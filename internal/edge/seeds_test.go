//go:build !long

package edge_test

const seeds = 8

// Every so many cases of the table of evidence are run.
const evidenceStride = 23
