package shard

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Authority says who may write a subject's journal.
func Authority(tables Reader, subject string) (authority *pb.Authority, err error) {
	err = guard(func() {
		v := viewOf(tables)
		authority = v.authority(v.subjectRow(subject))
	})
	return authority, err
}

func (v *view) authority(h *head) *pb.Authority {
	pins := h.rare()
	authority := &pb.Authority{Epoch: h.Epoch, PinnedTo: pins.PinnedTo, LastPin: cmp.Or(pins.PinnedTo, pins.LastPin), Retired: h.Retired}
	if authority.LastPin != "" {
		authority.PinEpoch = cmp.Or(pins.PinEpoch, h.Epoch)
	}
	switch run := v.run(h.Run); {
	case run == nil, run.Rebooted, run.KeepsPins:
	case run.Ended:
		authority.PinnedTo = ""
	default:
		authority.Holder, authority.Stale = &pb.Run{Id: h.Run, Host: run.Host}, run.Host.IsTractor() && v.unmarked(h)
	}
	return authority
}

// WhereaboutsOf is what a leader's own move must name. The epoch is not enough, since a takeover or hand-over leaves that as it is.
func WhereaboutsOf(a *pb.Authority) *pb.Whereabouts {
	return &pb.Whereabouts{Holder: a.Holder.GetId(), PinnedTo: a.PinnedTo, LastPin: a.LastPin}
}

// overtaken reports whether a subject no longer stands as it did when a move was decided on.
func (m *Machine) overtaken(subject string, seen *pb.Whereabouts) bool {
	if seen == nil || checkSubject(subject) != nil {
		return false
	}
	now := WhereaboutsOf(m.authority(m.head(subject)))
	return now.Holder != seen.Holder || now.PinnedTo != seen.PinnedTo || now.LastPin != seen.LastPin
}

// deny answers a run that may not write, with who may.
func (m *Machine) deny(h *head, run uint64, format string, args ...any) *pb.Result {
	now := m.authority(h)
	result := &pb.Result{Verdict: pb.Verdict_FENCED, Epoch: now.Epoch, Holder: now.Holder.GetHost().GetName()}
	if m.follows(denialsSayWhy) {
		result.Rebooted, result.EpochFloor = m.run(run).GetRebooted(), m.restored.GetEpochFloor()
	}
	if m.run(run).GetEnded() {
		result.Verdict, format, args = pb.Verdict_RUN_ENDED, "run %x has ended", []any{run}
	}
	result.Refusal = refusal.New(refusal.Fenced, format, args...)
	return result
}

func (m *Machine) holds(h *head, run uint64) bool { return h.Run == run && m.live[run] != nil }

// checkWriter returns nil if an entry's run may write it under its epoch.
func (m *Machine) checkWriter(h *head, entry *tesselv1.Entry) *pb.Result {
	switch {
	case h.Retired:
		return m.deny(h, entry.Run, "%s has retired", h.subject)
	case entry.Begin != nil:
		return m.checkBegin(h, entry)
	case m.holds(h, entry.Run) && entry.Epoch == h.Epoch:
		return nil
	case entry.Epoch > m.lastEpoch(h) && m.live[h.Run] == nil && !m.run(entry.Run).GetEnded():
		// It follows a begin that was refused, and the run may try again.
		return brokenChain("epoch %d has not begun", entry.Epoch)
	default:
		return m.deny(h, entry.Run, "run %x does not hold %s under epoch %d", entry.Run, h.subject, entry.Epoch)
	}
}

func (m *Machine) checkBegin(h *head, entry *tesselv1.Entry) *pb.Result {
	host, now, run := entry.Begin.Host, m.authority(h), m.run(entry.Run)
	last := m.lastEpoch(h)
	if !host.IsTractor() || entry.Epoch > last+1 { // Only a stale chain goes on with the very next.
		last = m.epochFloor(h)
	}
	switch {
	case run.GetEnded(), entry.Epoch <= last:
		return m.deny(h, entry.Run, "epoch %d of %s has begun already", entry.Epoch, h.subject)
	case now.Holder != nil && !reboots(now.Holder, entry):
		return m.deny(h, entry.Run, "%s is held by %s", h.subject, now.Holder.Host.Name)
	case now.PinnedTo != "" && now.PinnedTo != host.Name:
		return m.deny(h, entry.Run, "%s is pinned to %s", h.subject, now.PinnedTo)
	case now.Holder == nil && now.PinnedTo == "" && m.oustedTractor(h) == host.Name:
		return m.deny(h, entry.Run, "%s was taken from %s, which must wait to be given it back", h.subject, host.Name)
	case entry.Epoch != last+1:
		return brokenChain("epoch %d does not follow epoch %d", entry.Epoch, last)
	case run != nil && !sameHost(run.Host, host):
		return refuse(invalid("run %x was begun by another host, or with another lease", entry.Run))
	}
	return nil
}

