package shard

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/inplace"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// windowCommands is how many commands are decoded and hashed before the first of them is applied.
// Neither needs the shard's state, and meanwhile the rows that they need reach the processor's cache.
const windowCommands = 8

type window struct {
	commands [windowCommands]decoded
	steps    [windowCommands]inplace.Step
	entries  [windowCommands]inplace.Entry
	claims   [windowCommands]claimsRoom
	mail     [windowCommands]inplace.Mail
	pair     chain.Pair
}

// decoded is a command that points into its batch, so whatever is kept of it is copied.
type decoded struct {
	refused *tesselv1.Refusal
	// prepared is set if the command is a step, and command if it is not.
	prepared preparedStep
	command  pb.Command
}

// claimsRoom is a command of claims whose lists are used again.
type claimsRoom struct {
	command pb.Command_Claims
	claims  pb.Claims
}

func (r *claimsRoom) empty() *pb.Command_Claims {
	c := &r.claims
	// They would keep their batch alive.
	clear(c.Keys)
	clear(c.Subjects)
	clear(c.Commitments)
	*c, r.command.Claims = pb.Claims{Keys: c.Keys[:0], Subjects: c.Subjects[:0], Commitments: c.Commitments[:0]}, c
	return &r.command
}

// preparedStep is a step with all that can be worked out without the shard's state.
type preparedStep struct {
	*pb.Step
	// malformed says why it is refused whatever that state is, its subject's id apart. If it is set, what follows may not be.
	malformed *tesselv1.Refusal
	entry     *tesselv1.Entry
	hash      chain.Hash
	print     hashmap.Print
	// changed is the print of the first commitment that it changes, or zero.
	changed hashmap.Print
	// changesHeld says that the change is no opening, so that a record may be in memory.
	changesHeld bool
	// usesRecent says that the command, which need not be a step, is about mail or timers.
	usesRecent bool
	lane       laneName
}

func (s *preparedStep) hashable() bool        { return len(s.PreviousHash) == len(s.hash) }
func (s *preparedStep) previous() *chain.Hash { return (*chain.Hash)(s.PreviousHash) }

// decodeAhead returns the first few of some commands, which are good until it is next called.
func (m *Machine) decodeAhead(commands [][]byte) []decoded {
	w := &m.spare.window
	list := w.commands[:min(len(commands), windowCommands)]
	for i := range list {
		if step := m.decodeCommand(w, i, commands[i]); step != nil {
			m.prepare(&list[i].prepared, step, &w.entries[i])
		}
	}
	var unpaired *preparedStep
	for i := range list {
		if i+windowCommands < len(commands) {
			prefetch.Bytes(commands[i+windowCommands])
		}
		s := &list[i].prepared
		m.prefetchRecords(s, 0)
		switch {
		case s.Step == nil || !s.hashable():
		case unpaired == nil:
			unpaired = s
		default:
			unpaired.hash, s.hash = w.pair.Next(unpaired.previous(), unpaired.Entry, s.previous(), s.Entry)
			unpaired = nil
		}
	}
	if unpaired != nil {
		unpaired.hash = chain.Next(*unpaired.previous(), unpaired.Entry)
	}
	for i := range list {
		m.prefetchRecords(&list[i].prepared, 1)
	}
	return list
}

// prefetchRecords starts to fetch the commitment and the claim that a step needs, and at depth 1 what those point to.
func (m *Machine) prefetchRecords(s *preparedStep, depth int) {
	if s.changesHeld {
		m.commitments.open.Prefetch(s.changed, depth)
	}
	if s.usesRecent {
		m.buffered.prefetch(s.print, depth)
	}
	if s.GetGranted() != "" {
		m.outboxes.claims.prefetch(s.print, depth)
	}
}

var claimsField, deliverField = commandField("claims"), commandField("deliver")

func commandField(name protoreflect.Name) protowire.Number {
	return new(pb.Command).ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// decodeCommand returns the command's step, if it is one.
func (m *Machine) decodeCommand(w *window, i int, encoded []byte) *pb.Step {
	d := &w.commands[i]
	d.prepared = preparedStep{}
	if d.refused = checkSize("the command", len(encoded), maxCommandBytes); d.refused != nil {
		return nil
	}
	if step := w.steps[i].Decode(encoded); step != nil {
		return step
	}
	m.haltIfUnknown(encoded)
	d.command = pb.Command{}
	if first, _, _ := protowire.ConsumeTag(encoded); first == claimsField {
		d.command.Command = w.claims[i].empty()
	}
	if err := w.mail[i].Decode(&d.command, encoded); err != nil {
		d.refused = invalid("the command cannot be decoded: %v", err)
		return nil
	}
	if subject := cmp.Or(d.command.GetDeliver().GetTo(), d.command.GetDelivered().GetFrom(), d.command.GetPost().GetSubject()); subject != "" {
		d.prepared.print = hashmap.OfString(subject)
		m.heads.cached.Expect(d.prepared.print)
		m.expectRecent(&d.prepared)
	}
	return d.command.GetStep()
}

// prepare decodes and checks a step's entry, and starts to fetch what judging it will look up.
func (m *Machine) prepare(s *preparedStep, step *pb.Step, decoder *inplace.Entry) {
	s.Step, s.print = step, hashmap.OfString(step.Subject)
	m.heads.cached.Expect(s.print)
	if s.malformed = m.decodeEntry(s, decoder); s.malformed != nil {
		return
	}
	switch id := s.entry.Request.GetId(); {
	case id == nil:
	case id.Sequence == 0:
		m.expect(requestTable.key().request(generation(m.clock), step.Subject, 0, id.Name))
	default:
		s.lane = laneName{id.Name, hashmap.OfString(id.Name)}
		m.lanes.Expect(s.lane.print)
	}
	if e := s.entry; e.Takes != 0 || e.Messages != nil || e.Timers != nil {
		m.expectRecent(s)
	}
	if changesLabels(s.entry) {
		m.labelCache.held.Expect(s.print)
	}
	if changes := s.entry.Commitments; len(changes) > 0 {
		if step.Granted != "" || changes[0].GetOpen().GetKey() != "" {
			m.outboxes.claims.bySubject.Expect(s.print)
		}
		s.changed, s.changesHeld = m.commitments.expect(s, changes[0]), changes[0].GetOpen() == nil
	}
}

func (m *Machine) expectRecent(s *preparedStep) {
	s.usesRecent = true
	m.buffered.expect(s.print)
}

func (m *Machine) decodeEntry(s *preparedStep, decoder *inplace.Entry) *tesselv1.Refusal {
	if refused := checkSize("the entry", len(s.Entry), limits.EntryBytes); refused != nil {
		return refused
	}
	if refused := checkLease(s.LeaseMs); refused != nil {
		return refused
	}
	if !s.hashable() {
		return invalid("the previous hash has %d bytes", len(s.PreviousHash))
	}
	var err error
	if s.entry, err = decoder.Decode(s.Entry); err != nil {
		return invalid("the entry cannot be decoded: %v", err)
	}
	return m.checkEntry(s.entry)
}
