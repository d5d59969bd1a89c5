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
	for len(data) > 0 && err == nil {
		number, sort, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 || sort != protowire.BytesType {
			break
		}
		field, size := protowire.ConsumeBytes(data[tagSize:])
		if size >= 0 && number == eventsField {
			err = out.AddEvent().UnmarshalVTUnsafe(field)
		} else if size >= 0 && number == commitmentsField && request.Commitments == nil {
			room.call, room.listed[0] = tesselv1.Call{}, &room.call
			request.Commitments, err = room.listed[:], room.call.UnmarshalVTUnsafe(field)
		} else {
			break
		}
		data = data[tagSize+size:]
	}
	if request.Events = out.Events; err != nil {
		return err
	}
	return request.UnmarshalVTUnsafe(data)
}
