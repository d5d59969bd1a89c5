package tesseltest

import (
	stdcmp "cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"
)

func same(complaint string, live, again any) error {
	everyField := cmp.Exporter(func(reflect.Type) bool { return true })
	if diff := cmp.Diff(live, again, everyField, cmpopts.EquateEmpty(), cmpopts.EquateNaNs(), protocmp.Transform()); diff != "" {
		return fmt.Errorf("%s (-live +again):\n%s", complaint, diff)
	}
	return nil
}

// sameState also compares what an equal value can hide, and a later event can bring out.
func sameState(complaint string, live, again any) error {
	if err := same(complaint, live, again); err != nil {
		return err
	}
	if diff := cmp.Diff(hiddenFacts(live), hiddenFacts(again)); diff != "" {
		return fmt.Errorf("%s (-live +again):\n%s", complaint, diff)
	}
	return nil
}

// survey lists a state's zones, its nil maps and slices, and the places in it that share memory.
type survey struct {
	// home is the state's package. The unexported fields of other packages' types are their own affair.
	home  string
	facts []string
	spans []span
	seen  map[span]bool
}

// span is the memory that a pointer, slice or map refers to.
type span struct {
	start, end uintptr
	typ        reflect.Type
	path       string
}

func hiddenFacts(state any) []string {
	root := reflect.ValueOf(state)
	s := &survey{home: root.Type().PkgPath(), seen: map[span]bool{}}
	s.visit(root, "state")
	slices.SortFunc(s.spans, func(a, b span) int { return stdcmp.Compare(a.start, b.start) })
	for rest := s.spans; len(rest) > 0; {
		var paths []string
		for end := rest[0].end; len(rest) > 0 && rest[0].start < end; rest = rest[1:] {
			paths, end = append(paths, rest[0].path), max(end, rest[0].end)
		}
		if slices.Sort(paths); len(paths) > 1 {
			s.facts = append(s.facts, fmt.Sprint(paths, " share memory"))
		}
	}
	slices.Sort(s.facts)
	return s.facts
}

func (s *survey) visit(v reflect.Value, path string) {
	t := v.Type()
	switch kind := v.Kind(); {
	case t == reflect.TypeFor[time.Time]():
		at := v.Interface().(time.Time)
		s.facts = append(s.facts, fmt.Sprintf("%s is in the zone %q, at %s", path, at.Location(), at.Format("-07:00:00")))
	case (kind == reflect.Slice || kind == reflect.Map) && v.IsNil():
		s.facts = append(s.facts, path+" is nil")
	case kind == reflect.Struct && !reflect.PointerTo(t).Implements(reflect.TypeFor[proto.Message]()):
		s.visitFields(v, path)
	case kind == reflect.Interface && !v.IsNil():
		s.visit(v.Elem(), path)
	case kind == reflect.Pointer && !v.IsNil() && s.first(v, t.Elem().Size(), path):
		s.visit(v.Elem(), path)
	case kind == reflect.Array, kind == reflect.Slice && s.first(v, t.Elem().Size()*uintptr(v.Len()), path):
		for i := range v.Len() {
			s.visit(v.Index(i), fmt.Sprintf("%s[%d]", path, i))
		}
	case kind == reflect.Map && s.first(v, 1, path):
		keys := v.MapKeys()
		slices.SortFunc(keys, func(a, b reflect.Value) int { return stdcmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
		for _, key := range keys {
			if entry := v.MapIndex(key); entry.IsValid() {
				s.visit(entry, fmt.Sprintf("%s[%v]", path, key))
			}
		}
	}
}

func (s *survey) visitFields(v reflect.Value, path string) {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	for field, value := range copied.Fields() {
		if field.IsExported() || field.PkgPath == s.home {
			s.visit(reflect.NewAt(field.Type, value.Addr().UnsafePointer()).Elem(), path+"."+field.Name)
		}
	}
}

// first notes a reference, and reports whether what it refers to has yet to be visited.
func (s *survey) first(v reflect.Value, size uintptr, path string) bool {
	at := span{start: v.Pointer(), end: v.Pointer() + size, typ: v.Type()}
	if size == 0 {
		return false
	}
	seen := s.seen[at]
	s.seen[at] = true
	at.path = path
	s.spans = append(s.spans, at)
	return !seen
}
