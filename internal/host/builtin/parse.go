package builtin

import (
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"google.golang.org/protobuf/encoding/protowire"
)

// These are fields of an Append.
const eventsField, positionField, commitmentsField = 1, 2, 3

// callRoom is for a request's condition and its first call, which are not needed once it is decided.
type callRoom struct {
	call     tesselv1.Call
	listed   [1]*tesselv1.Call
	position uint64
}

var callRooms = sync.Pool{New: func() any { return new(callRoom) }}

// parse is UnmarshalVTUnsafe, but makes no garbage for a usual request. Its bytes never change, so the events may point into them.
func parse(request *tesselv1.Append, data []byte, out *kind.Output, room *callRoom) (err error) {
	for err == nil {
		if position, size := cutPosition(data); size > 0 {
			room.position, request.ExpectedPosition, data = position, &room.position, data[size:]
		}
		number, field, rest := cutMessage(data)
		switch {
		case number == eventsField:
			err = out.AddEvent().UnmarshalVTUnsafe(field)
		case number == commitmentsField && request.Commitments == nil:
			room.call, room.listed[0] = tesselv1.Call{}, &room.call
			request.Commitments, err = room.listed[:], room.call.UnmarshalVTUnsafe(field)
		default:
			request.Events = out.Events
			return request.UnmarshalVTUnsafe(data)
		}
		data = rest
	}
	return err
}

// cutMessage gives the number 0 unless data begins with a whole field that has a length.
func cutMessage(data []byte) (_ protowire.Number, field, rest []byte) {
	number, sort, tagSize := protowire.ConsumeTag(data)
	if tagSize < 0 || sort != protowire.BytesType {
		return 0, nil, nil
	}
	field, size := protowire.ConsumeBytes(data[tagSize:])
	if size < 0 {
		return 0, nil, nil
	}
	return number, field, data[tagSize+size:]
}

// cutPosition gives no size unless data begins with a whole expected position.
func cutPosition(data []byte) (position uint64, size int) {
	if len(data) == 0 || data[0] != byte(protowire.EncodeTag(positionField, protowire.VarintType)) {
		return 0, 0
	}
	position, size = protowire.ConsumeVarint(data[1:])
	return position, max(size, -1) + 1
}
