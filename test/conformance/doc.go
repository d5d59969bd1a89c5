// Package conformance checks that a kind behaves alike in every language, on real servers, workers and tractors.
// Each SDK has the kind "probe" of probe_test.go. The tests run against Go's, or with -app FILE against that file's.
package conformance
