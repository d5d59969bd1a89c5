// Package pace tells how fast a backlog may go without slowing callers. As in LEDBAT,
// the sign of too fast is that saves take longer than they did without the backlog.
package pace

import "time"

const (
	// The averages are over about this many saves.
	usualSaves, recentSaves = 256, 16
	// A backlog starts gently, so its firstSaves are near enough usual. There may have been no others, or only some in a rush long ago.
	firstSaves = 16
	// slack is about what waking a thread may take.
	slack = 250 * time.Microsecond
)

// Gauge compares recent saves with the usual ones. It has no clock or lock.
type Gauge struct {
	usual, recent time.Duration
	samples       int
	// opening counts the present backlog's first saves, and openingSum adds them up.
	opening    int
	openingSum time.Duration
}

// Add counts a save. backlog says whether one was being worked off at the time.
func (g *Gauge) Add(save time.Duration, backlog bool) {
	if g.samples == 0 {
		g.usual, g.recent = save, save
	}
	// One stall must not count for long.
	save = min(save, 4*(g.usual+slack))
	g.recent += (save - g.recent) / recentSaves
	if !backlog || g.samples < firstSaves {
		g.samples = min(g.samples+1, usualSaves)
		g.usual += (save - g.usual) / time.Duration(g.samples)
	}
	if !backlog {
		g.opening, g.openingSum = 0, 0
	} else if g.opening < firstSaves {
		if g.opening, g.openingSum = g.opening+1, g.openingSum+save; g.opening == firstSaves {
			g.usual = min(g.usual, g.openingSum/firstSaves)
		}
	}
}

// Slow reports whether a backlog should go more slowly.
func (g *Gauge) Slow() bool { return g.recent > g.usual*5/4+slack }

// Recent is about how long a save takes now.
func (g *Gauge) Recent() time.Duration { return g.recent }
