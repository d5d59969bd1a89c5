package tessel

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// Option says how a definition relates to what earlier code stored.
type Option func(*history)

type history struct {
	version   uint32
	aliases   []string
	upgrades  []upgrade
	lenient   bool
	internal  bool
	dropsLate bool
}

type upgrade struct {
	from uint32
	// ahead says that from is a later version.
	ahead  bool
	result reflect.Type
	// decoder returns a func([]byte) (result, error).
	decoder func(role) (any, error)
}

// Version numbers the stored form of an event, an action's payload or a kind's
// snapshots. The default is 1. Events and actions need an [Upgrade] from every
// earlier version, since the journal keeps them for ever.
func Version(version uint32) Option {
	return func(h *history) { h.version = version }
}

// Upgrade reads values that were stored as an Old, under an earlier version.
// New is the current type, however many versions lie between.
func Upgrade[Old, New any](from uint32, convert func(Old) New) Option {
	return conversion(from, false, convert)
}

// ReadAhead reads values that a later release stores as a Later, under the next version.
// This release goes on writing its own. Deploy it everywhere first: the later one
// can then run beside it, and be rolled back to it.
func ReadAhead[Later, Current any](version uint32, convert func(Later) Current) Option {
	return conversion(version, true, convert)
}

func conversion[Old, New any](from uint32, ahead bool, convert func(Old) New) Option {
	decoder := func(r role) (any, error) {
		if convert == nil {
			return nil, errors.New("its function is nil")
		}
		old, err := newCodec[Old](r)
		return func(data []byte) (current New, err error) {
			value, err := old.decode(data)
			if err != nil {
				return current, err
			}
			return convert(value), nil
		}, err
	}
	return func(h *history) {
		h.upgrades = append(h.upgrades, upgrade{from, ahead, reflect.TypeFor[New](), decoder})
	}
}

// Alias keeps the earlier name of a renamed event, command or action working.
func Alias(name string) Option {
	return func(h *history) { h.aliases = append(h.aliases, name) }
}

// IgnoreUnknownFields lets a command take JSON with fields that its type lacks, so that
// a later release can add an optional one. Without it such a command is not run, since
// the field may be a caller's typo, or may change what the command means.
func IgnoreUnknownFields() Option {
	return func(h *history) { h.lenient = true }
}

// Internal keeps a command for timers and for messages from other subjects. A caller that sends it is refused as forbidden.
func Internal() Option {
	return func(h *history) { h.internal = true }
}

// role is what a type is used for, which sets the rules for storing it.
type role struct {
	noun      string
	aliased   bool
	versioned bool
	// permanent values outlive any code, so each old version needs an upgrade.
	permanent bool
	// strict decoding rejects unknown JSON fields.
	strict bool
	// exact values must come back from JSON just as they went in.
	exact bool
}

var (
	snapshotRole = role{noun: "state", versioned: true, strict: true, exact: true}
	eventRole    = role{noun: "event", aliased: true, versioned: true, permanent: true}
	actionRole   = role{noun: "action", aliased: true, versioned: true, permanent: true}
	commandRole  = role{noun: "command", aliased: true, strict: true}
	replyRole    = role{noun: "reply to"}
)

// schema is a type's stored name and form, now and in the past.
type schema[T any] struct {
	codec[T]
	kind     string
	names    []string // the current one first
	version  uint32
	upgrades map[uint32]func([]byte) (T, error)
}

func defineSchema[T, S any](k *Kind[S], r role, name string, options []Option) *schema[T] {
	h := history{version: 1}
	for _, option := range options {
		option(&h)
	}
	s := &schema[T]{kind: k.name, names: append([]string{name}, h.aliases...), version: h.version}
	var err error
	s.codec, err = newCodec[T](r)
	s.lenient = h.lenient
	if h.internal {
		k.internal = append(k.internal, s.names...)
	}
	k.dropsLate = k.dropsLate || h.dropsLate
	if err = errors.Join(err, r.allow(h), s.adopt(h.upgrades)); err != nil {
		k.must(fmt.Errorf("%s: %w", s, err))
	}
	return s
}

func (r role) allow(h history) error {
	switch {
	case !r.aliased && len(h.aliases) > 0:
		return errors.New("a kind takes no Alias, since its name is part of each subject's id")
	case !r.versioned && (h.version != 1 || len(h.upgrades) > 0):
		return errors.New("a command takes no Version or Upgrade; give a new form a new name")
	case (h.lenient || h.internal) && r != commandRole:
		return errors.New("only a command takes IgnoreUnknownFields or Internal")
	case h.dropsLate && r != snapshotRole:
		return errors.New("only a kind takes DropsLateMessages")
	case h.version == 0:
		return errors.New("versions count from 1")
	}
	return nil
}

func (s *schema[T]) adopt(upgrades []upgrade) error {
	s.upgrades = map[uint32]func([]byte) (T, error){}
	for _, u := range upgrades {
		decoder, err := u.decoder(s.role)
		decode, fits := decoder.(func([]byte) (T, error))
		switch {
		case err != nil:
			return fmt.Errorf("the upgrade from version %d: %w", u.from, err)
		case !fits:
			return fmt.Errorf("the upgrade from version %d returns %v, not %v", u.from, u.result, reflect.TypeFor[T]())
		case u.ahead && u.from <= s.version:
			return fmt.Errorf("it reads ahead to version %d, but is at version %d", u.from, s.version)
		case u.from == 0 || !u.ahead && u.from >= s.version:
			return fmt.Errorf("it has an upgrade from version %d, but is at version %d; ReadAhead reads a later one", u.from, s.version)
		case s.upgrades[u.from] != nil:
			return fmt.Errorf("it has two upgrades from version %d", u.from)
		}
		s.upgrades[u.from] = decode
	}
	for version := uint32(1); s.role.permanent && version < s.version; version++ {
		if s.upgrades[version] == nil {
			return fmt.Errorf("it is at version %d, but has no upgrade from version %d", s.version, version)
		}
	}
	for version := range s.upgrades {
		if version > s.newest() {
			return fmt.Errorf("it reads ahead to version %d, but not version %d", version, s.newest()+1)
		}
	}
	return nil
}

// newest is the latest version that the schema reads.
func (s *schema[T]) newest() uint32 {
	newest := s.version
	for s.upgrades[newest+1] != nil {
		newest++
	}
	return newest
}

func (s *schema[T]) name() string { return s.names[0] }

func (s *schema[T]) named(name string) bool { return slices.Contains(s.names, name) }

func (s *schema[T]) String() string { return fmt.Sprintf("%s %q", s.role.noun, s.name()) }

// read decodes a value of any known version.
func (s *schema[T]) read(version uint32, data []byte) (value T, err error) {
	if version == s.version {
		value, err = s.decode(data)
	} else if upgrade := s.upgrades[version]; upgrade != nil {
		value, err = upgrade(data)
	} else {
		err = fmt.Errorf("this code is at version %d and cannot read version %d", s.version, version)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", s, err)
	}
	return value, err
}

func (s *schema[T]) write(value T) ([]byte, error) {
	data, err := s.encode(&value)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s, err)
	}
	return data, nil
}
