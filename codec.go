package tessel

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/exactjson"
)

// codec turns a T into bytes and back.
type codec[T any] struct {
	role   role
	binary bool
	// lenient lets a strict role take unknown fields.
	lenient bool
}

func newCodec[T any](r role) (codec[T], error) {
	t := reflect.TypeFor[T]()
	if t.Kind() == reflect.Pointer {
		return codec[T]{role: r}, fmt.Errorf("use the type %v, not a pointer to it", t.Elem())
	}
	binary, err := binaryForm.covers(t, true)
	// A time's own binary form drops its zone.
	binary = binary && (!r.exact || !isTime(t))
	if err == nil && !binary {
		err = checkJSON(t, r.exact)
	}
	return codec[T]{role: r, binary: binary}, err
}

// isTime reports whether t is time.Time, or a struct that only embeds it.
func isTime(t reflect.Type) bool {
	return t == reflect.TypeFor[time.Time]() || t.Kind() == reflect.Struct && t.NumField() == 1 && t.Field(0).Anonymous && isTime(t.Field(0).Type)
}

func (c codec[T]) encode(value *T) ([]byte, error) {
	if c.binary {
		data, err := any(value).(encoding.BinaryMarshaler).MarshalBinary()
		return bytes.Clone(data), err // It may be part of the state, which a later event changes.
	}
	if c.role.exact {
		return exactjson.Marshal(value)
	}
	return json.Marshal(value)
}

func (c codec[T]) decode(data []byte) (value T, err error) {
	switch {
	case c.binary:
		err = any(&value).(encoding.BinaryUnmarshaler).UnmarshalBinary(bytes.Clone(data)) // If it keeps them, apply may write to them.
	case c.role.exact:
		if err = decodeStrictly(exactjson.JSON(data), &value); err == nil {
			err = exactjson.Patch(data, &value)
		}
		return value, err
	case c.lenient && len(data) == 0:
	case c.role.strict && !c.lenient:
		err = decodeStrictly(data, &value)
	default:
		err = json.Unmarshal(data, &value)
	}
	exactjson.FixZones(&value)
	return value, err
}

// decodeStrictly takes no data as the zero value, so that a command with no
// fields needs no body.
func decodeStrictly(data []byte, value any) error {
	if len(data) == 0 {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
		return errors.New("more data follows the JSON value")
	}
	return nil
}
