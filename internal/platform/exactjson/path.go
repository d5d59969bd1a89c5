package exactjson

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
)

// path leads from the root to a value. A step is a field's JSON name, an index, a
// map's key as it is in JSON, or deref. So it also fits an old type under a new Go name.
type path []string

const deref = "*"

var errNoSuchPlace = errors.New("the type has no such place")

// field is one of a struct's JSON members.
type field struct {
	name      string
	index     []int
	offset    uintptr
	typ       reflect.Type
	omitEmpty bool
	// ownZero says that JSON leaves the field out if its type's IsZero says so, whatever it holds.
	ownZero bool
}

type zeroer interface{ IsZero() bool }

// omitted reports whether JSON leaves out a value of the field that is not Go's zero.
func (f field) omitted(v reflect.Value) bool {
	if !f.ownZero || v.IsZero() {
		return false
	}
	if own, ok := v.Interface().(zeroer); ok {
		return own.IsZero()
	}
	return addressable(v).Addr().Interface().(zeroer).IsZero()
}

var knownFields sync.Map

// fieldsOf lifts the fields of embedded structs into their parent, as JSON does.
func fieldsOf(t reflect.Type) []field {
	if known, ok := knownFields.Load(t); ok {
		return known.([]field)
	}
	var fields []field
	for f := range t.Fields() {
		name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
		switch {
		case f.Anonymous && name == "" && f.Type.Kind() == reflect.Struct && !encodesItself(f.Type):
			for _, inner := range fieldsOf(f.Type) {
				inner.index, inner.offset = slices.Concat(f.Index, inner.index), f.Offset+inner.offset
				fields = append(fields, inner)
			}
		case f.IsExported():
			has := func(option string) bool { return slices.Contains(strings.Split(options, ","), option) }
			zeroes := f.Type.Implements(reflect.TypeFor[zeroer]()) || reflect.PointerTo(f.Type).Implements(reflect.TypeFor[zeroer]())
			fields = append(fields, field{cmp.Or(name, f.Name), f.Index, f.Offset, f.Type, has("omitempty") || has("omitzero"), has("omitzero") && zeroes})
		}
	}
	knownFields.Store(t, fields)
	return fields
}

var nothing = reflect.ValueOf(struct{}{})

// keyText and parseKey leave the rules for all but the plainest keys to encoding/json.
func keyText(key reflect.Value) (string, error) {
	switch {
	case encodesItself(key.Type()):
	case key.Kind() == reflect.String && utf8.ValidString(key.String()):
		return key.String(), nil
	case key.CanInt():
		return strconv.FormatInt(key.Int(), 10), nil
	case key.CanUint():
		return strconv.FormatUint(key.Uint(), 10), nil
	}
	one := reflect.MakeMap(reflect.MapOf(key.Type(), nothing.Type()))
	one.SetMapIndex(key, nothing)
	data, err := json.Marshal(one.Interface())
	if err != nil {
		return "", err
	}
	var text string
	err = json.Unmarshal(data[len("{"):len(data)-len(":{}}")], &text)
	return text, err
}

func parseKey(t reflect.Type, text string) (reflect.Value, error) {
	data, _ := json.Marshal(map[string]struct{}{text: {}}) // It cannot fail.
	one := reflect.New(reflect.MapOf(t, nothing.Type()))
	if err := json.Unmarshal(data, one.Interface()); err != nil {
		return reflect.Value{}, err
	}
	FixZones(one.Interface())
	return one.Elem().MapKeys()[0], nil
}

// edit calls change with the value at a path from v, which must be addressable. It fills in nil pointers on the way.
func edit(v reflect.Value, at path, change func(reflect.Value) error) error {
	if len(at) == 0 {
		return change(v)
	}
	step, rest := at[0], at[1:]
	switch v.Kind() {
	case reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		if step == deref {
			return edit(v.Elem(), rest, change)
		}
	case reflect.Struct:
		for _, f := range fieldsOf(v.Type()) {
			if f.name == step {
				return edit(v.FieldByIndex(f.index), rest, change)
			}
		}
	case reflect.Slice, reflect.Array:
		if i, err := strconv.Atoi(step); err == nil && i >= 0 && i < v.Len() {
			return edit(v.Index(i), rest, change)
		}
	case reflect.Map:
		key, entry, err := copyEntry(v, step)
		if err == nil {
			err = edit(entry, rest, change)
			v.SetMapIndex(key, entry)
		}
		return err
	}
	return errNoSuchPlace
}

// copyEntry returns addressable copies of a map's key and value.
func copyEntry(m reflect.Value, text string) (key, entry reflect.Value, err error) {
	if key, err = parseKey(m.Type().Key(), text); err != nil {
		return key, entry, err
	}
	entry = m.MapIndex(key)
	if !entry.IsValid() {
		return key, entry, fmt.Errorf("the map has no key %q", text)
	}
	return addressable(key), addressable(entry), nil
}

func addressable(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}

// trail is a path while it is being walked. Most are never needed, so its steps are written out only on demand.
type trail struct {
	parent *trail
	name   string
	index  int
	key    reflect.Value
}

func (t *trail) path() (p path, err error) {
	for ; t != nil; t = t.parent {
		step := t.name
		if t.key.IsValid() {
			if step, err = keyText(t.key); err != nil {
				return nil, err
			}
		} else if step == "" {
			step = strconv.Itoa(t.index)
		}
		p = append(p, step)
	}
	slices.Reverse(p)
	return p, nil
}
