//go:build !long

package seeded_test

const defaultSeeds = 4
