package pki

import "time"

// FirstToExpire names the credential that ends first, among the process's own and those of the tractors and callers that are connected to it.
// Servers and workers speak for themselves, since their links outlast a renewal. A caller's that was issued for under WarnBefore is meant to end.
func (k *Keys) FirstToExpire() (holder Identity, ends time.Time) {
	ring := k.current.Load()
	holder, ends = ring.identity, ring.own.Leaf.NotAfter
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, certificate := range k.open {
		if !certificate.NotAfter.Before(ends) {
			continue
		}
		id, err := identityOf(certificate)
		shortLived := certificate.NotAfter.Sub(certificate.NotBefore) < WarnBefore
		if err == nil && id.Role != Server && id.Role != Worker && (id.Role == Tractor || !shortLived) {
			holder, ends = id, certificate.NotAfter
		}
	}
	return holder, ends
}
