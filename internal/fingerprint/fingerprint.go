// Package fingerprint lets a key of any length stand in a map as 128 bits, so
// that the map holds no pointers for the collector to scan.
package fingerprint

import "hash/maphash"

// Print stands for a key within one process. Its seeds are random and secret,
// so that two keys sharing one is far less likely than a fault of the memory.
type Print [2]uint64

var first, second = maphash.MakeSeed(), maphash.MakeSeed()

// Of returns the print of a key.
func Of(key []byte) Print { return Print{maphash.Bytes(first, key), maphash.Bytes(second, key)} }

// OfString returns the print of a key that is text.
func OfString(key string) Print {
	return Print{maphash.String(first, key), maphash.String(second, key)}
}
