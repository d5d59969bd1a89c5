// Package fingerprint notices writes to the memory that a value refers to. It hashes raw bytes, addresses
// included, so two prints can be compared only if they are of the same value in one process.
package fingerprint

import (
	"hash/maphash"
	"math/bits"
	"net/netip"
	"reflect"
	"sync"
	"time"
	"unsafe"
)

// Print is a hash, and how much work it took.
type Print struct {
	Sum uint64
	// Cost counts 1 for each slice, pointer and 256 bytes, and 2 for each entry of a map.
	Cost int
}

// Printer takes prints of values of one type. It is safe for concurrent use.
type Printer[T any] struct {
	root      *shape
	recursive bool
}

// For returns nil if a T refers to nothing that can change. It reports false if a T may
// refer to what other goroutines write, as through an interface or beside a lock.
func For[T any]() (_ *Printer[T], safe bool) {
	b := builder{shapes: map[reflect.Type]*shape{}, open: map[reflect.Type]bool{}}
	root := b.shape(reflect.TypeFor[T]())
	if b.unsafe || len(root.references) == 0 {
		return nil, !b.unsafe
	}
	return &Printer[T]{root, b.recursive}, true
}

// Of leaves out the value's own bytes.
func (p *Printer[T]) Of(value *T) Print {
	var w walk
	if p.recursive {
		w.seen = map[place]bool{}
	}
	w.follow(p.root, unsafe.Pointer(value))
	return w.Print
}

// shape lists where a type refers to other memory. Strings do not count, since they never change.
type shape struct {
	size       uintptr
	references []reference
}

type reference struct {
	kind   reflect.Kind
	offset uintptr
	// count is an array's length.
	count     int
	elem, key *shape
	// typ, walker and cursors are a map's. Unless it has a walker, it needs reflection.
	walker  walker
	typ     reflect.Type
	cursors *sync.Pool
}

type builder struct {
	shapes            map[reflect.Type]*shape
	open              map[reflect.Type]bool
	recursive, unsafe bool
}

func (b *builder) shape(t reflect.Type) *shape {
	if s := b.shapes[t]; s != nil {
		b.recursive = b.recursive || b.open[t]
		return s
	}
	s := &shape{size: t.Size()}
	b.shapes[t], b.open[t] = s, true
	s.references = b.references(t, 0)
	delete(b.open, t)
	return s
}

func (b *builder) references(t reflect.Type, offset uintptr) (found []reference) {
	switch t {
	case reflect.TypeFor[time.Time](), reflect.TypeFor[*time.Location](), reflect.TypeFor[netip.Addr]():
		return nil // What they point to is shared, and never changes for its users.
	}
	if path := t.PkgPath(); path == "sync" || path == "sync/atomic" {
		b.unsafe = true
	}
	switch r := (reference{kind: t.Kind(), offset: offset}); r.kind {
	case reflect.Struct:
		for field := range t.Fields() {
			found = append(found, b.references(field.Type, offset+field.Offset)...)
		}
	case reflect.Array:
		if len(b.references(t.Elem(), 0)) > 0 {
			r.elem, r.count = b.shape(t.Elem()), t.Len()
			return []reference{r}
		}
	case reflect.Pointer, reflect.Slice:
		r.elem = b.shape(t.Elem())
		return []reference{r}
	case reflect.Map:
		r.typ, r.key, r.elem = t, b.shape(t.Key()), b.shape(t.Elem())
		r.walker = walkerFor(t)
		r.cursors = &sync.Pool{New: func() any { return &cursor{key: reflect.New(t.Key()).Elem(), elem: reflect.New(t.Elem()).Elem()} }}
		return []reference{r}
	case reflect.Interface, reflect.Func, reflect.Chan, reflect.UnsafePointer:
		b.unsafe = true
	default:
	}
	return found
}

// cursor has room for one entry of a map.
type cursor struct {
	iterator  reflect.MapIter
	key, elem reflect.Value
}

// walk adds up a hash of each block, so that the order of a map's entries does not matter.
type walk struct {
	Print
	// seen is nil unless references can form a circle.
	seen map[place]bool
}

type place struct {
	address unsafe.Pointer
	of      *reference
	count   int
}

var seed = maphash.MakeSeed()

func (w *walk) follow(s *shape, value unsafe.Pointer) {
	for i := range s.references {
		r := &s.references[i]
		switch at := unsafe.Add(value, r.offset); r.kind {
		case reflect.Array:
			w.followEach(r.elem, at, r.count)
		case reflect.Pointer:
			w.block(r, *(*unsafe.Pointer)(at), 1)
		case reflect.Slice:
			slice := *(*[]struct{})(at)
			w.block(r, unsafe.Pointer(unsafe.SliceData(slice)), len(slice))
		default:
			w.entries(r, at)
		}
	}
}

func (w *walk) followEach(s *shape, first unsafe.Pointer, count int) {
	for i := 0; i < count && len(s.references) > 0; i++ {
		w.follow(s, unsafe.Add(first, uintptr(i)*s.size))
	}
}

func (w *walk) isNew(p place) bool {
	if p.address == nil || p.count == 0 || w.seen[p] {
		return false
	} else if w.seen != nil {
		w.seen[p] = true
	}
	return true
}

func (w *walk) block(r *reference, first unsafe.Pointer, count int) {
	if w.isNew(place{first, r, count}) {
		bytes := uintptr(count) * r.elem.size
		w.Sum += mix(uint64(uintptr(first)), hash(first, bytes))
		w.Cost += 1 + int(bytes/256)
		w.followEach(r.elem, first, count)
	}
}

func (w *walk) entries(r *reference, at unsafe.Pointer) {
	address := *(*unsafe.Pointer)(at)
	if !w.isNew(place{address, r, 1}) {
		return
	}
	c := r.cursors.Get().(*cursor)
	key, elem := unsafe.Pointer(c.key.UnsafeAddr()), unsafe.Pointer(c.elem.UnsafeAddr())
	if r.walker != nil {
		*w = r.walker(*w, r, at, key, elem)
	} else {
		for c.iterator.Reset(reflect.NewAt(r.typ, at).Elem()); c.iterator.Next(); {
			c.key.SetIterKey(&c.iterator)
			c.elem.SetIterValue(&c.iterator)
			w.entry(r, address, key, elem)
		}
		c.iterator.Reset(reflect.Value{})
	}
	c.key.SetZero()
	c.elem.SetZero()
	r.cursors.Put(c)
}

func (w *walk) entry(r *reference, address, key, elem unsafe.Pointer) {
	w.Sum += mix(uint64(uintptr(address))^hash(key, r.key.size), hash(elem, r.elem.size))
	w.Cost += 2 + int(r.elem.size/256)
	w.follow(r.key, key)
	w.follow(r.elem, elem)
}

func hash(first unsafe.Pointer, bytes uintptr) uint64 {
	return maphash.Bytes(seed, unsafe.Slice((*byte)(first), bytes))
}

// mix binds a hash to its place, so that two which swap places change the sum.
func mix(place, hash uint64) uint64 {
	high, low := bits.Mul64(place^0x9e3779b97f4a7c15, hash|1)
	return high ^ low
}
