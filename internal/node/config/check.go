package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/sender"
	"github.com/tessel-freight/tessel/internal/pki"
)

const (
	minServers    = 3
	leastCacheMiB = 16
	mostCacheMiB  = 1 << 20
)

// CheckWorker reports every mistake in a worker's settings.
func CheckWorker(w Worker) error {
	if w.self() != nil {
		return errors.Join(w.check(), fmt.Errorf("name %q belongs to a server; a worker needs its own", w.Name))
	}
	return errors.Join(w.check(), checkTLS(w.TLSFiles(), pki.Identity{Role: pki.Worker, Name: w.Name, Site: w.Site}))
}

// Complete returns the settings with their defaults filled in, or every mistake in them.
func (s Server) Complete() (Server, error) {
	mistakes := []error{s.check(), checkTLS(s.TLSFiles(), pki.Identity{Role: pki.Server, Name: s.Name, Site: s.Site})}
	anywhere := s.Credential != "" || s.InsecureNetwork
	if s.DataDir == "" {
		mistakes = append(mistakes, errors.New("data_dir is not set"))
	}
	if s.Room != "" {
		mistakes = append(mistakes, checkLabel("room", s.Room))
	} else if s.FarRoom {
		mistakes = append(mistakes, errors.New("far_room is set, and room is not"))
	}
	advertised := s.PeerListen
	if self := s.self(); self != nil {
		s.PeerListen, advertised = cmp.Or(s.PeerListen, self.Address), self.Address
	}
	if s.PeerListen != "" {
		mistakes = append(mistakes, cmp.Or(checkListen("peer_listen", s.PeerListen, anywhere), checkReachable("peer_advertise", cmp.Or(s.PeerAdvertise, advertised))))
	} else if s.Name != "" {
		mistakes = append(mistakes, fmt.Errorf("name %q is not among the servers; to join the site as a new server, set peer_listen", s.Name))
	}
	for _, name := range slices.Sorted(maps.Keys(s.Sites)) {
		site := s.Sites[name]
		other := Process{Cluster: s.Cluster, Site: name, Name: s.Site + "." + s.Name, Servers: site.Servers, Contacts: site.Contacts, Shards: site.Shards}
		if err := other.check(); err != nil {
			mistakes = append(mistakes, fmt.Errorf("sites: %s: %w", name, err))
		}
	}
	s.APIListen = cmp.Or(s.APIListen, DefaultAPI)
	s.APIAdvertise = cmp.Or(s.APIAdvertise, s.APIListen)
	mistakes = append(mistakes, cmp.Or(checkListen("api_listen", s.APIListen, anywhere), checkReachable("api_advertise", s.APIAdvertise)), checkHosts(s.APIHosts))

	if s.HasArchive() {
		s.ContinuousBackup = cmp.Or(s.ContinuousBackup, new(true))
	}

	var badTargets error
	s.Targets, badTargets = completeTargets(s.Targets)
	return s, errors.Join(append(mistakes, badTargets, s.checkArchive(), s.checkHistory())...)
}

func completeTargets(targets map[string]Target) (_ map[string]Target, mistakes error) {
	targets = maps.Clone(targets)
	for _, name := range slices.Sorted(maps.Keys(targets)) {
		target := targets[name]
		target.Timeout = cmp.Or(target.Timeout, DefaultTimeout)
		targets[name] = target
		mistakes = errors.Join(mistakes, target.check(name))
	}
	return targets, mistakes
}

func (p Process) self() *Member {
	if i := slices.IndexFunc(p.Servers, func(m Member) bool { return m.Name == p.Name }); i >= 0 {
		return &p.Servers[i]
	}
	return nil
}

