// Package planted has a race, which the tests of the overlay must find and repeat.
package planted

import (
	"crypto/rand"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Each crane looks whether the box is free, and claims it a moment later. Most often they come at different times.
func TestABoxIsLiftedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cranes sync.WaitGroup
		var mu sync.Mutex
		lifts := 0
		for range 2 {
			cranes.Go(func() {
				time.Sleep(jitter())
				mu.Lock()
				free := lifts == 0
				mu.Unlock()
				time.Sleep(time.Millisecond)
				mu.Lock()
				defer mu.Unlock()
				if free {
					lifts++
				}
			})
		}
		if cranes.Wait(); lifts != 1 {
			t.Errorf("the box was lifted %d times", lifts)
		}
	})
}

// jitter depends on select, on the order of a map of pointers, and on crypto/rand.
func jitter() (delay time.Duration) {
	now, later := make(chan struct{}), make(chan struct{})
	close(now)
	close(later)
	select {
	case <-now:
	case <-later:
		delay += time.Millisecond
	}
	steps := map[*time.Duration]bool{}
	for i := range 20 {
		steps[new(time.Duration(i%4)*time.Millisecond)] = true
	}
	for step := range steps {
		delay += *step
		break
	}
	return delay + time.Duration(rand.Text()[0]%2)*time.Millisecond
}
