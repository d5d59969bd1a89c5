//go:build long

package expiry_test

const seeds = 8
