package env

import "time"

// Bounds say between which times the site's clock stands.
type Bounds struct{ Earliest, Latest time.Time }

// Unbounded holds every time that a message can.
var Unbounded = Bounds{Latest: time.Date(10000, time.January, 1, 0, 0, 0, 0, time.UTC)}

// BoundsOf reads a clock for what must be neither early nor late. One that may be off says how far, by a method Bounds.
func BoundsOf(c Clock) Bounds {
	if rough, ok := c.(interface{ Bounds() Bounds }); ok {
		return rough.Bounds()
	}
	now := c.Now()
	return Bounds{now, now}
}

// UnixMilli rounds outwards. reached is 0 if there is no lower bound.
func (b Bounds) UnixMilli() (reached, unreached int64) {
	return max(b.Earliest.UnixMilli(), 0), b.Latest.UnixMilli() + 1
}

// Clamp returns the nearest time within the bounds.
func (b Bounds) Clamp(t time.Time) time.Time {
	if t.Before(b.Earliest) {
		return b.Earliest
	}
	if t.After(b.Latest) {
		return b.Latest
	}
	return t
}
