// Package deepcopy copies a value that encoding/json has just made, in a tenth of the time that decoding it again would take.
package deepcopy

import (
	"encoding"
	"encoding/json"
	"reflect"
	"time"
)

// For returns nil unless decoding a T gives a tree, whose every reference is in an exported field. A type's own decoder may give anything.
// A copy shares only strings and the zones of times, and its slices have the same capacities.
func For[T any]() func(T) T {
	b := builder{known: map[reflect.Type]*detacher{}}
	detach := b.detacherOf(reflect.TypeFor[T]())
	switch {
	case b.opaque:
		return nil
	case detach == nil:
		return func(value T) T { return value }
	}
	return func(value T) T {
		(*detach)(reflect.ValueOf(&value).Elem())
		return value
	}
}

// detacher gives an addressable value copies of all that it refers to.
type detacher func(reflect.Value)

type builder struct {
	known  map[reflect.Type]*detacher
	opaque bool
}

func decodesItself(t reflect.Type) bool {
	pointer := reflect.PointerTo(t)
	return pointer.Implements(reflect.TypeFor[json.Unmarshaler]()) || pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

// detacherOf returns nil for a type that refers to nothing. That of a recursive type is filled in later.
func (b *builder) detacherOf(t reflect.Type) *detacher {
	if known, found := b.known[t]; found || t == reflect.TypeFor[time.Time]() {
		return known
	}
	detach := new(detacher)
	b.known[t] = detach
	if *detach = b.build(t); *detach == nil {
		detach, b.known[t] = nil, nil
	}
	b.opaque = b.opaque || detach != nil && decodesItself(t)
	return detach
}

func (b *builder) build(t reflect.Type) detacher {
	switch t.Kind() {
	case reflect.Struct:
		return b.fields(t)
	case reflect.Array:
		return elements(b.detacherOf(t.Elem()))
	case reflect.Slice:
		return slice(t, elements(b.detacherOf(t.Elem())))
	case reflect.Pointer:
		return pointer(t, b.detacherOf(t.Elem()))
	case reflect.Map:
		b.opaque = b.detacherOf(t.Key()) != nil || b.opaque
		return entries(t, b.detacherOf(t.Elem()))
	case reflect.Interface, reflect.Func, reflect.Chan, reflect.UnsafePointer:
		b.opaque = true
	default:
	}
	return nil
}

func (b *builder) fields(t reflect.Type) detacher {
	var indexes []int
	var detachers []*detacher
	for field := range t.Fields() {
		if detach := b.detacherOf(field.Type); detach != nil {
			indexes, detachers = append(indexes, field.Index[0]), append(detachers, detach)
			b.opaque = b.opaque || !field.IsExported()
		}
	}
	if indexes == nil {
		return nil
	}
	return func(v reflect.Value) {
		for i, detach := range detachers {
			(*detach)(v.Field(indexes[i]))
		}
	}
}

func elements(detach *detacher) detacher {
	if detach == nil {
		return nil
	}
	return func(v reflect.Value) {
		for i := range v.Len() {
			(*detach)(v.Index(i))
		}
	}
}

func slice(t reflect.Type, detachAll detacher) detacher {
	return func(v reflect.Value) {
		if v.IsNil() {
			return
		}
		copied := reflect.MakeSlice(t, v.Len(), v.Cap())
		if reflect.Copy(copied, v); detachAll != nil {
			detachAll(copied)
		}
		v.Set(copied)
	}
}

func pointer(t reflect.Type, detach *detacher) detacher {
	return func(v reflect.Value) {
		if v.IsNil() {
			return
		}
		copied := reflect.New(t.Elem())
		if copied.Elem().Set(v.Elem()); detach != nil {
			(*detach)(copied.Elem())
		}
		v.Set(copied)
	}
}

func entries(t reflect.Type, detach *detacher) detacher {
	return func(v reflect.Value) {
		if v.IsNil() {
			return
		}
		copied, entry := reflect.MakeMapWithSize(t, v.Len()), reflect.New(t.Elem()).Elem()
		for each := v.MapRange(); each.Next(); {
			if entry.SetIterValue(each); detach != nil {
				(*detach)(entry)
			}
			copied.SetMapIndex(each.Key(), entry)
		}
		v.Set(copied)
	}
}
