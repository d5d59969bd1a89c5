//go:build !long

package shard_test

const propertySeeds = 40
