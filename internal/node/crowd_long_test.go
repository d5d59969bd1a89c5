//go:build long

package node_test

// crowd is how many subjects start cold at once.
const crowd = 60_000
