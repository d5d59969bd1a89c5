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
	first  *trail
	others []*trail
}

// add reports whether v's contents have yet to be visited.
func (r *regions) add(v reflect.Value, at *trail) bool {
	var size uintptr
	switch v.Kind() {
	case reflect.Pointer:
		size = v.Type().Elem().Size()
	case reflect.Slice:
		size = v.Type().Elem().Size() * uintptr(v.Len())
	case reflect.Map:
		size = 1
	}
	if size == 0 || v.IsNil() {
		return true
	}
	found := region{v.Pointer(), size, v.Type()}
	if i, known := r.index[found]; known {
		r.list[i].others = append(r.list[i].others, at)
		return false
	}
	if r.index == nil {
		r.index = map[region]int{}
	}
	r.index[found], r.list = len(r.list), append(r.list, referred{region: found, first: at})
	return true
}

// patches first joins equal references, and then points those that lie within another region into it.
// The first region is the root's.
func (r *regions) patches() (patches []patch, err error) {
	share := func(places []*trail, with *trail, inner path, within bool) {
		for _, place := range places {
			at, atErr := place.path()
			source, sourceErr := with.path()
			patches = append(patches, patch{At: at, Shares: &shared{append(source, inner...), within}})
			err = cmp.Or(err, atErr, sourceErr)
		}
	}
	for _, ref := range r.list {
		share(ref.others, ref.first, nil, false)
	}
	if len(r.list) == 0 {
		return patches, err
	}
	root := r.list[0].region
	slices.SortStableFunc(r.list, func(a, b referred) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.size, a.size)) })
	outer := r.list[0]
	for _, ref := range r.list[1:] {
		if ref.start >= outer.start+outer.size {
			outer = ref
			continue
		}
		inner, found := outer.pathTo(ref.region)
		// The root is copied, so nothing can go on pointing into it.
		if !found || outer.region == root {
			at, _ := ref.first.path()
			return nil, fmt.Errorf("the value at %q shares memory with another in a way that cannot be kept; copy it", at)
		}
		share(append(ref.others, ref.first), outer.first, inner, true)
	}
	return patches, err
}

// pathTo leads from a reference to the first value of a region that lies within its own.
func (r region) pathTo(inner region) (p path, found bool) {
	if inner.start+inner.size > r.start+r.size || r.typ.Kind() == reflect.Map {
		return nil, false
	}
	offset, t, listed := inner.start-r.start, r.typ, false
	for {
		switch {
		case len(p) == 0 && t.Kind() == reflect.Pointer:
			p, t, listed = path{deref}, t.Elem(), false
		case len(p) == 0, t.Kind() == reflect.Array:
			t, listed = t.Elem(), true
			p, offset = append(p, strconv.Itoa(int(offset/t.Size()))), offset%t.Size()
		case t.Kind() == reflect.Struct:
			fields := fieldsOf(t)
			i := slices.IndexFunc(fields, func(f field) bool { return offset >= f.offset && offset < f.offset+f.typ.Size() })
			if i < 0 {
				return nil, false
			}
			p, t, offset, listed = append(p, fields[i].name), fields[i].typ, offset-fields[i].offset, false
		default:
			return nil, false
		}
		if offset == 0 && t == inner.typ.Elem() && (listed || inner.typ.Kind() == reflect.Pointer) {
			return p, true
		}
	}
}

func (s *shared) applyTo(root reflect.Value, at path) error {
	return edit(root, at, func(v reflect.Value) error {
		with, first := s.With, 0
		sliced := s.Within && v.Kind() == reflect.Slice
		if sliced {
			if len(with) == 0 {
				return errMisfits
			}
			first, _ = strconv.Atoi(with[len(with)-1])
			with = with[:len(with)-1]
		}
		return edit(root, with, func(source reflect.Value) error {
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
