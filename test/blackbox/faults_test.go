//go:build long && linux

package blackbox

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"
)

const oldDisk, emptyDisk = "old disk", "empty disk"

// harms are all who harm this machine's processes and links.
func (m *machine) harms() []actor {
	all := []actor{m.cutServers}
	for _, at := range m.sites {
		all = append(all, func(ctx context.Context, rng *rand.Rand) { m.harmServers(ctx, rng, at) })
	}
	for _, tr := range m.tractors {
		all = append(all, func(ctx context.Context, rng *rand.Rand) { m.harmTractor(ctx, rng, tr) })
	}
	if m.Office && *app != "" {
		all = append(all, m.harmChildren, m.harmChildren, m.harmChildren)
	}
	if len(m.Workers) > 0 {
		all = append(all, m.harmWorkers)
	}
	return all
}

func restart(d time.Duration, all ...*process) {
	for _, p := range all {
		p.askToStop(syscall.SIGKILL)
	}
	for _, p := range all {
		p.kill()
	}
	time.Sleep(d)
	for _, p := range all {
		p.start()
	}
}

func freeze(d time.Duration, all ...*process) {
	for _, p := range all {
		p.signal(syscall.SIGSTOP)
	}
	time.Sleep(d)
	for _, p := range all {
		p.signal(syscall.SIGCONT)
	}
}

func (p *process) restartAfter(s syscall.Signal, meanwhile func()) {
	p.stop(s)
	meanwhile()
	p.start()
}

// harmServers lets one disk at a time forget, and only once every shard has three current copies.
func (m *machine) harmServers(ctx context.Context, rng *rand.Rand, at *site) {
	servers := m.processesOf(at)
	for _, p := range servers {
		p.restartAfter(syscall.SIGKILL, p.backUp)
	}
	var a, b *process
	var first *node
	while := func() time.Duration { return between(rng, 100, 3500) }
	whole := func() bool { return m.expect("every shard to have three copies", at.unwell) }
	forget := func(empty bool) func() {
		return func() {
			if whole() {
				a.restartAfter(syscall.SIGKILL, func() { a.forget(empty) })
			}
		}
	}
	blows := []blow{
		{"kill", func() { restart(while(), a) }},
		{"kill and back up", func() { a.restartAfter(syscall.SIGKILL, a.backUp) }},
		{"kill two", func() { restart(while(), a, b) }},
		{"kill all", func() { restart(0, servers...) }},
		{"kill all, one returns late", func() { killAllBut(a, servers, while()+2*time.Second) }},
		{"freeze", func() { freeze(while(), a) }},
		{"freeze briefly", func() { freeze(between(rng, 300, 700), a) }},
		{"freeze two", func() { freeze(while(), a, b) }},
		{"SIGTERM", func() { a.restartAfter(syscall.SIGTERM, func() {}) }},
		{"drain until safe to stop", func() { m.drainUntilSafe(first) }},
		{"kill in a drain", func() { m.drain(first, func() { restart(while(), pick(rng, a, b)) }) }},
		{oldDisk, forget(false)},
		{emptyDisk, forget(true)},
		{"one away, and an old disk", func() {
			if whole() {
				b.restartAfter(syscall.SIGKILL, func() {
					time.Sleep(while())
					a.restartAfter(syscall.SIGKILL, func() { a.forget(false) })
					time.Sleep(while() + 2*time.Second)
				})
			}
		}},
	}
	if len(servers) > 3 {
		blows = append(blows, blow{"away until replaced", func() { restart(between(rng, 30000, 35000), a) }})
	}
	target := func() string {
		order := rng.Perm(len(servers))
		first, a, b = at.servers[order[0]], servers[order[0]], servers[order[1]]
		return a.name + " (second: " + b.name + ")"
	}
	if at.name == home { // A kill during the long cut would end all that the server holds up.
		before, cancel := context.WithTimeout(ctx, time.Duration(rng.Int64N(int64(*duration/2))))
		m.deal(before, rng, target, blows)
		cancel()
		m.cutForLong(rng)
	}
	m.deal(ctx, rng, target, blows)
}

func killAllBut(late *process, servers []*process, d time.Duration) {
	var others []*process
	for _, p := range servers {
		if p != late {
			others = append(others, p)
		}
	}
	late.askToStop(syscall.SIGKILL)
	restart(0, others...)
	restart(d, late)
}

func (m *machine) harmWorkers(ctx context.Context, rng *rand.Rand) {
	var a, b *process
	while := func() time.Duration { return between(rng, 100, 3500) }
	m.deal(ctx, rng, func() string {
		order := rng.Perm(len(m.Workers))
		a, b = m.processes[m.Workers[order[0]]], m.processes[m.Workers[order[1]]]
		return a.name
	}, []blow{
		{"kill a worker", func() { restart(while(), a) }},
		{"kill both workers", func() { restart(while(), a, b) }},
		{"freeze a worker", func() { freeze(while(), a) }},
		{"SIGTERM a worker", func() { a.restartAfter(syscall.SIGTERM, func() {}) }},
		{"cut a worker off", func() {
			m.network.sever(anyCut(rng, []string{a.name}, m.site(home).names()), func() { time.Sleep(while()) })
		}},
	})
}

func (m *machine) harmTractor(ctx context.Context, rng *rand.Rand, tr *tractor) {
	p := m.processes[tr.name]
	while := func() { pause(ctx, between(rng, 300, 4000)) }
	cut := func(meanwhile func()) func() {
		return func() {
			m.network.sever(anyCut(rng, []string{tr.name}, m.site(home).names()), func() {
				while()
				meanwhile()
			})
		}
	}
	dock := func() { m.dock(tr) }
	thenUndock := func(first func()) func() {
		return func() {
			first()
			while()
			m.undock(tr)
		}
	}
	reboot := func() { p.restartAfter(syscall.SIGKILL, func() {}) }
	forget := func(empty bool) func() {
		return cut(func() { p.restartAfter(syscall.SIGKILL, func() { p.forget(empty); giveAPIToken(p.dir) }); while() })
	}
	blows := []blow{
		{"cut", cut(func() {})},
		{"freeze", func() { freeze(between(rng, 300, 4000), p) }},
		{"dock", thenUndock(dock)},
		{"dock, then cut", thenUndock(func() { dock(); cut(func() {})() })},
		{"undock, then cut", func() { thenUndock(dock)(); cut(func() {})() }},
	}
	if tr.name != gentle {
		blows = append(blows,
			blow{"kill", reboot},
			blow{"SIGTERM", func() { p.restartAfter(syscall.SIGTERM, while) }},
			blow{"reboot offline", cut(func() { reboot(); while() })},
			blow{"kill while docking", thenUndock(func() { dock(); reboot() })},
			blow{"take over", thenUndock(func() { m.takeOver(tr.subject) })},
			blow{"take over offline", thenUndock(cut(func() { m.takeOver(tr.subject); while() }))},
			blow{"lapse", cut(func() { pause(ctx, 11*time.Second) })})
	}
	if tr.name == forgetful {
		backUp := func() { p.restartAfter(syscall.SIGKILL, p.backUp) }
		backUp()
		blows = append(blows, blow{"back up offline", cut(backUp)}, blow{oldDisk, forget(false)}, blow{emptyDisk, forget(true)})
	}
	m.deal(ctx, rng, func() string { return tr.name }, blows)
}
