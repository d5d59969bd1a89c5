package inplace

import (
	"encoding/binary"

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

func (p *changeParts) decode(s string) (err error) {
	change := &p.change
	*change = tesselv1.CommitmentChange{}
	// Encoders write a oneof last.
	if change.Id, s = text(s, 1); len(s) > 0 && s[0] >= 0x80 {
		s = decodeCall(change, s)
	}
	switch {
	case s == string([]byte{4<<3 | varintType, 1}):
		p.release.Release, change.Change, s = true, &p.release, ""
	case s == string([]byte{3<<3 | varintType, 1}):
		p.grant.KeyGranted, change.Change, s = true, &p.grant, ""
	case has(s, 2):
		if part, rest, sound := message(s); sound {
			p.open.Open, change.Change, s, err = &p.promise.promise, &p.open, rest, p.promise.decode(part)
		}
	case has(s, 7):
		if part, rest, sound := message(s); sound {
			p.settle.Settle, change.Change, s, err = &p.settlement, &p.settle, rest, decodeSettlement(&p.settlement, part)
		}
	}
	if s == "" || err != nil {
		return err
	}
	return change.UnmarshalVTUnsafe(bytesOf(s))
}

// decodeCall takes what an opening or a release says of its call. Those fields have tags of two bytes.
func decodeCall(change *tesselv1.CommitmentChange, s string) string {
	for len(s) > 2 && s[0] >= 0x80 && s[1] < 0x80 {
		n, size := binary.Uvarint(bytesOf(s[2:]))
		switch tag := uint(s[0]&0x7f) | uint(s[1])<<7; {
		case tag == 76<<3|uint(fixed64Type) && len(s) >= 10:
			change.SentTo, size = binary.LittleEndian.Uint64([]byte(s[2:10])), 8
		case size <= 0:
			return s
		case tag == 19<<3|uint(varintType):
			change.ReportWithinMs = uint32(n)
		case tag == 75<<3|uint(varintType):
			change.KeySpelling = uint32(n)
		case tag == 77<<3|uint(bytesType) && n <= uint64(len(s)-2-size):
			change.System = s[2+size:][:n]
			size += int(n)
		case tag == 78<<3|uint(varintType):
			change.FirstCallUnixMs = int64(n)
		default:
			return s
		}
		s = s[2+size:]
	}
	return s
}

// Promise is memory that one promise after another is decoded into.
type Promise struct {
	promise  tesselv1.Promise
	deadline timestamppb.Timestamp
}

// Decode returns a promise that points into its encoding, and is good until the next.
func (d *Promise) Decode(encoded []byte) (*tesselv1.Promise, error) {
	return &d.promise, d.decode(textOf(encoded))
}

func (d *Promise) decode(s string) error {
	p := &d.promise
	*p = tesselv1.Promise{}
	p.Action, s = text(s, 1)
	version, s := varint(s, 2)
	p.Version = uint32(version)
	if p.Data, s = data(s, 3); s == "" {
		return nil
	}
	p.Key, s = text(s, 4)
	if deadline, rest := text(s, 5); len(rest) < len(s) {
		p.Deadline, s = &d.deadline, rest
		if err := decodeTime(p.Deadline, deadline); err != nil {
			return err
		}
	}
	repeat, s := varint(s, 6)
	p.Repeat = tesselv1.Repeat(repeat)
	if p.Destination, s = text(s, 9); s == "" {
		return nil
	}
	return p.UnmarshalVTUnsafe(bytesOf(s))
}

func decodeSettlement(ending *tesselv1.Settlement, s string) error {
	state, s := varint(s, 1)
	basis, s := varint(s, 2)
	*ending = tesselv1.Settlement{}
	ending.State, ending.Basis = tesselv1.CommitmentState(state), tesselv1.Basis(basis)
	ending.By, s = text(s, 3)
	if ending.Data, s = data(s, 5); s == "" {
		return nil
	}
	return ending.UnmarshalVTUnsafe(bytesOf(s))
}
