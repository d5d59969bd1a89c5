package record

import "time"

// kind starts each stored item. These numbers, and the order of the fields
// below, are the format: a change needs a new Version.
type kind uint8

const (
	kindHistory kind = iota
	kindSent
	kindAnswer
	kindSynced
	kindRead
	kindGlance
	kindAction
	kindFault
	kindLifted
	kindPlacement
	kindDrained
	kindUsage
	kindJournal
	kindCommitment
	kindAudited
	kindOusted
	kindFootprint
	kindReport
	kindMachineUse
	kindStop
	kindExpired
)

// blanks has one item of each kind, in order, to decode into.
func blanks() []Item {
	return []Item{
		&History{}, &Sent{}, &Answer{}, &Synced{}, &Read{}, &Glance{}, &Action{}, &Fault{},
		&Lifted{}, &Placement{}, &Drained{}, &Usage{}, &Journal{}, &Commitment{}, &Audited{}, &Ousted{},
		&Footprint{}, &Report{}, &MachineUse{}, &Stop{}, &Expired{},
	}
}

func (c *coder) step(id *StepID) {
	number(c, &id.Subject)
	number(c, &id.Stream)
	number(c, &id.Seq)
}

func (h *History) fields(c *coder) kind {
	number(c, &h.Subject)
	number(c, &h.Steps)
	number(c, &h.Commits)
	number(c, &h.Sum)
	return kindHistory
}

func (s *Sent) fields(c *coder) kind {
	c.step(&s.Step)
	c.time(&s.Meant)
	c.time(&s.At)
	number(c, &s.Events.Count)
	number(c, &s.Events.Hash)
	c.flag(&s.Commit)
	c.flag(&s.Onboard)
	return kindSent
}

func (a *Answer) fields(c *coder) kind {
	c.step(&a.Step)
	c.time(&a.At)
	number(c, &a.Status)
	number(c, &a.Position)
	number(c, &a.Epoch)
	number(c, &a.Result)
	c.text(&a.Code)
	return kindAnswer
}

func (s *Synced) fields(c *coder) kind {
	number(c, &s.Subject)
	c.time(&s.At)
	number(c, &s.Position)
	c.bytes(&s.Hash)
	return kindSynced
}

func (r *Read) fields(c *coder) kind {
	number(c, &r.Reader)
	number(c, &r.Subject)
	c.time(&r.At)
	c.flag(&r.Replay)
	number(c, &r.Head)
	each(c, &r.Entries, func(c *coder, s *Seen) {
		number(c, &s.Position)
		number(c, &s.Content)
	})
	c.flag(&r.Last)
	return kindRead
}

func (g *Glance) fields(c *coder) kind {
	number(c, &g.Subject)
	c.time(&g.Began)
	c.time(&g.At)
	number(c, &g.Head)
	return kindGlance
}

func (a *Action) fields(c *coder) kind {
	c.time(&a.At)
	c.step(&a.Step)
	c.text(&a.Key)
	c.text(&a.Commitment)
	number(c, &a.Epoch)
	c.flag(&a.TurnedAway)
	return kindAction
}

func (s *Stop) fields(c *coder) kind {
	c.time(&s.At)
	c.step(&s.Step)
	c.text(&s.Key)
	c.text(&s.Commitment)
	number(c, &s.Released)
	c.flag(&s.Answered)
	return kindStop
}

func (r *Report) fields(c *coder) kind {
	c.time(&r.At)
	c.time(&r.Answered)
	c.step(&r.Step)
	c.text(&r.Commitment)
	number(c, &r.Outcome)
	c.flag(&r.Stray)
	c.flag(&r.Refused)
	return kindReport
}

func (f *Fault) fields(c *coder) kind {
	number(c, &f.Hit)
	c.time(&f.At)
	c.text(&f.Verb)
	each(c, &f.Targets, (*coder).text)
	each(c, &f.Subjects, number)
	each(c, &f.Offline, number)
	c.flag(&f.LosesDisk)
	return kindFault
}

func (l *Lifted) fields(c *coder) kind {
	number(c, &l.Hit)
	c.time(&l.At)
	return kindLifted
}

func (p *Placement) fields(c *coder) kind {
	c.text(&p.Server)
	each(c, &p.Subjects, number)
	return kindPlacement
}

func (d *Drained) fields(c *coder) kind {
	c.text(&d.Server)
	c.time(&d.At)
	return kindDrained
}

func (o *Ousted) fields(c *coder) kind {
	number(c, &o.Subject)
	c.time(&o.At)
	number(c, &o.Epoch)
	return kindOusted
}

func (u *Usage) fields(c *coder) kind {
	c.text(&u.Server)
	number(c, &u.CPU)
	number(c, &u.PeakBytes)
	number(c, &u.Flush)
	return kindUsage
}

func (u *MachineUse) fields(c *coder) kind {
	c.time(&u.From)
	c.time(&u.To)
	number(c, &u.Cores)
	for _, spent := range []*time.Duration{&u.Busy, &u.Withheld, &u.Servers, &u.Tractors, &u.Callers} {
		number(c, spent)
	}
	each(c, &u.Flushes, number)
	return kindMachineUse
}

func (f *Footprint) fields(c *coder) kind {
	number(c, &f.Subject)
	number(c, &f.PeakBytes)
	return kindFootprint
}

func (j *Journal) fields(c *coder) kind {
	number(c, &j.Subject)
	c.time(&j.Began)
	each(c, &j.Entries, func(c *coder, l *Link) {
		c.bytes(&l.Raw)
		c.bytes(&l.Hash)
	})
	c.flag(&j.Complete)
	return kindJournal
}

func (m *Commitment) fields(c *coder) kind {
	number(c, &m.Subject)
	c.bytes(&m.Raw)
	return kindCommitment
}

func (e *Expired) fields(c *coder) kind {
	number(c, &e.Subject)
	number(c, &e.Through)
	return kindExpired
}

func (a *Audited) fields(c *coder) kind {
	c.time(&a.At)
	return kindAudited
}
