package shard

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// windowCommands is how many commands are decoded and hashed before the first of them is applied.
// Neither needs the shard's state, and meanwhile the rows that they need reach the processor's cache.
const windowCommands = 8

type window struct {
	commands [windowCommands]decoded
	entries  [windowCommands]entryDecoder
	claims   [windowCommands]claimsRoom
	list     [windowCommands]*decoded
	pair     chain.Pair
}

// decoded is a command that points into its batch, so whatever is kept of it is copied.
type decoded struct {
	command pb.Command
	refused *tesselv1.Refusal
	// prepared is set if the command is a step.
	prepared preparedStep

	asStep pb.Command_Step
	step   pb.Step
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

// preparedStep is a step with the print of its subject, its decoded entry, and its hash if it is hashable.
type preparedStep struct {
	*pb.Step
	print       hashmap.Print
	hash        chain.Hash
	entry       *tesselv1.Entry
	undecodable error
	// changed is the print of the first commitment that it changes, or zero.
	changed hashmap.Print
}

func (s *preparedStep) hashable() bool        { return len(s.PreviousHash) == len(s.hash) }
func (s *preparedStep) previous() *chain.Hash { return (*chain.Hash)(s.PreviousHash) }

// decodeAhead returns the first few of some commands, which are good until it is next called.
func (m *Machine) decodeAhead(commands [][]byte) []*decoded {
	w := &m.spare.window
	list := w.list[:min(len(commands), windowCommands)]
	for i := range list {
		list[i] = &w.commands[i]
		m.decodeCommand(list[i], commands[i], &w.claims[i])
		if step := list[i].command.GetStep(); step != nil {
			m.prepare(&list[i].prepared, step, &w.entries[i])
		}
	}
	var unpaired *preparedStep
	for i, next := range list {
		if i+windowCommands < len(commands) {
			prefetch.Bytes(commands[i+windowCommands])
		}
		if changed := next.prepared.changed; changed != (hashmap.Print{}) {
			m.commitments.open.prefetch(changed)
		}
		m.prefetchClaim(&next.prepared, 0)
		switch s := &next.prepared; {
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
	for _, next := range list {
		m.prefetchClaim(&next.prepared, 1)
	}
	return list
}

func (m *Machine) prefetchClaim(s *preparedStep, depth int) {
	if s.GetGranted() != "" {
		m.outboxes.claims.prefetch(s.print, depth)
	}
}

// The fields of a Command that get memory which is used again.
var stepField, claimsField, deliverField = commandField("step"), commandField("claims"), commandField("deliver")

func commandField(name protoreflect.Name) protowire.Number {
	return new(pb.Command).ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

func (m *Machine) decodeCommand(d *decoded, encoded []byte, claims *claimsRoom) {
	*d = decoded{}
	if d.refused = checkSize("the command", len(encoded), maxCommandBytes); d.refused != nil {
		return
	}
	m.haltIfUnknown(encoded)
	switch first, _, _ := protowire.ConsumeTag(encoded); first {
	case stepField:
		d.asStep.Step, d.command.Command = &d.step, &d.asStep
	case claimsField:
		d.command.Command = claims.empty()
	default:
	}
	if err := d.command.UnmarshalVTUnsafe(encoded); err != nil {
		d.refused = invalid("the command cannot be decoded: %v", err)
		d.command.Command = nil
	}
}

// prepare decodes a step's entry, and starts to fetch what its check will look up.
func (m *Machine) prepare(s *preparedStep, step *pb.Step, decoder *entryDecoder) {
	s.Step, s.print = step, hashmap.OfString(step.Subject)
	m.heads.cached.rows.Expect(s.print)
	if s.entry, s.undecodable = decoder.decode(step.Entry); s.undecodable != nil {
		return
	}
	switch id := s.entry.Request.GetId(); {
	case id == nil:
	case id.Sequence == 0:
		m.out.Expect(m.lend(requestTable.key().request(generation(m.clock), step.Subject, 0, id.Name)))
	default:
		m.lanes.rows.Expect(hashmap.OfString(id.Name))
	}
	if changes := s.entry.Commitments; len(changes) > 0 {
		if step.Granted != "" || changes[0].GetOpen().GetKey() != "" {
			m.outboxes.claims.bySubject.Expect(s.print)
		}
		s.changed = m.commitments.expect(s, changes[0])
	}
}
