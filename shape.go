package tessel

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
)

// form is a pair of methods by which a type encodes itself.
type form struct{ writer, reader reflect.Type }

var (
	binaryForm = form{reflect.TypeFor[encoding.BinaryMarshaler](), reflect.TypeFor[encoding.BinaryUnmarshaler]()}
	jsonForm   = form{reflect.TypeFor[json.Marshaler](), reflect.TypeFor[json.Unmarshaler]()}
	textForm   = form{reflect.TypeFor[encoding.TextMarshaler](), reflect.TypeFor[encoding.TextUnmarshaler]()}
)

// covers reports whether t has both methods, and fails if it has them in a way that loses data.
func (f form) covers(t reflect.Type, addressable bool) (bool, error) {
	write, read := f.writer.Method(0).Name, f.reader.Method(0).Name
	writes, reads := reflect.PointerTo(t).Implements(f.writer), reflect.PointerTo(t).Implements(f.reader)
	switch {
	case !writes && !reads:
		return false, nil
	case !writes || !reads:
		return false, fmt.Errorf("%v needs both %s and %s, or neither", t, write, read)
	case !addressable && !t.Implements(f.writer):
		return false, fmt.Errorf("JSON does not call the pointer method %s of a %v inside a map", write, t)
	}
	if err := f.checkEmbedded(t); err != nil {
		return false, err
	}
	return true, nil
}

// checkEmbedded fails if t may have the form's methods from a value, at any depth, that has other fields beside it.
func (f form) checkEmbedded(t reflect.Type) error {
	if t.Kind() != reflect.Struct {
		return nil
	}
	for field := range t.Fields() {
		if !field.Anonymous || !field.Type.Implements(f.writer) && !reflect.PointerTo(field.Type).Implements(f.writer) {
			continue
		}
		if t.NumField() > 1 {
			return fmt.Errorf("%v embeds %v, whose %s would drop the other fields; name the field", t, field.Type, f.writer.Method(0).Name)
		}
		return f.checkEmbedded(field.Type)
	}
	return nil
}

// checkJSON fails if encoding/json would lose part of a t. Unless exact, it
// allows the losses that a type asks for: interfaces, and fields tagged "-".
func checkJSON(t reflect.Type, exact bool) error {
	w := shapeWalk{exact: exact, seen: map[place]bool{}}
	if err := w.value(place{t, true}, t.String()); err != nil {
		return fmt.Errorf("JSON cannot keep it whole: %w (change that, or give %v MarshalBinary and UnmarshalBinary)", err, t)
	}
	return nil
}

type shapeWalk struct {
	exact bool
	seen  map[place]bool
}

// place is a type, and whether encoding/json can take its address there.
type place struct {
	reflect.Type
	addressable bool
}

func (w shapeWalk) value(p place, path string) error {
	if w.seen[p] {
		return nil
	}
	w.seen[p] = true
	for _, f := range []form{jsonForm, textForm} {
		if covered, err := f.covers(p.Type, p.addressable); covered || err != nil {
			return err
		}
	}
	switch p.Kind() {
	case reflect.Struct:
		return w.fields(p, path, map[string]string{})
	case reflect.Pointer, reflect.Slice:
		return w.value(place{p.Elem(), true}, path)
	case reflect.Array:
		return w.value(place{p.Elem(), p.addressable}, path)
	case reflect.Map:
		if !jsonKey(p.Key()) {
			return fmt.Errorf("%s has keys of type %v", path, p.Key())
		}
		return w.value(place{p.Elem(), false}, path)
	case reflect.Interface:
		if w.exact || p.NumMethod() > 0 {
			return fmt.Errorf("%s holds an interface value", path)
		}
	case reflect.Chan, reflect.Func, reflect.Complex64, reflect.Complex128, reflect.UnsafePointer:
		return fmt.Errorf("%s holds a %v", path, p.Type)
	}
	return nil
}

// fields checks a struct. owners maps each JSON name in use to its field, and
// is shared with embedded structs, whose fields JSON lifts into their parent.
func (w shapeWalk) fields(p place, path string, owners map[string]string) error {
	for field := range p.Fields() {
		if err := w.field(field, p.addressable, path+"."+field.Name, owners); err != nil {
			return err
		}
	}
	return nil
}

func (w shapeWalk) field(field reflect.StructField, addressable bool, path string, owners map[string]string) error {
	tag := field.Tag.Get("json")
	name, _, _ := strings.Cut(tag, ",")
	switch {
	case field.Name == "_", tag == "-" && !w.exact:
		return nil
	case tag == "-":
		return fmt.Errorf(`%s is tagged "-"`, path)
	case field.Anonymous && name == "" && field.Type.Kind() == reflect.Struct:
		return w.fields(place{field.Type, addressable}, path, owners)
	case field.Anonymous && name == "" && field.Type.Kind() == reflect.Pointer:
		return fmt.Errorf("%s is an embedded pointer", path)
	case !field.IsExported():
		return fmt.Errorf("%s is unexported", path)
	}
	name = cmp.Or(name, field.Name)
	if owner, taken := owners[name]; taken {
		return fmt.Errorf("%s and %s have the same JSON name", owner, path)
	}
	owners[name] = path
	return w.value(place{field.Type, addressable}, path)
}

func jsonKey(t reflect.Type) bool {
	if text, err := textForm.covers(t, false); text || err != nil {
		return text
	}
	zero := reflect.Zero(t)
	return t.Kind() == reflect.String || zero.CanInt() || zero.CanUint()
}
