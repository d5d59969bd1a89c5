//go:build long

package edge_test

const seeds = 600

const evidenceStride = 1
