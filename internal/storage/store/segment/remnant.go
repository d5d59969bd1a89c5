package segment

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const remnantSuffix = ".remnant"

// Remnant is a segment of one server's own making: what it had of one that could not be fetched.
type Remnant struct {
	Info
	// Of is the hash of the logged segment that has the same entries, and more. If that is not certain it is zero, and nothing reads the remnant.
	Of Hash
}

// Name is the name of its file.
func (r Remnant) Name() string { return fmt.Sprintf("%s.%x%s", r.Info.Name(), r.Of[:], remnantSuffix) }

// ParseRemnant is the inverse of Name.
func ParseRemnant(name string) (r Remnant, ok bool) {
	rest := strings.TrimSuffix(name, remnantSuffix)
	dot := strings.LastIndexByte(rest, '.')
	of, err := hex.DecodeString(rest[dot+1:])
	copy(r.Of[:], of)
	r.Info, ok = ParseName(rest[:max(dot, 0)])
	return r, err == nil && ok && r.Name() == name
}

// KeepRemnant keeps a remnant until a logged segment has all its entries.
func (f *Folder) KeepRemnant(file File, of Hash) error {
	r := Remnant{file.Info, of}
	if err := f.put(f.fs.PathJoin(f.dir, r.Name()), file.Data); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.remnants[r] = of != Hash{}
	return nil
}

// Remnants lists those that may be read, in order.
func (f *Folder) Remnants() (all []Remnant) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for r, readable := range f.remnants {
		if readable {
			all = append(all, r)
		}
	}
	slices.SortFunc(all, func(a, b Remnant) int { return strings.Compare(a.Name(), b.Name()) })
	return all
}

// openRemnant is open for a segment that no log names.
func (f *Folder) openRemnant(part Info, use func(Source) error) error {
	all := f.Remnants()
	i := slices.IndexFunc(all, func(r Remnant) bool { return r.Info == part })
	if i < 0 {
		return ErrNotHere
	}
	err := f.lend(part, func(Info) string { return all[i].Name() }, use)
	if isDamage(err) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.remnants[all[i]] = false
	}
	return err
}

// RemoveRemnants deletes those within the entries of a segment.
func (f *Folder) RemoveRemnants(of Info) (err error) {
	var covered []Remnant
	f.mu.Lock()
	for r := range f.remnants {
		if of.Level == 0 && r.Shard == of.Shard && r.After >= of.After && r.Through <= of.Through {
			covered = append(covered, r)
			delete(f.remnants, r)
		}
	}
	f.mu.Unlock()
	for _, r := range covered {
		err = errors.Join(err, f.remove(f.fs.PathJoin(f.dir, r.Name())))
	}
	return err
}

// SetRemnants says how to list the remnants that other servers have.
func (r *Reader) SetRemnants(elsewhere func() []Remnant) { r.remnantsElsewhere.Store(&elsewhere) }

// remnants lists the known parts of a list's segments.
func (r *Reader) remnants(list List) (parts []Info) {
	all := r.Folder.Remnants()
	if elsewhere := r.remnantsElsewhere.Load(); elsewhere != nil {
		all = append(all, (*elsewhere)()...)
	}
	for _, part := range all {
		if whole := list.After(0, part.After, 1); len(whole) > 0 && whole[0].Hash == part.Of {
			parts = append(parts, part.Info)
		}
	}
	return parts
}

// readRemnants reports whether any remnant had the next entries.
func (j *journal) readRemnants() bool {
	before := j.after
	for _, part := range j.remnants(j.list) {
		if !j.done() {
			_ = j.search([]Info{part}) // The caller has the whole segment's error.
		}
	}
	return j.after > before
}

// forFeed returns the segment that has the entry after a number, or else a remnant of it. A feed cannot wait to see whether the whole comes.
func (r *Reader) forFeed(list List, whole Info, after uint64) Info {
	if !r.Folder.Has(whole) {
		for _, part := range r.remnants(list) {
			if part.After <= after && after < part.Through {
				return part
			}
		}
	}
	return whole
}
