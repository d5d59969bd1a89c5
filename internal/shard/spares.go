package shard

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
)

// spares is memory that one step after another is decoded into and written from.
// Decoding fills in the parts that a message has already, and allocates the rest.
type spares struct {
	command pb.Command
	asStep  pb.Command_Step
	step    pb.Step

	entry   tesselv1.Entry
	time    timestamppb.Timestamp
	handled tesselv1.Handled
	id      tesselv1.RequestID
	events  [4]*tesselv1.Event

	key     [96]byte
	request pb.RequestRow
}

// stepTag is the first byte of an encoded Command that holds a Step.
const stepTag = 1<<3 | 2

// commandFor returns an empty command to decode into.
func (s *spares) commandFor(encoded []byte) *pb.Command {
	s.command = pb.Command{}
	if len(encoded) > 0 && encoded[0] == stepTag {
		s.step, s.asStep.Step, s.command.Command = pb.Step{}, &s.step, &s.asStep
	}
	return &s.command
}

// decodeEntry returns an entry that is good until the end of the command.
func (s *spares) decodeEntry(encoded []byte) (*tesselv1.Entry, error) {
	s.time, s.id, s.handled = timestamppb.Timestamp{}, tesselv1.RequestID{}, tesselv1.Handled{Id: &s.id}
	s.entry = tesselv1.Entry{Time: &s.time, Request: &s.handled, Events: s.events[:0]}
	if err := s.entry.UnmarshalVTUnsafe(encoded); err != nil || onlyRecords(&s.entry) {
		return &s.entry, err
	}
	// Only to such an entry does it matter whether a part is absent or empty.
	entry := new(tesselv1.Entry)
	return entry, entry.UnmarshalVTUnsafe(encoded)
}
