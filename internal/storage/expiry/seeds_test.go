//go:build !long

package expiry_test

// Each costs minutes under the race detector, which also plays seeded days with expiry.
const seeds = 2
