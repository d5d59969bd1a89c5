//go:build long

package shard_test

const propertySeeds = 3000
