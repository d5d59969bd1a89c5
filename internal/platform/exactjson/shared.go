package exactjson

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
)

// shared says whose memory a pointer, slice or map shares.
type shared struct {
	With path `json:"with"`
	// Within says that With is the value pointed to, or a slice's first element. Otherwise it is an equal pointer, slice or map.
	Within bool `json:"within,omitempty"`
	// Spare says that With is past its slice's length, in room that an append would use. The value is moved there.
	Spare bool `json:"spare,omitempty"`
}

// region is the memory that a pointer, slice or map refers to.
type region struct {
	start, size uintptr
	typ         reflect.Type
}

// regions holds each region of a value, with the places that refer to it.
type regions struct {
	index map[region]int
	list  []referred
}

type referred struct {
	region
	first  place
	others []place
}

// place is where a reference is. Only a slice has a capacity.
type place struct {
	at       *trail
	capacity int
}

// add reports whether v's contents have yet to be visited.
func (r *regions) add(v reflect.Value, at *trail) bool {
	var size uintptr
	here := place{at: at}
	switch v.Kind() {
	case reflect.Pointer:
		size = v.Type().Elem().Size()
	case reflect.Slice:
		if each := v.Type().Elem().Size(); each > 0 {
			size, here.capacity = each*uintptr(v.Len()), v.Cap()
		}
	case reflect.Map:
		size = 1
	}
	if size == 0 && here.capacity == 0 || v.IsNil() {
		return true
	}
	found := region{v.Pointer(), size, v.Type()}
	if i, known := r.index[found]; known {
		r.list[i].others = append(r.list[i].others, here)
		return false
	}
	if r.index == nil {
		r.index = map[region]int{}
	}
	r.index[found], r.list = len(r.list), append(r.list, referred{region: found, first: here})
	return true
}

// patches first gives each slice the room that it has, or that any which shares it has, and moves into that room what lay there. It then joins equal references,
// points those that lie within another region into it, and cuts each slice to its own capacity.
// The first region is the root's.
func (r *regions) patches() (_ []patch, err error) {
	if len(r.list) == 0 {
		return nil, nil
	}
	pathOf := func(place place) path {
		p, pathErr := place.at.path()
		err = cmp.Or(err, pathErr)
		return p
	}
	var grow, move, join, point, cut []patch
	// base is the last slice with room to spare, which ends at limit. grow's last patch is for it.
	var base referred
	var limit uintptr
	root := r.list[0].region
	slices.SortStableFunc(r.list, outerFirst)
	for rest := r.list; len(rest) > 0; {
		outer, count := rest[0], 1
		for count < len(rest) && rest[count].start < outer.start+outer.size {
			count++
		}
		sharers := rest[:count]
		rest = rest[count:]
		end := reach(sharers)
		inRoom := outer.start < limit
		if inRoom {
			each := base.typ.Elem()
			if outer.typ.Kind() == reflect.Map || outer.typ.Elem() != each || (outer.start-base.start)%each.Size() != 0 {
				return nil, errShared(pathOf(outer.first))
			}
			slot := strconv.Itoa(int((outer.start - base.start) / each.Size()))
			move = append(move, patch{At: pathOf(outer.first), Shares: &shared{With: append(pathOf(base.first), slot), Within: true, Spare: true}})
			limit = max(limit, end, outer.start+outer.size)
			grow[len(grow)-1].Capacity = int((limit - base.start) / each.Size())
		} else if outer.typ.Kind() == reflect.Slice && end > outer.start+outer.size {
			base, limit = outer, end
			grow = append(grow, patch{At: pathOf(outer.first), Capacity: int((end - outer.start) / outer.typ.Elem().Size())})
		}
		if alone := count == 1 && len(outer.others) == 0; alone && !inRoom && (len(rest) == 0 || rest[0].start >= limit) {
			continue
		}
		source := pathOf(outer.first)
		for i, ref := range sharers {
			inner, found := outer.pathTo(ref.region)
			// The root is copied, so nothing can go on pointing into it.
			if i > 0 && (!found || outer.region == root) {
				return nil, errShared(pathOf(ref.first))
			}
			for j, place := range append([]place{ref.first}, ref.others...) {
				at := pathOf(place)
				if j > 0 {
					join = append(join, patch{At: at, Shares: &shared{With: pathOf(ref.first)}})
				}
				if i > 0 {
					point = append(point, patch{At: at, Shares: &shared{With: slices.Concat(source, inner), Within: true}})
				}
				if place.capacity > 0 {
					cut = append(cut, patch{At: at, Capacity: place.capacity})
				}
			}
		}
	}
	return slices.Concat(grow, move, join, point, cut), err
}

