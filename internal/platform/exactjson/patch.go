package exactjson

import (
	"encoding/json"
	"errors"
	"math"
	"math/big"
	"reflect"
	"slices"
)

// patch mends one value. With only At set, it makes sure that the pointers on that path are not nil.
type patch struct {
	At path `json:"at"`
	// Key says that the value is the last step's key in its map.
	Key bool `json:"key,omitempty"`

	// Null says that the value is to be decoded from null, which JSON took for a nil pointer to it.
	Null bool `json:"null,omitempty"`
	// JSON is that of a field which omitzero left out.
	JSON json.RawMessage `json:"json,omitempty"`
	// Nil and Empty are for a slice or a map.
	Nil   bool `json:"nil,omitempty"`
	Empty bool `json:"empty,omitempty"`
	// Bytes are those of a string or a slice, or a big.Float as a gob.
	Bytes        []byte `json:"bytes,omitzero"`
	NegativeZero bool   `json:"negative_zero,omitempty"`
	Time         *clock `json:"time,omitempty"`

	// Capacity is that of a slice with room to spare, or which shares memory. It decides what an append writes over, and what it leaves behind.
	Capacity int `json:"capacity,omitempty"`
	// Shares is where the value is whose memory this one shares.
	Shares *shared `json:"shares,omitempty"`
	// Leftover says that At names a new slice, for elements that lie past the length of the one at Of.
	Leftover bool `json:"leftover,omitempty"`
	Of       path `json:"of,omitempty"`
}

var (
	bigFloat   = reflect.TypeFor[big.Float]()
	errMisfits = errors.New("it does not fit the type")
)

func (p patch) applyTo(root roots) error {
	switch {
	case p.Leftover:
		return root.addLeftover(p.At, p.Of)
	case p.Shares != nil:
		return p.Shares.applyTo(root, p.At)
	case p.Key && len(p.At) > 0:
		last := len(p.At) - 1
		return root.edit(p.At[:last], func(m reflect.Value) error { return p.mendKey(m, p.At[last]) })
	default:
		return root.edit(p.At, p.mend)
	}
}

func (p patch) mendKey(m reflect.Value, text string) error {
	if m.Kind() != reflect.Map {
		return errMisfits
	}
	key, entry, err := copyEntry(m, text)
	if err != nil {
		return err
	}
	m.SetMapIndex(key, reflect.Value{})
	err = p.mend(key)
	m.SetMapIndex(key, entry)
	return err
}

func (p patch) mend(v reflect.Value) error {
	switch kind := v.Kind(); {
	case p.Null:
		return json.Unmarshal([]byte("null"), v.Addr().Interface())
	case p.JSON != nil:
		err := json.Unmarshal(p.JSON, v.Addr().Interface())
		settle(v.Addr().Interface(), times|capacities)
		return err
	case p.Nil:
		v.SetZero()
	case p.Empty && kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 0, 0))
	case p.Empty && kind == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
	case p.Bytes != nil && kind == reflect.String:
		v.SetString(string(p.Bytes))
	case p.Bytes != nil && isBytes(v.Type()):
		v.SetBytes(slices.Clip(p.Bytes))
	case p.Bytes != nil && v.Type() == bigFloat:
		v.SetZero() // A gob is rounded to the precision that is there.
		return v.Addr().Interface().(*big.Float).GobDecode(p.Bytes)
	case p.Capacity != 0 && kind == reflect.Slice:
		return setCapacity(v, p.Capacity)
	case p.NegativeZero && v.CanFloat():
		v.SetFloat(math.Copysign(0, -1))
	case p.Time != nil && v.Type() == timeType:
		t, err := p.Time.time()
		v.Set(reflect.ValueOf(t))
		return err
	case p.Empty, p.Bytes != nil, p.Capacity != 0, p.NegativeZero, p.Time != nil:
		return errMisfits
	}
	return nil
}

// maxSpareBytes bounds what a patch may have allocated.
const maxSpareBytes = 256 << 20

// setCapacity moves a slice only if it must grow.
func setCapacity(slice reflect.Value, capacity int) error {
	if capacity < slice.Len() || capacity-slice.Len() > maxSpareBytes/int(max(slice.Type().Elem().Size(), 1)) {
		return errMisfits
	}
	if capacity > slice.Cap() {
		slice.Grow(capacity - slice.Len())
	}
	slice.SetCap(capacity)
	return nil
}

func isBytes(t reflect.Type) bool {
	return t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8
}
