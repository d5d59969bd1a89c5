//go:build !long

package edge_test

const seeds = 8
