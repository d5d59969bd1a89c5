package exactjson

import (
	"cmp"
	"reflect"
	"slices"
	"sort"
	"strconv"
)

// A slice that was shortened still has its old elements, and may be lengthened over them. Each run of
// those that nothing else refers to is stored as a slice of its own, which shares the other's memory.

// leftoverStep begins the path of such a run. No field's name has a quote.
const leftoverStep = `"leftover `

// room is what lies past a slice's length, up to the last element that is not zero.
type room struct {
	elements reflect.Value
	of       *trail
}

func withoutZerosAtEnd(slice reflect.Value, from, to int) (_ reflect.Value, found bool) {
	for to > from && slice.Index(to-1).IsZero() {
		to--
	}
	if to == from {
		return reflect.Value{}, false
	}
	return slice.Slice3(from, to, to).Convert(reflect.SliceOf(slice.Type().Elem())), true
}

func (f *finder) noteRoom(v reflect.Value, at *trail) {
	if v.Kind() != reflect.Slice || v.Len() == v.Cap() || v.Type().Elem().Size() == 0 || encodesItself(v.Type()) && !isBytes(v.Type()) {
		return
	}
	if elements, found := withoutZerosAtEnd(v.Slice(0, v.Cap()), v.Len(), v.Cap()); found {
		f.rooms = append(f.rooms, room{elements, at})
	}
}

// walkLeftovers goes in rounds, since leftovers have slices too.
func (f *finder) walkLeftovers() {
	for len(f.rooms) > 0 && f.err == nil {
		rooms, held := f.rooms, f.regions.holder()
		f.rooms = nil
		slices.SortStableFunc(rooms, func(a, b room) int { return cmp.Compare(a.elements.Pointer(), b.elements.Pointer()) })
		var seenTo uintptr
		for _, r := range rooms {
			start, each, count := r.elements.Pointer(), r.elements.Type().Elem().Size(), r.elements.Len()
			for from, i := 0, 0; i <= count; i++ {
				if at := start + uintptr(i)*each; i == count || at < seenTo || held(at, at+each) {
					if run, found := withoutZerosAtEnd(r.elements, from, i); found {
						f.walkLeftover(run, r.of)
					}
					from = i + 1
				}
			}
			seenTo = max(seenTo, start+uintptr(count)*each)
		}
	}
}

func (f *finder) walkLeftover(run reflect.Value, of *trail) {
	f.leftovers++
	at := &trail{name: leftoverStep + strconv.Itoa(f.leftovers)}
	owner, err := of.path()
	if err != nil {
		f.fail(nil, err)
	}
	f.note(&f.values, at, &patch{Leftover: true, Of: owner})
	f.noteWhole(run, at)
	f.walk(run, at, false)
}

// holder returns a test of whether some region so far has all of a span of memory.
func (r *regions) holder() func(from, to uintptr) bool {
	type span struct{ from, furthest uintptr }
	spans := make([]span, len(r.list))
	for i, ref := range r.list {
		spans[i] = span{ref.start, ref.start + ref.size}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for i := 1; i < len(spans); i++ {
		spans[i].furthest = max(spans[i].furthest, spans[i-1].furthest)
	}
	return func(from, to uintptr) bool {
		later := sort.Search(len(spans), func(i int) bool { return spans[i].from > from })
		return later > 0 && spans[later-1].furthest >= to
	}
}

// roots is where the paths of patches start.
type roots struct {
	value     reflect.Value
	leftovers map[string]reflect.Value
}

func (r roots) edit(at path, change func(reflect.Value) error) error {
	if len(at) > 0 && r.leftovers[at[0]].IsValid() {
		return edit(r.leftovers[at[0]], at[1:], change)
	}
	return edit(r.value, at, change)
}

func (r roots) addLeftover(at, of path) error {
	return r.edit(of, func(owner reflect.Value) error {
		if len(at) != 1 || owner.Kind() != reflect.Slice || r.edit(at, func(reflect.Value) error { return nil }) == nil {
			return errMisfits
		}
		r.leftovers[at[0]] = reflect.New(reflect.SliceOf(owner.Type().Elem())).Elem()
		return nil
	})
}
