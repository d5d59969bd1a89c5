package inplace

import "github.com/tessel-freight/tessel/internal/core/pb"

// Step is memory that one step after another is decoded into.
type Step struct{ step pb.Step }

// Decode returns nil unless a command is a sound step, and has nothing else. The step points into the command, and is good until the next.
func (d *Step) Decode(command []byte) *pb.Step {
	outer := cursor{data: command}
	c := cursor{data: outer.message(stepTag)}
	if c.data == nil || !outer.done() {
		return nil
	}
	s := &d.step
	*s = pb.Step{}
	if c.sees(1<<3 | sized) {
		s.Subject = c.text()
	}
	if c.sees(2<<3 | sized) {
		s.PreviousHash = c.bytes()
	}
	if c.sees(3<<3 | sized) {
		s.Entry = c.bytes()
	}
	if finish(&c, s) != nil {
		return nil
	}
	return s
}

const stepTag = 1<<3 | sized
