package gateway

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
)

// origins keeps other sites' pages from using a browser to reach the API.
// The content type cannot do that job, since any is accepted.
type origins struct {
	// own and published are as Config's Addresses and Hosts. keys name more hosts, and may be nil.
	own, published []string
	keys           *pki.Keys
}

func (o origins) check(r *http.Request) *tesselv1.Refusal {
	// A page can point its own name at this address. Its reads then look like curl's, but for the name.
	// Probes give any name, and learn nothing.
	if !o.answersTo(r.Host) && !isProbe(r) {
		return refusal.New(refusal.Forbidden, "this process does not answer to the name %.100q; if it should, add that to its setting api_hosts", hostname(r.Host))
	}
	asWrite := http.Request{Method: http.MethodPost, Host: r.Host, URL: r.URL, Header: r.Header}
	if new(http.CrossOriginProtection).Check(&asWrite) != nil && !opensConsole(r) && !o.proxied(r) {
		return refusal.New(refusal.Forbidden, "a browser may not call the API from another origin; behind a proxy, add the proxy's NAME or NAME:PORT to the setting api_hosts")
	}
	return nil
}

// answersTo reports whether a Host header is one that no stranger can point here.
func (o origins) answersTo(host string) bool {
	name := hostname(host)
	if _, err := netip.ParseAddr(name); err == nil || name == "" || name == "localhost" || strings.HasSuffix(name, ".localhost") {
		return true
	}
	same := func(known string) bool { return hostname(known) == name }
	return slices.ContainsFunc(o.own, same) || slices.ContainsFunc(o.published, same) || o.keys.Names(name)
}

// proxied reports whether a request is from a page that a known proxy published. A proxy may
// replace Host, and over plain HTTP a browser gives nothing but Origin to compare that with.
func (o origins) proxied(r *http.Request) bool {
	origin, err := url.Parse(r.Header.Get("Origin"))
	return err == nil && r.Header.Get("Sec-Fetch-Site") == "" &&
		slices.ContainsFunc(o.published, func(host string) bool { return strings.EqualFold(host, origin.Host) })
}

func hostname(host string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
}