// reboots reports whether an entry begins a later run of the tractor that holds its subject.
func reboots(holder *pb.Run, entry *tesselv1.Entry) bool {
	host := entry.Begin.Host
	return holder.Host.IsTractor() && host.IsTractor() && holder.Host.Name == host.Name && holder.Id != entry.Run
}

func sameHost(a, b *tesselv1.Host) bool {
	return a.Name == b.Name && a.Class == b.Class && a.Boot == b.Boot && a.LeaseMs == b.LeaseMs
}

// oustedTractor names the tractor that a fence or takeover has ended, or would
// end. Only a tractor begins an epoch unasked, so only it has to be kept out.
func (v *view) oustedTractor(h *head) string {
	if run := v.run(h.Run); run.GetHost().IsTractor() && !run.Rebooted {
		return run.Host.Name
	}
	return h.rare().Ouster.GetTractor()
}

func (m *Machine) begin(h *head, entry *tesselv1.Entry) {
	if h.InboxItems > 0 && entry.Begin.Host.IsTractor() && m.follows(actionsMayBeLong) && !m.mirrors {
		m.inboxes.requeueScreened(h, m.run(h.Run).GetHost(), entry.Begin.Host)
	}
	now := m.authority(h)
	if now.Holder != nil {
		m.runs.endRun(h.Run, &pb.RunRow{Host: now.Holder.Host, Ended: true, Stopped: !entry.Begin.Unvouched, Rebooted: true}, "the tractor started again")
	}
	if m.runs.register(entry.Run, entry.Begin.Host); entry.Begin.Host.IsTractor() {
		m.recovery.stopAwaiting(h.subject, 0)
	}
	h.Epoch, h.Run, h.rare().Ouster, h.AwaitsHost = entry.Epoch, entry.Run, nil, false
	if h.pin(now.PinnedTo); m.follows(pinsHaveEpochs) {
		h.rare().PinEpoch = now.PinEpoch // A pin of an earlier format has none yet.
	}
	if m.follows(firstTractorsGetNoTries) && m.heldByFirstRelease(h) {
		m.parking.shelveTries(h)
	}
	h.rare().Barriers = slices.DeleteFunc(h.rare().Barriers, func(b *pb.Barrier) bool { return !m.stands(b) })
}

// pin remembers a pin that ends, since that says whether a tractor is due the subject back.
func (h *head) pin(to string) {
	if h.rare().LastPin = cmp.Or(h.rare().PinnedTo, h.rare().LastPin); to != "" {
		h.rare().LastPin = ""
	}
	h.rare().PinnedTo = to
}

func (m *Machine) vacate(h *head, pinTo string) {
	h.Run, h.AwaitsHost = 0, pinTo != "" && m.follows(pinsHaveEpochs)
	if h.pin(strings.Clone(pinTo)); h.AwaitsHost {
		h.rare().PinEpoch = m.lastEpoch(h)
	}
	m.retries.hastenAllOf(h.subject)
	if h.pending() || pinTo != "" {
		m.stir(h.subject)
	}
}

func (m *Machine) confirm(c *pb.Confirm) *pb.Result {
	refused := cmp.Or(checkRun(c.Run), m.confineRun(c.Tractor, c.Run))
	if c.Subject != "" {
		refused = cmp.Or(refused, checkSubject(c.Subject))
	}
	switch {
	case refused != nil:
		return refuse(refused)
	case c.Subject == "" && m.run(c.Run).GetEnded():
		return m.deny(new(head), c.Run, "")
	case c.Subject != "" && !m.holds(m.head(c.Subject), c.Run):
		return m.deny(m.head(c.Subject), c.Run, "run %x does not hold %s", c.Run, c.Subject)
	case c.Subject != "" && m.unmarked(m.head(c.Subject)):
		return m.recovery.denyStale(m.head(c.Subject))
	}
	if c.Enrols != nil && m.follows(runsEnrol) {
		return refuse(m.enrol(c))
	}
	if refused := m.confirmRelease(c); refused != nil {
		return refuse(refused)
	}
	if c.Subject != "" && c.LeaseMs > m.live[c.Run].Host.GetLeaseMs() {
		if refused := checkLease(c.LeaseMs); refused != nil {
			return refuse(refused)
		}
		m.runs.extendLease(c.Run, c.LeaseMs)
	}
	if c.Subject != "" {
		m.runs.grantLease(c.Run)
	}
	m.runs.renew(c.Run)
	return nil
}

// enrol makes a run live before its first step, so that it is fenced if its host falls silent in that step's handler.
func (m *Machine) enrol(c *pb.Confirm) *tesselv1.Refusal {
	if c.Subject != "" || c.Tractor != "" || c.Enrols.IsTractor() {
		return invalid("only a server or worker enrols a run, and for no one subject")
	}
	refused := cmp.Or(asInvalid(subject.CheckLabel("host", c.Enrols.Name)), checkSize("the host", c.Enrols.SizeVT(), limits.ReasonBytes))
	if refused == nil {
		m.runs.register(c.Run, c.Enrols)
	}
	return refused
}
