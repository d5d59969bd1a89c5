package exactjson

import (
	"reflect"
	"sync"
	"time"
)

// FixZones gives each time in a decoded value a fixed zone. Go's decoders choose the process's own zone
// if its offset matches, so the same bytes would follow summer time on one host and not on another.
func FixZones(pointer any) { settle(pointer, times) }

// parts is a set of the things in a value that a decoder leaves to chance.
type parts uint8

const (
	times parts = 1 << iota
	capacities
)

func settle(pointer any, which parts) {
	if v := reflect.ValueOf(pointer).Elem(); partsOf(v.Type())&which != 0 {
		new(settler).visit(v, which)
	}
}

// settler writes only what it changes, and remembers references: a type's own decoder can make a cycle, or point to shared memory.
type settler struct {
	seen    map[region]bool
	changes int
}

// visit needs an addressable value.
func (s *settler) visit(v reflect.Value, which parts) {
	t := v.Type()
	if which &= partsOf(t); which == 0 {
		return
	}
	v = reflect.NewAt(t, v.Addr().UnsafePointer()).Elem() // A type's own decoder also fills unexported fields.
	if t.Kind() == reflect.Slice && which&capacities != 0 && v.Cap() > v.Len() {
		v.SetCap(v.Len())
		s.changes++
	}
	if encodesItself(t) && !wraps(t) {
		which &^= capacities
	}
	switch t.Kind() {
	case reflect.Struct:
		if t.ConvertibleTo(timeType) {
			s.fixZone((*time.Time)(v.Addr().UnsafePointer()))
			return
		}
		for i := range v.NumField() {
			s.visit(v.Field(i), which)
		}
	case reflect.Slice, reflect.Array:
		if partsOf(t.Elem())&which != 0 {
			for i := range v.Len() {
				s.visit(v.Index(i), which)
			}
		}
	case reflect.Pointer:
		if s.first(v) {
			s.visit(v.Elem(), which)
		}
	case reflect.Interface:
		if before := s.changes; !v.IsNil() {
			if held := s.settled(v.Elem(), which); s.changes > before {
				v.Set(held)
			}
		}
	case reflect.Map:
		if s.first(v) {
			s.visitMap(v, which)
		}
	}
}

func (s *settler) visitMap(m reflect.Value, which parts) {
	for _, key := range m.MapKeys() {
		entry := m.MapIndex(key)
		if !entry.IsValid() { // The key holds a NaN.
			continue
		}
		before := s.changes
		if newKey, entry := s.settled(key, which), s.settled(entry, which); s.changes > before {
			m.SetMapIndex(key, reflect.Value{})
			m.SetMapIndex(newKey, entry)
		}
	}
}

func (s *settler) settled(v reflect.Value, which parts) reflect.Value {
	copied := addressable(v)
	s.visit(copied, which)
	return copied
}

func (s *settler) first(reference reflect.Value) bool {
	at := region{start: reference.Pointer(), typ: reference.Type()}
	if reference.IsNil() || s.seen[at] {
		return false
	}
	if s.seen == nil {
		s.seen = map[region]bool{}
	}
	s.seen[at] = true
	return true
}

func (s *settler) fixZone(t *time.Time) {
	if zone := t.Location(); zone == time.Local || zone.String() == "" {
		_, offset := t.Zone()
		if fixed := fixedZone("", offset); zone != fixed {
			*t = t.In(fixed)
			s.changes++
		}
	}
}

var knownParts sync.Map

func partsOf(t reflect.Type) parts {
	known, ok := knownParts.Load(t)
	if !ok {
		known = findParts(t, map[reflect.Type]bool{})
		knownParts.Store(t, known)
	}
	return known.(parts)
}

func findParts(t reflect.Type, seen map[reflect.Type]bool) (found parts) {
	if seen[t] {
		return 0
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Interface:
		return times
	case reflect.Struct:
		if t.ConvertibleTo(timeType) {
			return times
		}
		// A protobuf message has such a field, which leads to tables that every goroutine shares.
		if t.PkgPath() == "google.golang.org/protobuf/internal/impl" {
			return 0
		}
		for f := range t.Fields() {
			found |= findParts(f.Type, seen)
		}
	case reflect.Slice:
		return capacities | findParts(t.Elem(), seen)
	case reflect.Map:
		return findParts(t.Key(), seen) | findParts(t.Elem(), seen)
	case reflect.Pointer, reflect.Array:
		return findParts(t.Elem(), seen)
	}
	return found
}
