package chain

import (
	"crypto/sha256"
	"encoding/binary"
)

// Pair hashes two entries side by side. Each round of SHA-256 waits for the one before, so a processor
// with instructions for it does two such hashes in little more than the time of one. Its zero value is ready.
type Pair struct{ a, b []byte }

// mostPairBytes bounds an entry that is copied to be padded.
const mostPairBytes = 4 << 10

// Next is [Next] for two entries, neither of whose hashes depends on the other's.
func (p *Pair) Next(previousA *Hash, a []byte, previousB *Hash, b []byte) (nextA, nextB Hash) {
	if !hasPairs || len(a) > mostPairBytes || len(b) > mostPairBytes {
		return Next(*previousA, a), Next(*previousB, b)
	}
	p.a, p.b = pad(p.a[:0], previousA, a), pad(p.b[:0], previousB, b)
	stateA, stateB := initial, initial
	both := min(len(p.a), len(p.b))
	blockPairs(&stateA, &stateB, p.a[:both], p.b)
	if rest := p.a[both:]; len(rest) > 0 {
		blockPairs(&stateA, new(state), rest, rest)
	}
	if rest := p.b[both:]; len(rest) > 0 {
		blockPairs(&stateB, new(state), rest, rest)
	}
	stateA.put(&nextA)
	stateB.put(&nextB)
	return nextA, nextB
}

// state holds SHA-256's words f, e, b, a, h, g, d and c, which is how the instructions take them.
type state [8]uint32

var initial = state{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372}

func (s *state) put(hash *Hash) {
	for i, word := range [...]int{3, 2, 7, 6, 1, 0, 5, 4} {
		binary.BigEndian.PutUint32(hash[4*i:], s[word])
	}
}

// pad appends the blocks that SHA-256 makes of a hash and an entry.
func pad(dst []byte, previous *Hash, entry []byte) []byte {
	const lengthBytes = 8
	size := len(previous) + len(entry)
	dst = append(append(append(dst, previous[:]...), entry...), 0x80)
	dst = append(dst, make([]byte, -(size+1+lengthBytes)&(sha256.BlockSize-1))...)
	return binary.BigEndian.AppendUint64(dst, uint64(size)*8)
}