func (p Process) check() error {
	mistakes := []error{checkLabel("cluster", p.Cluster), checkLabel("site", p.Site), checkLabel("name", p.Name), checkAppEnv(p.AppEnv), checkMetricsListen(p.MetricsListen)}
	if len(p.Servers) < minServers {
		mistakes = append(mistakes, fmt.Errorf("servers lists %d; a site needs at least %d", len(p.Servers), minServers))
	}
	all := slices.Concat(p.Servers, p.Contacts)
	for i, m := range all {
		mistakes = append(mistakes, checkLabel("a server's name", m.Name), checkReachable(fmt.Sprintf("the address of server %q", m.Name), m.Address))
		if slices.ContainsFunc(all[:i], func(o Member) bool { return o.Name == m.Name || o.Address == m.Address }) {
			mistakes = append(mistakes, fmt.Errorf("server %q repeats an earlier server's name or address", m.Name))
		}
	}
	if p.Shards < 0 || p.Shards > limits.Shards {
		mistakes = append(mistakes, fmt.Errorf("shards is %d; it must be from 1 to %d", p.Shards, limits.Shards))
	}
	if p.CacheMiB != 0 && (p.CacheMiB < leastCacheMiB || p.CacheMiB > mostCacheMiB) {
		mistakes = append(mistakes, fmt.Errorf("cache_mib is %d; it must be from %d to %d", p.CacheMiB, leastCacheMiB, mostCacheMiB))
	}
	return errors.Join(mistakes...)
}

func checkLabel(key, label string) error {
	if label == "" {
		return fmt.Errorf("%s is not set", key)
	}
	return subject.CheckLabel(key, label)
}

func checkListen(key, address string, anywhere bool) error {
	host, err := hostOf(key, address)
	if err != nil || anywhere || strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback() {
		return err
	}
	return fmt.Errorf("%s %q reaches beyond loopback without TLS, so whoever can connect can read and write everything. "+
		"A server gets TLS from a credential (see tessel cluster init). To do without, set insecure_network: true", key, address)
}

// checkMetricsListen allows any host, since that port gives only counts, and is closed unless it is named.
func checkMetricsListen(address string) error {
	if address == "" {
		return nil
	}
	return checkListen("metrics_listen", address, true)
}

func checkReachable(key, address string) error {
	host, err := hostOf(key, address)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("%s must name a host that others can dial, not %q", key, address)
	}
	return err
}

func checkHosts(hosts []string) (mistakes error) {
	for _, host := range hosts {
		u, err := url.Parse("//" + host)
		if err != nil || u.Host != host || u.Hostname() == "" || strings.Contains(host, "*") || u.Port() != "" && !validPort(u.Port()) {
			mistakes = errors.Join(mistakes, fmt.Errorf("api_hosts takes NAME or NAME:PORT, with no scheme, path or wildcard, not %q", host))
		}
	}
	return mistakes
}

func hostOf(key, address string) (string, error) {
	host, port, _ := net.SplitHostPort(address)
	if !validPort(port) {
		return "", fmt.Errorf("%s must be host:port with a port from 1 to 65535, not %q", key, address)
	}
	return host, nil
}

func validPort(port string) bool {
	n, err := strconv.ParseUint(port, 10, 16)
	return err == nil && n != 0
}

