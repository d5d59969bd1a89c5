package syncx

import "time"

// Backoff is a pause that doubles from First, and stays at Last.
type Backoff struct{ First, Last time.Duration }

// After returns the pause after some number of failures in a row, counting from 1.
func (b Backoff) After(failures int) time.Duration {
	if doublings := max(failures-1, 0); b.First <= b.Last>>doublings {
		return b.First << doublings
	}
	return b.Last
}
