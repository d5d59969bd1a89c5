// Package tesselv1 is Tessel's public API, generated from proto/tessel/v1.
package tesselv1

import "time"

// Error makes a refusal an error.
func (r *Refusal) Error() string { return r.GetCode() + ": " + r.GetReason() }

// Retryable reports whether another attempt may succeed.
func (r *Refusal) Retryable() bool { return r.GetRetryAfterMs() > 0 }

// RetryAfter is how long to wait before another attempt.
func (r *Refusal) RetryAfter() time.Duration {
	return time.Duration(r.GetRetryAfterMs()) * time.Millisecond
}
