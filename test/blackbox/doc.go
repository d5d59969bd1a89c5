// Package blackbox checks the promises of docs/promises.md from outside. It runs the tessel binary under faults,
// records what callers, readers and a crane send and get, and then judges the record. Of this module it imports
// only the generated API. It needs Linux:
//
//	go test -tags long ./test/blackbox -v -seed 1
package blackbox
