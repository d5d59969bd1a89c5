//go:build long

package seeded_test

const defaultSeeds = 400
