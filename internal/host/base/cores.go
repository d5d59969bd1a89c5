package base

import "github.com/tessel-freight/tessel/internal/platform/env"

// Cores tells how busy the process's cores are. Its zero value is for a host that does not know.
type Cores struct {
	Read  env.Cores
	Count int
}

// NewCores takes a reader, which may be nil.
func NewCores(read env.Cores) (c Cores) {
	if c.Read = read; read != nil {
		c.Count, _ = read()
	}
	return c
}

// Spare is how many cores one shard may use for quick turns: half of them, or none while any goroutine waits for one.
func (c Cores) Spare() int {
	if c.Read == nil {
		return 0
	}
	if count, waiting := c.Read(); waiting == 0 {
		return count / 2
	}
	return 0
}

// Crowded reports whether more goroutines wait for cores than there are cores.
func (c Cores) Crowded() bool {
	if c.Read == nil {
		return false
	}
	count, waiting := c.Read()
	return waiting > count
}
