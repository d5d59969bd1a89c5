package liveness

import (
	"cmp"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Code returns what each tractor ran when it was last heard, by its name. Of one that has not said, only the version is known, if that.
func (f *Fleet) Code() map[string]*tesselv1.Code {
	f.mu.RLock()
	defer f.mu.RUnlock()
	code := map[string]*tesselv1.Code{}
	for name, records := range f.byName {
		r := latest(records)
		code[name] = cmp.Or(r.code, &tesselv1.Code{Version: r.Version})
	}
	return code
}

// CodeOf returns what a tractor ran when it was last heard, or nil.
func (f *Fleet) CodeOf(name string) *tesselv1.Code {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if records := f.byName[name]; len(records) > 0 {
		return latest(records).code
	}
	return nil
}

// awaitsUpgrade reports whether a tractor holds its subject, and is too old to be served.
// It is silent because the site refuses it, so that must cost it no step.
func (r *record) awaitsUpgrade() bool { return r.Holds && version.TooOld(r.Version) }

// AwaitingUpgrade returns the tractors that hold their subjects and are too old to be served, by name.
// Each shard's leader reports its own, within a second of its election.
func (f *Fleet) AwaitingUpgrade() (list []*tesselv1.TractorStatus) {
	return f.list((*record).awaitsUpgrade)
}
