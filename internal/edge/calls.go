package edge

import "time"

// Many of a performer's calls run at once, so each that is suspected is counted as a death before it is made, and cleared after it.
// So is code that runs on after it was given up.

// RestOfCall implements host.Provisional.
func (d *deaths) RestOfCall(suspect uint64, excused uint32) (deaths uint32, left time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	deaths = d.counts.ByInput[suspect]
	return deaths, d.startedAt + restAfter(deaths-min(deaths, excused)) - d.clock.Uptime()
}

// Calling implements host.Provisional.
func (d *deaths) Calling(suspect uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.file != nil && !d.calling[suspect] {
		d.calling[suspect] = true
		d.counts.ByInput[suspect]++
		d.warn(d.data.Save(deathsFile, d.counts))
	}
}

// Called implements host.Provisional.
func (d *deaths) Called(suspect uint64, cleared bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.calling[suspect] {
		d.uncount(suspect, cleared)
		d.warn(d.data.Save(deathsFile, d.counts))
	}
}

func (d *deaths) uncount(suspect uint64, cleared bool) {
	delete(d.calling, suspect)
	if d.counts.ByInput[suspect]--; cleared || d.counts.ByInput[suspect] == 0 {
		delete(d.counts.ByInput, suspect)
	}
}

func (d *deaths) withdrawCalls() {
	if len(d.calling) == 0 {
		return
	}
	for suspect := range d.calling {
		d.uncount(suspect, false)
	}
	d.warn(d.data.Save(deathsFile, d.counts))
}
