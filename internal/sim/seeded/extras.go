package seeded

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Extra is a kind of load or fault that a day may have on top of the plain day of its seed.
// Each has dice of its own, so adding one or leaving it out changes no other draw.
type Extra string

// The extras.
const (
	// Mail is steps that send messages and set timers.
	Mail Extra = "mail"
	// Terms is actions that follow others within two times, and halts that start offline, with long cuts of the tractors. A day with Upgrade has none.
	Terms Extra = "terms"
	// Long is long actions, whose reports come in every way. A day with Upgrade has none.
	Long Extra = "long"
	// Stops is long actions that are cancelled at any stage, by their subjects and by an operator. Some go on until they are stopped.
	Stops Extra = "stops"
	// Mending is lost calls, mistyped sites and poisoned messages, with an operator who mends them amid the faults. A day with Upgrade has none.
	Mending Extra = "mending"
	// Retiring is subjects that retire under traffic, and an operator who retires half of the others before they are audited. A day with Upgrade has neither.
	Retiring Extra = "retiring"
	// Labels is steps that change their subjects' labels and due times. A day with Upgrade has none.
	Labels Extra = "labels"
	// Questions makes questions of half of Mail's messages. A day with Upgrade has none.
	Questions Extra = "questions"
	// Expiry has history expire after some seconds, from when an operator can confirm that until all of the day's has.
	Expiry Extra = "expiry"
	// OldKeys is commitments that choose keys of every age again.
	OldKeys Extra = "old-keys"
	// WrongClock sets one server's clock far out, for seconds on end.
	WrongClock Extra = "wrong-clock"
	// CannotAsk makes the outside system one that cannot be asked whether a key has run.
	CannotAsk Extra = "cannot-ask"
	// LongCuts, LateCalls and BadSectors are mischief. A tractor may have a bad sector in place of an old disk.
	LongCuts   Extra = "long-cuts"
	LateCalls  Extra = "late-calls"
	BadSectors Extra = "bad-sectors"
	// Reboots gives a machine a new boot id on the same hardware after each power cut, and after some kills.
	Reboots Extra = "reboots"
	// RoughFounding cuts founders off, and restarts them on any disk, while they found their site.
	RoughFounding Extra = "rough-founding"
	// Archive gives the sites an archive that misbehaves, and perhaps a limit on local history and a continuous backup.
	Archive Extra = "archive"
	// Upgrade founds the sites at the last release's format, and has an operator try to finish them from some moment on.
	Upgrade Extra = "upgrade"
	// LostDisks ends the day with a repair, and then the loss of two disks while the third copy is away.
	LostDisks Extra = "lost-disks"
	// LostFounders ends the day with every founder on an empty disk, beside servers that joined later.
	LostFounders Extra = "lost-founders"
	// Abandonment ends the day with one or two that lose saved steps, while timers, messages, requests and commitments are pending.
	Abandonment Extra = "abandonment"
	// NoOverride has the operator abandon servers without accepting old disks. No survivor then crashes while it has the only copy.
	NoOverride Extra = "no-override"
	// Restore ends the day with backups under load, and with one to three restores, each of any backup so far.
	Restore Extra = "restore"
	// Rooms spreads the first site over three server rooms, and strikes whole ones. A day with Upgrade, or that ends with a loss, has none.
	Rooms Extra = "rooms"
)

// Extras lists them all.
var Extras = []Extra{Mail, Terms, OldKeys, Long, CannotAsk, WrongClock, LongCuts, LateCalls, BadSectors, Reboots, RoughFounding, Archive, LostDisks, LostFounders, Upgrade, Retiring, Abandonment, NoOverride, Restore, Rooms, Expiry, Questions, Labels, Stops, Mending}

// rarity is how many days there are for each that has an extra. Those that cost fake time are the rarer.
var rarity = map[Extra]int{Mail: 1, Terms: 2, OldKeys: 2, Long: 3, CannotAsk: 8, WrongClock: 3, LongCuts: 4, LateCalls: 3, BadSectors: 3, Reboots: 1, RoughFounding: 4, Archive: 3, LostDisks: 8, LostFounders: 6, Upgrade: 4, Retiring: 2, Abandonment: 4, NoOverride: 2, Restore: 4, Rooms: 2, Expiry: 6, Questions: 1, Labels: 1, Stops: 4, Mending: 4}

// forLuck is the first part of a seed's dice that machines use for extras.
const forLuck = 1 << 24

func (d *Day) has(extra Extra) bool { return slices.Contains(d.Extras, extra) }

func (d *Day) asks() bool { return d.has(Questions) && !d.has(Upgrade) }

// diceOf also reports whether the seed's day has the extra, if it is allowed.
func (d *Day) diceOf(extra Extra) (own dice, drawn bool) {
	own = newDice(d.Seed, xxhash.Sum64String(string(extra)))
	return own, own.oneIn(rarity[extra])
}

func (a *author) drawExtras(allowed []Extra) {
	for _, extra := range allowed {
		if _, drawn := a.day.diceOf(extra); drawn {
			a.day.Extras = append(a.day.Extras, extra)
		}
	}
	if slices.ContainsFunc([]Extra{Upgrade, LostDisks, LostFounders, Abandonment}, a.day.has) {
		a.day.Extras = slices.DeleteFunc(a.day.Extras, func(extra Extra) bool { return extra == Rooms })
	}
}

// times calls draw up to most times if the day has an extra, with an author who rolls that extra's dice.
func (a *author) times(extra Extra, most int, draw func()) {
	if !a.day.has(extra) {
		return
	}
	plain := a.dice
	a.dice, _ = a.day.diceOf(extra)
	for range a.between(1, most) {
		draw()
	}
	a.dice = plain
}

func (a *author) extraLoad() {
	a.times(Terms, 1, func() { a.loadOfNewFormat("terms: 100%, action: 1ms..1s") })
	a.times(Mail, 1, func() {
		everyone := "subjects"
		if len(a.yard.groups) > 0 {
			everyone = "[subjects, tractors]"
			a.line("  - {to: tractors, onboard: true, rate: %d, size: 20B, tell: 50%%, tell_to: %s, timer: 50%%, due: 0s..4s}", a.between(1, 3), everyone)
		}
		a.line("  - {to: %s, rate: %d, skew: 1, size: 20B, repeat: 10%%, tell: 50%%, tell_to: %s, timer: 60%%, due: 0s..%v}",
			everyone, a.between(3, 10), pick(a.dice, everyone, everyone, "hot"), pick(a.dice, time.Second, 5*time.Second))
	})
	a.times(Long, 1, func() { a.loadOfNewFormat("long: 100%, action: 1ms..4s") })
	a.times(Stops, 1, func() { a.loadOfCommitments("long: 100%, action: 1ms..4s") })
}

// loadOfNewFormat has every step owe something that waits for an upgrade's finish.
func (a *author) loadOfNewFormat(options string) {
	if !a.day.has(Upgrade) {
		a.loadOfCommitments(options)
	}
}

func (a *author) loadOfCommitments(options string) {
	const load = "  - {to: %s, rate: %d, size: 20B, commit: 100%%, %s}"
	if a.line(load, "subjects", a.between(2, 6), options); len(a.yard.groups) > 0 {
		a.line(load, "tractors, onboard: true", a.between(2, 6), options)
	}
}

func (a *author) extraFaults() {
	a.drawArchive()
	a.drawExpiry()
	a.roomFaults()
	a.times(Terms, 2, func() {
		if len(a.yard.groups) > 0 {
			a.line("  - {at: %v, for: %v, cut: %s}", a.upTo(a.duration/2), time.Second+a.upTo(5*time.Second), pick(a.dice, a.yard.groups...))
		}
	})
	a.times(WrongClock, 1, func() {
		a.line("  - {at: %v, for: %v, clock: %s, by: %s}", a.upTo(a.duration/2), 2*time.Second+a.upTo(a.duration/2), pick(a.dice, a.servers...), pick(a.dice, "1m", "8760h", "-8760h"))
	})
	a.times(LongCuts, 1, func() {
		lasts := shortestLongCut + a.upTo(a.duration-shortestLongCut)
		a.meddle(LongCut, a.upTo(a.duration-lasts+time.Millisecond), lasts)
	})
	a.times(LateCalls, 2, func() {
		a.meddle(LateCall, a.upTo(a.duration-time.Second), 500*time.Millisecond+a.upTo(pick(a.dice, 2*time.Second, 8*time.Second)))
	})
	a.times(Upgrade, 1, func() { a.meddle(Finish, a.upTo(a.duration), a.duration) })
	a.times(BadSectors, 2, func() { a.meddle(BadSector, a.upTo(a.duration), 0) })
}