func errShared(at path) error {
	return fmt.Errorf("the value at %q shares memory with another in a way that cannot be kept; copy it", at)
}

// reach is the end of the memory that appends to some slices may write to.
func reach(sharers []referred) (end uintptr) {
	for _, ref := range sharers {
		capacity := ref.first.capacity
		for _, other := range ref.others {
			capacity = max(capacity, other.capacity)
		}
		end = max(end, ref.start+uintptr(capacity)*ref.typ.Elem().Size())
	}
	return end
}

// outerFirst orders regions so that each comes before those that lie within it.
func outerFirst(a, b referred) int {
	if order := cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.size, a.size)); order != 0 {
		return order
	}
	// A slice of one element is as large as that element.
	return cmp.Or(cmp.Compare(depth(b.typ.Elem()), depth(a.typ.Elem())), cmp.Compare(b.first.capacity, a.first.capacity))
}

// depth counts the arrays and structs around a type's innermost part.
func depth(t reflect.Type) (levels int) {
	switch t.Kind() {
	case reflect.Array:
		return 1 + depth(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			levels = max(levels, 1+depth(field.Type))
		}
	}
	return levels
}

// pathTo leads from a reference to the first value of a region that lies within its own.
func (r region) pathTo(inner region) (p path, found bool) {
	if inner.start+inner.size > r.start+r.size || r.typ.Kind() == reflect.Map {
		return nil, false
	}
	offset, t := inner.start-r.start, r.typ
	for {
		listed := false
		switch {
		case len(p) == 0 && t.Kind() == reflect.Pointer:
			p, t = path{deref}, t.Elem()
		case len(p) == 0, t.Kind() == reflect.Array:
			t, listed = t.Elem(), true
			p, offset = append(p, strconv.Itoa(int(offset/t.Size()))), offset%t.Size()
		case t.Kind() == reflect.Struct:
			fields := fieldsOf(t)
			i := slices.IndexFunc(fields, func(f field) bool { return offset >= f.offset && offset < f.offset+f.typ.Size() })
			if i < 0 {
				return nil, false
			}
			p, t, offset = append(p, fields[i].name), fields[i].typ, offset-fields[i].offset
		default:
			return nil, false
		}
		if offset == 0 && t == inner.typ.Elem() && (listed || inner.typ.Kind() == reflect.Pointer) {
			return p, true
		}
	}
}

func (s *shared) applyTo(root roots, at path) error {
	return root.edit(at, func(v reflect.Value) error {
		if s.Spare {
			return s.move(root, v)
		}
		with, first := s.With, 0
		sliced := s.Within && v.Kind() == reflect.Slice
		if sliced {
			if len(with) == 0 {
				return errMisfits
			}
			first, _ = strconv.Atoi(with[len(with)-1])
			with = with[:len(with)-1]
		}
		return root.edit(with, func(source reflect.Value) error {
			if sliced {
				if kind := source.Kind(); kind != reflect.Slice && kind != reflect.Array || first < 0 || first+v.Len() > source.Len() {
					return errors.New("the slice does not lie within the other")
				}
				source = source.Slice(first, first+v.Len())
			} else if s.Within {
				source = source.Addr()
			}
			if !source.CanConvert(v.Type()) {
				return errMisfits
			}
			v.Set(source.Convert(v.Type()))
			return nil
		})
	})
}

// move copies what a slice or a pointer refers to into another slice's room, and has it refer there.
func (s *shared) move(root roots, v reflect.Value) error {
	last := len(s.With) - 1
	if last < 0 || v.Kind() != reflect.Slice && (v.Kind() != reflect.Pointer || v.IsNil()) {
		return errMisfits
	}
	first, _ := strconv.Atoi(s.With[last])
	count := 1
	if v.Kind() == reflect.Slice {
		count = v.Len()
	}
	return root.edit(s.With[:last], func(source reflect.Value) error {
		if source.Kind() != reflect.Slice || source.Type().Elem() != v.Type().Elem() || first < 0 || first+count > source.Cap() {
			return errMisfits
		}
		room := source.Slice(first, first+count)
		if v.Kind() == reflect.Slice {
			reflect.Copy(room, v)
		} else {
			room.Index(0).Set(v.Elem())
			room = room.Index(0).Addr()
		}
		v.Set(room.Convert(v.Type()))
		return nil
	})
}
