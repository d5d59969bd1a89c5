package seeded

import "time"

func (a *author) questionLoad() {
	const load = "  - {to: %s, rate: %d, size: 20B, repeat: 10%%, ask: 100%%, tell: 30%%, tell_to: %s, due: 0s..%v}"
	if a.day.has(Upgrade) {
		return
	}
	everyone := "subjects"
	if len(a.yard.groups) > 0 {
		everyone = "[subjects, tractors]"
		a.line(load, "tractors, onboard: true", a.between(1, 3), everyone, 4*time.Second)
	}
	a.line(load, everyone, a.between(2, 6), everyone, pick(a.dice, 300*time.Millisecond, time.Second, 5*time.Second))
}
