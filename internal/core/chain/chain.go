// Package chain defines the hashes that bind a journal together.
package chain

import (
	"crypto/sha256"
	"hash/crc32"

	"github.com/cespare/xxhash/v2"
)

// Hash identifies a journal up to and including one entry.
type Hash = [sha256.Size]byte

// Origin is the hash before a subject's first entry.
func Origin(subject string) Hash { return sha256.Sum256([]byte(subject)) }

// Next is the hash of the encoded entry that follows previous.
func Next(previous Hash, entry []byte) (next Hash) {
	h := sha256.New()
	h.Write(previous[:])
	h.Write(entry)
	h.Sum(next[:0])
	return next
}

// Digest identifies a request's content, to notice an id that is used for two requests.
func Digest(subject, command string, data []byte) uint64 {
	var d xxhash.Digest
	d.Reset()
	_, _ = d.WriteString(subject)
	_, _ = d.WriteString("\x00")
	_, _ = d.WriteString(command)
	_, _ = d.WriteString("\x00")
	_, _ = d.Write(data)
	return d.Sum64()
}

// Checksum guards a snapshot's data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }
