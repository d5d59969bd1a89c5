package inplace

import "github.com/tessel-freight/tessel/internal/core/pb"

// Step is memory that one step after another is decoded into.
type Step struct{ step pb.Step }

// Decode returns nil unless a command is a sound step, and has nothing else. The step points into the command, and is good until the next.
func (d *Step) Decode(command []byte) *pb.Step {
	if !has(textOf(command), 1) {
		return nil
	}
	s, after, sound := message(textOf(command))
	if !sound || after != "" {
		return nil
	}
	step := &d.step
	*step = pb.Step{}
	step.Subject, s = text(s, 1)
	previous, s := text(s, 2)
	step.PreviousHash = bytesOf(previous)
	if step.Entry, s = data(s, 3); s != "" && step.UnmarshalVTUnsafe(bytesOf(s)) != nil {
		return nil
	}
	return step
}
