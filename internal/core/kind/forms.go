package kind

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Forms has the newest version of some events and actions: the events first, and each sort by name.
type Forms []*tesselv1.Form

func (f Forms) find(action bool, name string) (int, bool) {
	return slices.BinarySearchFunc(f, name, func(form *tesselv1.Form, name string) int {
		switch {
		case form.Action == action:
			return cmp.Compare(form.Name, name)
		case action:
			return -1
		default:
			return 1
		}
	})
}

// Version is 0 for a name that is not listed.
func (f Forms) Version(action bool, name string) uint32 {
	if i, found := f.find(action, name); found {
		return f[i].Version
	}
	return 0
}

// Add reports whether the version is news. It leaves alone any list that f shared its memory with.
func (f *Forms) Add(action bool, name string, version uint32) bool {
	i, found := f.find(action, name)
	if found && (*f)[i].Version >= version {
		return false
	}
	rest := (*f)[i:]
	if found {
		rest = rest[1:]
	}
	*f = slices.Concat((*f)[:i], Forms{{Name: strings.Clone(name), Version: version, Action: action}}, rest)
	return true
}

// WithBeginning returns the forms with the version of a subject's beginning, in place of any other.
func (f Forms) WithBeginning(version uint32) Forms {
	f = slices.DeleteFunc(slices.Clone(f), (*tesselv1.Form).IsBeginning)
	f.Add(false, "", version)
	return f
}

// AddEvents reports whether any of the events is news.
func (f *Forms) AddEvents(events []*tesselv1.Event) (news bool) {
	for _, event := range events {
		news = f.Add(false, event.Type, event.Version) || news
	}
	return news
}

// CannotRead says which of the forms some code does not read, or returns "".
// Code that is nil has not said what it reads, and is taken to read everything.
func CannotRead(code *tesselv1.KindCode, needs Forms) string {
	if code == nil || code.ReadsAll {
		return ""
	}
	for _, need := range needs {
		switch reads := Forms(code.Reads).Version(need.Action, need.Name); {
		case need.IsBeginning():
			if len(code.StateVersions) > 0 && !slices.Contains(code.StateVersions, need.Version) {
				return fmt.Sprintf("its code has no upgrade from version %d of the state, and the entries that led to that have expired", need.Version)
			}
		case reads == 0:
			return fmt.Sprintf("its code has no %s", need.Title())
		case reads < need.Version:
			return fmt.Sprintf("its code reads %s up to version %d, and not version %d", need.Title(), reads, need.Version)
		}
	}
	return ""
}

// Tally adds some subjects to a list that has one item for each kind. Its example is the first by name, so that it stays the same.
func Tally(list []*tesselv1.Unreadable, more *tesselv1.Unreadable) []*tesselv1.Unreadable {
	i := slices.IndexFunc(list, func(u *tesselv1.Unreadable) bool { return u.Kind == more.Kind })
	if i < 0 {
		return append(list, more)
	}
	list[i].Subjects += more.Subjects
	if more.Subject < list[i].Subject {
		list[i].Subject, list[i].Reason = more.Subject, more.Reason
	}
	return list
}
