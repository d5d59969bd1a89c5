//go:build !long && !race

package longtest

const tagged = false
