package verify

import (
	"encoding/json"
	"fmt"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// firstFields are those that the first release knew. Three releases wrote
// format 1, and each left out of an entry's readable form what it did not know.
var firstFields = map[protoreflect.Name][]protoreflect.FieldNumber{
	"Entry": {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 40}, "Begin": {1, 2, 3}, "Host": {1, 2, 3, 4},
	"Handled": {1, 2, 3, 4, 5}, "RequestID": {1, 2}, "Refusal": {1, 2, 3}, "Event": {1, 2, 3},
	"CommitmentChange": {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}, "Promise": {1, 2, 3, 4, 5}, "Settlement": {1, 2, 3, 4, 5},
	"Message": {1, 2, 3}, "Timer": {1, 2, 3, 4}, "HandOver": {1, 2}, "Cause": {1, 2, 3, 4},
}

// asFormat1 takes out of a message's JSON what shown lacks and its exporter may not have known.
func asFormat1(message protoreflect.MessageDescriptor, want, shown any) any {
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
			if inline {
				continue
			}
		case !found && !slices.Contains(firstFields[message.Name()], field.Number()):
			continue
		default:
			m.value = fieldAsFormat1(field, m.value, value)
		}
		kept = append(kept, m)
	}
	return kept
}

func fieldAsFormat1(field protoreflect.FieldDescriptor, want, shown any) any {
	list, isList := want.([]any)
	name, _ := want.(string)
	switch {
	case field.Message() != nil && isList:
		given, _ := shown.([]any)
		for i := range min(len(list), len(given)) {
			list[i] = asFormat1(field.Message(), list[i], given[i])
		}
	case field.Message() != nil:
		return asFormat1(field.Message(), want, shown)
	case field.Enum() != nil: // A value that it did not know, it gave as a number.
		if value := field.Enum().Values().ByName(protoreflect.Name(name)); value != nil && shown == json.Number(fmt.Sprint(value.Number())) {
			return shown
		}
	}
	return want
}
