package builtin

import (
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"google.golang.org/protobuf/encoding/protowire"
)

// These are fields of an Append.
const eventsField, commitmentsField = 1, 3

// callRoom is for a request's first call, which is not needed once its promise is made.
type callRoom struct {
	call   tesselv1.Call
	listed [1]*tesselv1.Call
}

var callRooms = sync.Pool{New: func() any { return new(callRoom) }}

// parse is UnmarshalVTUnsafe, but makes no garbage for a usual request. Its bytes never change, so the events may point into them.
func parse(request *tesselv1.Append, data []byte, out *kind.Output, room *callRoom) (err error) {
	for err == nil {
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
