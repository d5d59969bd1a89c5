package liveness

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Code returns what each tractor ran when it was last heard, by its name. Of one that has not said, only the version is known, if that.
func (f *Fleet) Code() map[string]*tesselv1.Code {
	f.mu.RLock()
	defer f.mu.RUnlock()
	code := map[string]*tesselv1.Code{}
	for name, records := range f.byName {
		switch r := latest(records); {
		case r.code != nil:
			code[name] = r.code
		case r.server != "":
			code[name] = &tesselv1.Code{Version: version.Of(r.Version)}
		default:
			code[name] = new(tesselv1.Code)
		}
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