func (t Target) check(name string) error {
	mistakes := []error{checkLabel("a target's name", name)}
	if t.URL != CounterURL {
		mistakes = append(mistakes, checkURL(name, "url", t.URL))
	} else if t.CheckURL != "" || t.StopURL != "" {
		mistakes = append(mistakes, fmt.Errorf("target %q is a counter, which has no check_url or stop_url", name))
	}
	if t.CheckURL != "" {
		mistakes = append(mistakes, checkURL(name, "check_url", t.CheckURL))
	}
	if t.StopURL != "" {
		mistakes = append(mistakes, checkURL(name, "stop_url", t.StopURL))
	}
	if t.StopURL != "" && t.ReportWithin == 0 {
		mistakes = append(mistakes, fmt.Errorf("target %q has a stop_url, which is only for one that accepts work; give it report_within", name))
	}
	if t.MovedFrom != "" {
		mistakes = append(mistakes, checkURL(name, "moved_from", t.MovedFrom))
	}
	if t.Timeout < 0 {
		mistakes = append(mistakes, fmt.Errorf("the timeout of target %q is negative", name))
	}
	if !(kind.Limits{MinCalls: t.MinCalls, MaxCalls: t.MaxCalls}).Valid() {
		mistakes = append(mistakes, fmt.Errorf("the min_calls and max_calls of target %q must not be negative, nor the first above the second", name))
	}
	if t.TotalCalls < 0 || t.TotalCalls > 0 && t.TotalCalls < t.MinCalls {
		mistakes = append(mistakes, fmt.Errorf("the total_calls of target %q must not be negative, nor below its min_calls", name))
	}
	if slices.ContainsFunc(t.TryLater, func(status int) bool { return status < 300 || status > 599 }) {
		mistakes = append(mistakes, fmt.Errorf("the try_later of target %q takes only statuses from 300 to 599", name))
	}
	if slices.ContainsFunc(t.CancelOn, func(status int) bool { return status < 400 || status > 499 || slices.Contains(t.TryLater, status) }) {
		mistakes = append(mistakes, fmt.Errorf("the cancel_on of target %q takes only statuses from 400 to 499 that are not in its try_later", name))
	}
	if slices.ContainsFunc(t.DoubtOn, func(status int) bool {
		return status < 300 || status > 599 || slices.Contains(t.TryLater, status) || slices.Contains(t.CancelOn, status)
	}) {
		mistakes = append(mistakes, fmt.Errorf("the doubt_on of target %q takes only statuses from 300 to 599 that are in neither its try_later nor its cancel_on", name))
	}
	if !t.InsecurePassword {
		mistakes = append(mistakes, checkPassword(name, "url", t.URL), checkPassword(name, "check_url", t.CheckURL), checkPassword(name, "stop_url", t.StopURL))
	}
	if _, known := Repeats[t.Repeat]; !known {
		mistakes = append(mistakes, fmt.Errorf("the repeat of target %q must be never, deduplicated or harmless, not %q", name, t.Repeat))
	}
	if err := kind.CheckReportWithin(t.ReportWithin); err != nil && t.ReportWithin != 0 {
		mistakes = append(mistakes, fmt.Errorf("the report_within of target %q: %w", name, err))
	}
	if err := (kind.System{Name: t.System, KeyHome: t.KeyHome}).CheckNames(); err != nil {
		mistakes = append(mistakes, fmt.Errorf("target %q: %w", name, err))
	}
	if deduplicated := Repeats[t.Repeat] == tesselv1.Repeat_DEDUPLICATED; !deduplicated && t.RemembersKeys != 0 {
		mistakes = append(mistakes, fmt.Errorf("target %q has remembers_keys, which is only for repeat: deduplicated", name))
	} else if err := kind.CheckWindow(t.RemembersKeys); deduplicated && err != nil {
		mistakes = append(mistakes, fmt.Errorf("target %q is deduplicated, so it needs remembers_keys, such as 24h: %w", name, err))
	}
	if t.AcceptedIsDone && t.ReportWithin != 0 {
		mistakes = append(mistakes, fmt.Errorf("target %q has both report_within and accepted_is_done, which say opposite things of a 202", name))
	}
	if t.StartsOffline && t.Repeat != "" && t.Repeat != "harmless" {
		mistakes = append(mistakes, fmt.Errorf("target %q starts offline, so its repeat can only be harmless", name))
	}
	return errors.Join(mistakes...)
}

func checkPassword(target, key, text string) error {
	if u, err := url.Parse(text); err == nil && sender.ExposesPassword(u) {
		return fmt.Errorf("the %s of target %q would send its password unencrypted, beyond loopback. Use https://, or give the target insecure_password: true", key, target)
	}
	return nil
}

// checkURL leaves the URL out of its error, since it may hold a password.
func checkURL(target, key, text string) error {
	if _, fragment, _ := strings.Cut(text, "#"); strings.Contains(fragment, "@") {
		return fmt.Errorf("the %s of target %q has a # before an @; in a password, write # as %%23", key, target)
	}
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return fmt.Errorf("the %s of target %q must be an http:// or https:// URL with a host", key, target)
	}
	if u.Port() != "" && !validPort(u.Port()) {
		return fmt.Errorf("the port in the %s of target %q must be from 1 to 65535", key, target)
	}
	return nil
}
