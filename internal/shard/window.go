package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/fingerprint"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/prefetch"
)

// windowCommands is how many commands are decoded and hashed before the first of them is applied.
// Neither needs the shard's state, and meanwhile their subjects' heads reach the processor's cache.
const windowCommands = 8

type window struct {
	commands [windowCommands]decoded
	list     [windowCommands]*decoded
}

// decoded is a command that points into its batch, so whatever is kept of it is copied.
type decoded struct {
	command pb.Command
	refused *tesselv1.Refusal
	// hashed is set if the command is a step.
	hashed hashedStep

	asStep pb.Command_Step
	step   pb.Step
}

// hashedStep is a step with the print of its subject, and its hash if it is hashable.
type hashedStep struct {
	*pb.Step
	print fingerprint.Print
	hash  chain.Hash
}

func (s *hashedStep) hashable() bool        { return len(s.PreviousHash) == len(s.hash) }
func (s *hashedStep) previous() *chain.Hash { return (*chain.Hash)(s.PreviousHash) }

// decodeAhead returns the first few of some commands, which are good until it is next called.
func (m *Machine) decodeAhead(commands [][]byte) []*decoded {
	w := &m.spare.window
	list := w.list[:min(len(commands), windowCommands)]
	for i := range list {
		list[i] = &w.commands[i]
		m.decodeCommand(list[i], commands[i])
	}
	var unpaired *hashedStep
	for i, next := range list {
		if i+windowCommands < len(commands) {
			prefetch.Bytes(commands[i+windowCommands])
		}
		switch s := &next.hashed; {
		case s.Step == nil || !s.hashable():
		case unpaired == nil:
			unpaired = s
		default:
			unpaired.hash, s.hash = m.pair.Next(unpaired.previous(), unpaired.Entry, s.previous(), s.Entry)
			unpaired = nil
		}
	}
	if unpaired != nil {
		unpaired.hash = chain.Next(*unpaired.previous(), unpaired.Entry)
	}
	return list
}

// stepTag is the first byte of an encoded Command that holds a Step.
const stepTag = 1<<3 | 2

func (m *Machine) decodeCommand(d *decoded, encoded []byte) {
	*d = decoded{}
	if d.refused = checkSize("the command", len(encoded), maxCommandBytes); d.refused != nil {
		return
	}
	m.haltIfUnknown(encoded)
	if len(encoded) > 0 && encoded[0] == stepTag {
		d.asStep.Step, d.command.Command = &d.step, &d.asStep
	}
	if err := d.command.UnmarshalVTUnsafe(encoded); err != nil {
		d.refused = invalid("the command cannot be decoded: %v", err)
		return
	}
	if step := d.command.GetStep(); step != nil {
		d.hashed.Step, d.hashed.print = step, fingerprint.OfString(step.Subject)
		m.heads.cached.rows.Expect(d.hashed.print)
	}
}
