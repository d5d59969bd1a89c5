package exactjson

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"sync"
	"time"
	"unicode/utf8"
)

var numberType = reflect.TypeFor[json.Number]()

// finder walks a value, and notes what its JSON leaves out.
type finder struct {
	values []patch
	// keys come last, and inner ones first, since paths name keys as they are in JSON.
	keys    []patch
	regions regions
	// rooms have yet to be searched for leftovers.
	rooms     []room
	leftovers int
	err       error
}

func findPatches(pointer reflect.Value) ([]patch, error) {
	f := new(finder)
	f.regions.add(pointer, nil)
	f.walk(pointer.Elem(), nil, false)
	f.walkLeftovers()
	shares, err := f.regions.patches()
	if f.err != nil {
		return nil, f.err
	}
	return slices.Concat(f.values, shares, f.keys), err
}

func (f *finder) fail(at *trail, why error) {
	if f.err == nil {
		p, _ := at.path()
		f.err = fmt.Errorf("the value at %q cannot be kept whole: %w", p, why)
	}
}

func (f *finder) note(list *[]patch, at *trail, p *patch) {
	var err error
	if p.At, err = at.path(); err != nil {
		f.fail(at.parent, err)
	}
	*list = append(*list, *p)
}

func (f *finder) noteWhole(v reflect.Value, at *trail) {
	data, err := json.Marshal(addressable(v).Addr().Interface())
	if err != nil {
		f.fail(at, err)
	}
	f.note(&f.values, at, &patch{JSON: data})
}

// walk visits v. omitEmpty says that JSON may leave it out.
func (f *finder) walk(v reflect.Value, at *trail, omitEmpty bool) {
	if f.noteRoom(v, at); !f.regions.add(v, at) {
		return
	}
	if p := f.loss(v, at, omitEmpty); p != nil {
		f.note(&f.values, at, p)
	}
	switch t := v.Type(); {
	case t.Kind() == reflect.Pointer && !v.IsNil():
		inner := &trail{parent: at, name: deref}
		if null := isNull(v.Elem()); null || omitEmpty && v.Elem().IsZero() {
			f.note(&f.values, inner, &patch{Null: null})
		}
		f.walk(v.Elem(), inner, false)
	case t.Kind() == reflect.Struct && (!encodesItself(t) || wraps(t)):
		for _, member := range fieldsOf(t) {
			value := v.FieldByIndex(member.index)
			if member.omitted(value) {
				f.noteWhole(value, &trail{parent: at, name: member.name})
			}
			f.visit(value, trail{parent: at, name: member.name}, member.omitEmpty)
		}
	case encodesItself(t), isBytes(t):
	case t.Kind() == reflect.Slice, t.Kind() == reflect.Array:
		for i := range v.Len() {
			f.visit(v.Index(i), trail{parent: at, index: i}, false)
		}
	case t.Kind() == reflect.Map:
		f.walkMap(v, at)
	}
}

// visit spares plain values, which most are, the allocation of a trail.
func (f *finder) visit(v reflect.Value, at trail, omitEmpty bool) {
	if !isPlain(v) {
		kept := at
		f.walk(v, &kept, omitEmpty)
	}
}

// isPlain reports, of most values that need no patch and refer to nothing, that this is so.
func isPlain(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.Float32, reflect.Float64:
		return v.Float() != 0 || !math.Signbit(v.Float())
	case reflect.String:
		return utf8.ValidString(v.String()) && v.Type() != numberType
	case reflect.Pointer, reflect.Map:
		return v.IsNil()
	case reflect.Slice, reflect.Interface:
		return false
	case reflect.Array:
		for i := range v.Len() {
			if !isPlain(v.Index(i)) {
				return false
			}
		}
	case reflect.Struct:
		if v.Type() == bigFloat || slices.ContainsFunc(fieldsOf(v.Type()), func(f field) bool { return f.ownZero }) {
			return false
		}
		for i := range v.NumField() {
			if !isPlain(v.Field(i)) {
				return false
			}
		}
	}
	return true
}

func (f *finder) walkMap(m reflect.Value, at *trail) {
	mended := false
	for key, entry := range m.Seq2() {
		f.visit(entry, trail{parent: at, key: key}, false)
		if p := f.keyLoss(key, at); p != nil {
			p.Key, mended = true, true
			f.note(&f.keys, &trail{parent: at, key: key}, p)
		}
	}
	if !mended {
		return
	}
	texts := map[string]bool{}
	for key := range m.Seq() {
		text, _ := keyText(key) // The map has been encoded.
		if texts[text] {
			f.fail(at, fmt.Errorf("two of its keys are %q in JSON", text))
		}
		texts[text] = true
	}
	if readsOwnKeys(m.Type().Key()) {
		f.checkKeysStayApart(m, at)
	}
}

