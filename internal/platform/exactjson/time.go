package exactjson

import (
	"fmt"
	"reflect"
	"sync"
	"time"
)

var timeType = reflect.TypeFor[time.Time]()

// clock is a time that is not in UTC. Its JSON would lose the zone, and the seconds of an offset.
type clock struct {
	Seconds     int64  `json:"unix"`
	Nanoseconds int64  `json:"ns,omitempty"`
	Zone        string `json:"zone,omitempty"`
	// Offset is set for a fixed zone, in seconds east of UTC.
	Offset *int `json:"offset,omitempty"`
}

// clockOf returns nil for a time that JSON keeps whole.
func clockOf(t time.Time) *clock {
	if t.Location() == time.UTC {
		return nil
	}
	c := &clock{Seconds: t.Unix(), Nanoseconds: int64(t.Nanosecond()), Zone: t.Location().String()}
	abbreviation, offset := t.Zone()
	if start, end := t.ZoneBounds(); t.Location() == time.Local {
		c.Zone = "Local"
	} else if start.IsZero() && end.IsZero() && abbreviation == c.Zone {
		c.Offset = &offset
	}
	return c
}

// unnamedZones has one zone for each offset, so that == gives the same on times that were replayed and on restored ones.
var unnamedZones sync.Map

func fixedZone(name string, offset int) *time.Location {
	if name != "" || offset%60 != 0 { // JSON has whole minutes, which bounds the map.
		return time.FixedZone(name, offset)
	}
	zone, known := unnamedZones.Load(offset)
	if !known {
		zone, _ = unnamedZones.LoadOrStore(offset, time.FixedZone("", offset))
	}
	return zone.(*time.Location)
}

// zones spares reading a zone's file for each time.
var zones sync.Map

func (c *clock) time() (time.Time, error) {
	t := time.Unix(c.Seconds, c.Nanoseconds)
	if c.Offset != nil {
		return t.In(fixedZone(c.Zone, *c.Offset)), nil
	}
	zone, known := zones.Load(c.Zone)
	if !known {
		loaded, err := time.LoadLocation(c.Zone)
		if err != nil {
			return t, fmt.Errorf("the zone of a time: %w", err)
		}
		zone, _ = zones.LoadOrStore(c.Zone, loaded)
	}
	return t.In(zone.(*time.Location)), nil
}
