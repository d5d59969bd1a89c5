package verify

import (
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// exporter is the oldest version that wrote a format of export. It left out of an entry's readable form what it did not know.
type exporter uint32

var earlierExporters = map[int]exporter{1: version.First, 2: 4}

// shows takes out of a message's JSON what shown lacks and the exporter may not have known.
func (e exporter) shows(message protoreflect.MessageDescriptor, want, shown any) any {
	members, isObject := want.(object)
	given, _ := shown.(object)
	if !isObject {
		return want
	}
	_, inline := members.get("data")
	kept := object{}
	for _, m := range members {
		value, found := given.get(m.key)
		switch field := message.Fields().ByName(protoreflect.Name(m.key)); {
		case field == nil: // It is data_base64, which format 1 never gave beside data.
			if inline && e == version.First {
				continue
			}
		case !found && schema.FieldSince(field) > uint32(e):
			continue
		default:
			m.value = e.showsField(field, m.value, value)
		}
		kept = append(kept, m)
	}
	return kept
}

func (e exporter) showsField(field protoreflect.FieldDescriptor, want, shown any) any {
	list, isList := want.([]any)
	name, _ := want.(string)
	switch {
	case field.Message() != nil && isList:
		given, _ := shown.([]any)
		for i := range min(len(list), len(given)) {
			list[i] = e.shows(field.Message(), list[i], given[i])
		}
	case field.Message() != nil:
		return e.shows(field.Message(), want, shown)
	case field.Enum() != nil: // A value that it did not know, it gave as a number.
		if value := field.Enum().Values().ByName(protoreflect.Name(name)); value != nil && schema.ValueSince(value) > uint32(e) && shown == json.Number(fmt.Sprint(value.Number())) {
			return shown
		}
	}
	return want
}