// readsOwnKeys reports whether JSON writes a key as the string that it is, and yet has the type's method read it.
func readsOwnKeys(t reflect.Type) bool {
	return t.Kind() == reflect.String && reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

func reread(key reflect.Value) (reflect.Value, error) {
	text, err := keyText(key)
	if err != nil {
		return key, err
	}
	return parseKey(key.Type(), text)
}

// checkKeysStayApart fails if a key would take another's place, before it is mended or after.
func (f *finder) checkKeysStayApart(m reflect.Value, at *trail) {
	taken := map[string]bool{}
	for key := range m.Seq() {
		again, err := reread(key)
		if err != nil {
			f.fail(at, fmt.Errorf("its key %q cannot be read back: %w", key.String(), err))
			return
		}
		if taken[again.String()] || !again.Equal(key) && m.MapIndex(again).IsValid() {
			f.fail(at, fmt.Errorf("its key %q is read back as another, %q", key.String(), again.String()))
		}
		taken[again.String()] = true
	}
}

// keyLoss also fails unless the mended key would be equal to this one.
func (f *finder) keyLoss(key reflect.Value, at *trail) *patch {
	if inner := key; wraps(inner.Type()) {
		for wraps(inner.Type()) {
			inner = inner.Field(0)
		}
		if inner.Type() == timeType && f.loss(inner, at, false) != nil {
			f.fail(at, errKeyNotInUTC(key))
		}
		return nil
	}
	if readsOwnKeys(key.Type()) {
		if again, err := reread(key); err != nil || !again.Equal(key) {
			return &patch{Bytes: []byte(key.String())}
		}
	}
	if key.Type() != timeType && (key.Kind() != reflect.String || utf8.ValidString(key.String())) {
		return nil
	}
	p := f.loss(key, at, false)
	if p != nil {
		if again := reflect.New(key.Type()).Elem(); p.mend(again) != nil || !again.Equal(key) {
			f.fail(at, errKeyNotInUTC(key))
		}
	}
	return p
}

func errKeyNotInUTC(key reflect.Value) error {
	return fmt.Errorf("its key %v would not be found again; a time as a key must be in UTC", key)
}

// wraps reports whether a type only embeds another, whose encoding it then has.
func wraps(t reflect.Type) bool {
	return t.Kind() == reflect.Struct && t.NumField() == 1 && t.Field(0).Anonymous
}

// loss returns what JSON loses of v itself, as against of the values in it, or nil.
func (f *finder) loss(v reflect.Value, at *trail, omitEmpty bool) *patch {
	switch t, kind := v.Type(), v.Kind(); {
	case t == timeType:
		if c := clockOf(v.Interface().(time.Time)); c != nil {
			return &patch{Time: c}
		}
	case t == bigFloat:
		gob, err := addressable(v).Addr().Interface().(*big.Float).GobEncode()
		if err != nil {
			f.fail(at, err)
		}
		return &patch{Bytes: gob}
	case (kind == reflect.Slice || kind == reflect.Map) && omitEmpty && v.Len() == 0:
		if !v.IsNil() {
			return &patch{Empty: true}
		}
	case isBytes(t) && encodesItself(t) && !survives(v):
		return &patch{Nil: v.IsNil(), Bytes: v.Bytes()}
	case kind == reflect.String && (!utf8.ValidString(v.String()) || t == numberType && v.Len() == 0):
		return &patch{Bytes: []byte(v.String())}
	case v.CanFloat() && omitEmpty && v.Float() == 0 && math.Signbit(v.Float()):
		return &patch{NegativeZero: true}
	}
	return nil
}

// survives tries a slice of bytes with an encoding of its own, such as a json.RawMessage or a net.IP.
func survives(v reflect.Value) bool {
	data, err := json.Marshal(addressable(v).Addr().Interface())
	again := reflect.New(v.Type())
	return err == nil && json.Unmarshal(data, again.Interface()) == nil &&
		again.Elem().IsNil() == v.IsNil() && bytes.Equal(again.Elem().Bytes(), v.Bytes())
}

// isNull reports whether v may be null in JSON, so that a pointer to it would come back nil.
func isNull(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.Pointer:
		return v.IsNil() || isNull(v.Elem())
	case reflect.Slice, reflect.Map:
		if v.IsNil() {
			return true
		}
	}
	if v.Type() == timeType || !encodesItself(v.Type()) {
		return false
	}
	data, _ := json.Marshal(v.Addr().Interface()) // It has been encoded.
	return string(data) == "null"
}

var selfEncoding sync.Map

func encodesItself(t reflect.Type) bool {
	known, ok := selfEncoding.Load(t)
	if !ok {
		pointer := reflect.PointerTo(t)
		known = pointer.Implements(reflect.TypeFor[json.Marshaler]()) || pointer.Implements(reflect.TypeFor[encoding.TextMarshaler]())
		selfEncoding.Store(t, known)
	}
	return known.(bool)
}
