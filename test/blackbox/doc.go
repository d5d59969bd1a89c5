// Package blackbox checks the promises of docs/reference/promises.md from outside. It runs the tessel command and a small
// application under faults, records what callers, readers and a crane send and get, and then judges the record.
// It imports nothing internal. It needs Linux:
//
//	go test -tags long ./test/blackbox -v -seed 1
package blackbox
