package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Old images of every disk look like a power cut, and new steps soon make up any count of entries or index of the log.
// So a shard lists its leaders' tenures, each with the clock at which the one before ended. Whoever has kept a moment
// of the shard's past, such as a backup or another site, can then tell at any later time whether the shard still has it.

const (
	// keptTenures reaches back through that many elections. Nothing is known of an earlier moment.
	keptTenures = 128
	tenureBytes = 4 * numberBytes
	// keptMoments is how many tenures of another site's shard are remembered, so that its new history does not displace its old.
	keptMoments = 4
)

func tenuresKey() rowKey { return restoreTable.key().tag('t') }
func givenUpKey() rowKey { return restoreTable.key().tag('g') }

// tenure is one term in which a shard applied batches. clockBefore is its clock before the first.
type tenure struct {
	forcings, term uint64
	beganUnixMS    int64
	clockBefore    uint64
}

func tenureAt(tenures []byte, i int) tenure {
	at := func(field int) uint64 { return decodeNumber(tenures[i*tenureBytes+field*numberBytes:]) }
	return tenure{at(0), at(1), int64(at(2)), at(3)}
}

func lastTenure(tenures []byte) tenure {
	if len(tenures) < tenureBytes {
		return tenure{}
	}
	return tenureAt(tenures, len(tenures)/tenureBytes-1)
}

func (t tenure) has(m *pb.Moment) bool {
	return t.forcings == m.Forcings && t.term == m.Term && t.beganUnixMS == m.BeganUnixMs
}

// moment returns nil before the first tenure.
func (t tenure) moment(clock uint64, wallUnixMS int64) *pb.Moment {
	if t.term == 0 {
		return nil
	}
	return &pb.Moment{Forcings: t.forcings, Term: t.term, BeganUnixMs: t.beganUnixMS, ClockMs: clock, WallUnixMs: wallUnixMS}
}

func (m *Machine) loadTenure() {
	tenures, _ := m.get(tenuresKey())
	m.tenure = lastTenure(tenures)
}

// noteTenure comes before a batch moves the clock.
func (m *Machine) noteTenure(batch *pb.Batch) {
	if term := batch.GetTerm(); term == 0 || term == m.tenure.term && batch.Forcings == m.tenure.forcings || !tenuresAreListed.isIn(batch.Format) {
		return
	}
	m.tenure = tenure{batch.Forcings, batch.Term, batch.WallUnixMs, m.clock}
	earlier, _ := m.get(tenuresKey())
	earlier = earlier[max(len(earlier)-(keptTenures-1)*tenureBytes, 0):]
	m.put(tenuresKey(), rowKey(slices.Clone(earlier)).number(batch.Forcings).number(batch.Term).number(uint64(batch.WallUnixMs)).number(m.clock))
}

func (m *Machine) giveUp(untilUnixMS int64) {
	if untilUnixMS > m.givenUp() {
		m.put(givenUpKey(), encodeNumber(uint64(untilUnixMS)))
	}
}

func (v *view) givenUp() int64 {
	if row, found := v.get(givenUpKey()); found {
		return int64(decodeNumber(row))
	}
	return 0
}

// clocks reads the clocks of a query's view, which unlike a machine's are in their row.
func (v *view) clocks() (clock uint64, wallUnixMS int64) {
	row, _ := v.get(clockTable.key())
	if len(row) < 2*numberBytes {
		return 0, 0
	}
	return decodeNumber(row), int64(decodeNumber(row[numberBytes:]))
}

func (v *view) moment() *pb.Moment {
	tenures, _ := v.get(tenuresKey())
	return lastTenure(tenures).moment(v.clocks())
}

func (v *view) timeline() *pb.Answer {
	tenures, _ := v.get(tenuresKey())
	line := &pb.Timeline{Tenures: slices.Clone(tenures), GivenUpUnixMs: v.givenUp()}
	line.ClockMs, line.WallUnixMs = v.clocks()
	return &pb.Answer{Answer: &pb.Answer_Timeline{Timeline: line}}
}

// LatestMoment returns nil if a timeline has none.
func LatestMoment(line *pb.Timeline) *pb.Moment {
	return lastTenure(line.GetTenures()).moment(line.GetClockMs(), line.GetWallUnixMs())
}

// HasLost reports whether a shard lacks a moment of its own site, which was taken before its timeline was read.
// What an abandonment or an operator has given up is not lost.
func HasLost(line *pb.Timeline, m *pb.Moment) bool {
	count := len(line.GetTenures()) / tenureBytes
	if m == nil || m.WallUnixMs <= line.GetGivenUpUnixMs() || m.Forcings < lastTenure(line.GetTenures()).forcings {
		return false
	}
	for i, end := count-1, line.GetClockMs(); i >= 0; i-- {
		t := tenureAt(line.Tenures, i)
		if t.has(m) {
			return m.ClockMs > end
		}
		end = t.clockBefore
	}
	return count < keptTenures || m.Term >= tenureAt(line.Tenures, 0).term
}

// noteSeen keeps the latest moment of each of the last tenures of another site's shard. seen may be nil.
func (c *common) noteSeen(site string, seen *pb.Moment) {
	if seen == nil || !c.follows(tenuresAreListed) {
		return
	}
	key, kept := seenTable.of(site).number(uint64(seen.Shard)), []*pb.Moment{seen}
	for _, m := range read[pb.Moments](c.view, key).GetMoments() {
		sameTenure := m.SiteId == seen.SiteId && tenure{m.Forcings, m.Term, m.BeganUnixMs, 0}.has(seen)
		if sameTenure && m.ClockMs >= seen.ClockMs {
			return
		}
		if !sameTenure && len(kept) < keptMoments {
			kept = append(kept, m)
		}
	}
	c.write(key, &pb.Moments{Moments: kept})
}

func (v *view) seenOf(site string) *pb.Answer {
	all := new(pb.Moments)
	v.scanUnder(seenTable.of(site), func(_, row []byte) bool {
		all.Moments = append(all.Moments, decode[pb.Moments](row).Moments...)
		return true
	})
	return &pb.Answer{Answer: &pb.Answer_Seen{Seen: all}}
}
