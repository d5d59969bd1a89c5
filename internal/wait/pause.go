package wait

import "time"

// Pauser makes pauses of less than a millisecond, for one goroutine. On Linux
// an idle Go program sleeps in whole milliseconds, so time.Sleep overruns those.
type Pauser struct {
	timer *time.Timer
	alarm alarm
}

// NewPauser returns a Pauser, which the caller must close.
func NewPauser() *Pauser { return &Pauser{time.NewTimer(0), newAlarm()} }

// Pause waits for d.
func (p *Pauser) Pause(d time.Duration) {
	// In this order, so that the timer is due when the alarm rings.
	p.timer.Reset(d)
	p.alarm.set(d)
	<-p.timer.C
}

// Close frees the Pauser, which may not be used again.
func (p *Pauser) Close() { p.alarm.close() }
