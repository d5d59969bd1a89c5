package inplace

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

type changeParts struct {
	change     tesselv1.CommitmentChange
	release    tesselv1.CommitmentChange_Release
	grant      tesselv1.CommitmentChange_KeyGranted
	open       tesselv1.CommitmentChange_Open
	settle     tesselv1.CommitmentChange_Settle
	settlement tesselv1.Settlement
	promise    Promise
}

func (p *changeParts) decode(encoded []byte) error {
	c, change := cursor{data: encoded}, &p.change
	*change = tesselv1.CommitmentChange{}
	if c.sees(1<<3 | sized) {
		change.Id = c.text()
	}
	decodeCall(&c, change) // Encoders write a oneof last.
	if err := p.decodeTransition(&c); err != nil {
		return err
	}
	return finish(&c, change)
}

// decodeCall takes what an opening or a release says of its call.
func decodeCall(c *cursor, change *tesselv1.CommitmentChange) {
	if c.done() || c.data[c.at] < 0x80 {
		return
	}
	if c.sees(19<<3 | varint) {
		change.ReportWithinMs = uint32(c.varint())
	}
	if c.sees(75<<3 | varint) {
		change.KeySpelling = uint32(c.varint())
	}
	if c.sees(76<<3 | fixed64) {
		change.SentTo = c.fixed64()
	}
	if c.sees(77<<3 | sized) {
		change.System = c.text()
	}
	if c.sees(78<<3 | varint) {
		change.FirstCallUnixMs = int64(c.varint())
	}
}

func (p *changeParts) decodeTransition(c *cursor) (err error) {
	switch change := &p.change; {
	case c.sees(2<<3 | sized):
		if part := c.bytes(); part != nil {
			change.Change = &p.open
			p.open.Open, err = p.promise.Decode(part)
		}
	case c.sees(3<<3 | varint):
		p.grant.KeyGranted, change.Change = c.varint() != 0, &p.grant
	case c.sees(4<<3 | varint):
		p.release.Release, change.Change = c.varint() != 0, &p.release
	case c.sees(7<<3 | sized):
		if part := c.bytes(); part != nil {
			p.settle.Settle, change.Change = &p.settlement, &p.settle
			err = decodeSettlement(&p.settlement, part)
		}
	}
	return err
}

// Promise is memory that one promise after another is decoded into.
type Promise struct {
	promise  tesselv1.Promise
	deadline timestamppb.Timestamp
}

// Decode returns a promise that points into its encoding, and is good until the next.
func (d *Promise) Decode(encoded []byte) (_ *tesselv1.Promise, err error) {
	c, p := cursor{data: encoded}, &d.promise
	*p = tesselv1.Promise{}
	if c.sees(1<<3 | sized) {
		p.Action = c.text()
	}
	if c.sees(2<<3 | varint) {
		p.Version = uint32(c.varint())
	}
	if c.sees(3<<3 | sized) {
		p.Data = c.bytes()
	}
	if c.sees(4<<3 | sized) {
		p.Key = c.text()
	}
	if part := c.message(5<<3 | sized); part != nil {
		if p.Deadline, err = decodeTime(&d.deadline, part); err != nil {
			return p, err
		}
	}
	if c.sees(6<<3 | varint) {
		p.Repeat = tesselv1.Repeat(c.varint())
	}
	if c.sees(9<<3 | sized) {
		p.Destination = c.text()
	}
	return p, finish(&c, p)
}

func decodeSettlement(s *tesselv1.Settlement, encoded []byte) error {
	c := cursor{data: encoded}
	*s = tesselv1.Settlement{}
	if c.sees(1<<3 | varint) {
		s.State = tesselv1.CommitmentState(c.varint())
	}
	if c.sees(2<<3 | varint) {
		s.Basis = tesselv1.Basis(c.varint())
	}
	return finish(&c, s)
}
