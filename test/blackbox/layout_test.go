//go:build long && linux

package blackbox

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/test/blackbox/office"
)

const (
	// home is the site of the workers and the tractors.
	home = "yard"
	// The gentle tractor is only cut off, frozen and docked. The rough one is also stopped and taken over, and
	// its lease lapses. The forgetful one also loses its disk.
	gentle, rough, forgetful = "gentle", "rough", "forgetful"
	// The credentials of the operator, who makes most calls, and of someone who may only read.
	operator, onlooker = "operator", "onlooker"
	shards             = 6
	cluster            = "blackbox"
)

// layout says which processes there are, and where. docs/internals/black-box.md describes its file.
type layout struct {
	TLS bool
	// Office says that the processes are those of the application, and not of the tessel command.
	Office bool
	// Crane is the address at which the processes call this test. It listens there, or on CraneListen.
	Crane       string
	CraneListen string `yaml:"crane_listen"`
	// shaky, if set, is an address of their own for the targets that have outages, so that they can refuse connections.
	shaky string
	// Archive, if set, is the home site's. The site then keeps a continuous backup there, and little history of its own.
	Archive string
	// Skew bounds the difference between any two processes' wall clocks.
	Skew     time.Duration
	Sites    map[string][]place
	Workers  []string
	Tractors []place
}

type place struct{ Name, API, Peer string }

func siteOf(subject string) string { return strings.Split(subject, "/")[0] }

func kindOf(subject string) string { return strings.Split(subject, "/")[1] }

func nameOf(subject string) string { return filepath.Base(subject) }

func (l *layout) carriedBy(tractor string) string {
	if l.Office {
		return home + "/" + office.Desk + "/" + tractor
	}
	return home + "/log/" + tractor
}

// stationary names a site's subjects that no tractor carries.
func (l *layout) stationary(site string) []string {
	kinds := []string{"log"}
	if l.Office {
		kinds = append(kinds, office.Desk)
	}
	if site == home && len(l.Workers) > 0 {
		kinds = append(kinds, office.Clerk)
	}
	count := 12
	if site != home {
		count = 4
	}
	var subjects []string
	for i := range count {
		subjects = append(subjects, fmt.Sprint(site, "/", kinds[i%len(kinds)], "/box-", i))
	}
	return subjects
}

type object = map[string]any

// prepare writes NAME.yaml for each process and, with TLS, NAME.pem for each process and caller.
func (l *layout) prepare(tessel, dir string) {
	if l.TLS {
		l.issueCredentials(tessel, dir)
	}
	at, targets := office.Addresses{Steady: l.Crane, Shaky: cmp.Or(l.shaky, l.Crane)}, map[string]object{}
	for _, name := range office.Targets {
		targets[name] = object{"url": at.URL(name, "offer"), "check_url": at.URL(name, "check"), "timeout": office.Patience.String(), "key_home": "each"}
	}
	targets[office.Ledger]["repeat"], targets[office.Sensor]["repeat"] = "deduplicated", "harmless"
	targets[office.Ledger]["remembers_keys"] = "24h"
	targets[office.Hoist]["reuse_connections"], targets[office.Ledger]["reuse_connections"] = true, true
	delete(targets[office.Sensor], "check_url")
	write := func(name string, config object) {
		config["name"] = name
		if l.TLS {
			config["credential"], config["revocations"] = name+".pem", "authority/revocations.pem"
		}
		text, err := json.MarshalIndent(config, "", "  ") // JSON is YAML.
		must(err)
		must(os.WriteFile(filepath.Join(dir, name+".yaml"), text, 0o600))
	}
	sites := object{}
	for site := range l.Sites {
		sites[site] = object{"servers": l.members(site), "shards": shards, "host": true}
	}
	for site, servers := range l.Sites {
		for _, p := range servers {
			config := object{"cluster": cluster, "site": site, "servers": l.members(site), "shards": shards, "sites": sites,
				"targets": targets, "data_dir": p.Name, "api_listen": p.API, "api_advertise": p.API, "peer_advertise": p.Peer,
				// Tiny segments have faults meet every stage of sealing and repair.
				"segment_kib": 16}
			if site == home && l.Archive != "" {
				config["archive"], config["local_history_mib"], config["continuous_backup"] = l.Archive, 1, true
			}
			write(p.Name, config)
		}
	}
	for _, name := range l.Workers {
		write(name, object{"cluster": cluster, "site": home, "servers": l.members(home), "shards": shards})
	}
	for _, p := range l.Tractors {
		lease := "10s"
		if p.Name == gentle {
			lease = "30m"
		}
		write(p.Name, object{"subject": l.carriedBy(p.Name), "uplinks": l.apis(home), "lease": lease,
			"targets": targets, "data_dir": p.Name, "api_listen": p.API})
		giveAPIToken(filepath.Join(dir, p.Name))
	}
}

func (l *layout) members(site string) []object {
	var all []object
	for _, p := range l.Sites[site] {
		all = append(all, object{"name": p.Name, "address": p.Peer})
	}
	return all
}

func (l *layout) apis(site string) []string {
	var all []string
	for _, p := range l.Sites[site] {
		all = append(all, p.API)
	}
	return all
}

func (l *layout) issueCredentials(tessel, dir string) {
	run := func(args ...string) {
		cmd := exec.Command(tessel, append(args, "--dir", "authority")...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			panic(fmt.Sprintf("tessel %v: %v: %s", args, err, out))
		}
	}
	found := []string{"cluster", "init", "--cluster", cluster, "--operator", operator}
	made := map[string]string{operator: "operator.pem"}
	for site, servers := range l.Sites {
		var hosts []string
		for _, p := range servers {
			host, _, err := net.SplitHostPort(p.API)
			must(err)
			hosts, made[p.Name] = append(hosts, p.Name+"@"+host), filepath.Join(site, p.Name, "credential.pem")
		}
		found = slices.Concat(found, []string{"--site", site + "=" + strings.Join(hosts, ",")})
	}
	run(found...)
	for name, path := range made {
		must(os.Rename(filepath.Join(dir, "authority", path), filepath.Join(dir, name+".pem")))
	}
	run("credential", "issue", "read", onlooker)
	for _, name := range l.Workers {
		run("credential", "issue", "worker", name, "--site", home)
	}
	for _, p := range l.Tractors {
		run("credential", "issue", "tractor", p.Name, "--subject", l.carriedBy(p.Name), "--send-to", "*/*/*")
	}
}
