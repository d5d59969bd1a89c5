//go:build !amd64 || purego

package chain

const hasPairs = false

func blockPairs(_, _ *state, _, _ []byte) {}
