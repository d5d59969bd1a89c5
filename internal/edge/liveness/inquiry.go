package liveness

import "github.com/tessel-freight/tessel/internal/core/pb"

// LinkedTo names the server that a lifetime of a tractor is linked to, or is "".
func (f *Fleet) LinkedTo(name string, boot uint64) string {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if r := f.lookUp(name, boot); r != nil && r.linked(f.clock.Uptime()) {
		return r.server
	}
	return ""
}

// OnInquiry says how to ask a tractor that is linked to this server. Call it before the mesh starts.
func (f *Fleet) OnInquiry(inquire func(_ *pb.Inquiry, done func(has bool))) { f.inquire = inquire }

// Inquire asks a tractor that is linked to this server whether it may have a request. done must not block, and may never be called.
func (f *Fleet) Inquire(inquiry *pb.Inquiry, done func(has bool)) {
	if f.inquire != nil {
		f.inquire(inquiry, done)
	}
}
