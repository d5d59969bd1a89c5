package config

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

// EnvPrefix starts the name of every environment variable that Tessel reads.
const EnvPrefix = "TESSEL_"

// Setting is a key that the environment or a flag can override.
type Setting struct {
	Key, Help string
	// Switch is true if the flag needs no value.
	Switch bool
	whole  bool
	set    func(string) error
}

// Flag is the name of the setting's flag.
func (s Setting) Flag() string { return strings.ReplaceAll(s.Key, "_", "-") }

// Variable is the name of the setting's environment variable.
func (s Setting) Variable() string { return EnvPrefix + strings.ToUpper(s.Key) }

// Flags holds the values given on a command line, by key.
type Flags map[string]string

// ServerSettings lists what can be overridden on a server.
func ServerSettings() []Setting { return new(Server).settings() }

// WorkerSettings lists what can be overridden on a worker.
func WorkerSettings() []Setting { return new(Worker).settings() }

func (p *Process) settings() []Setting {
	return append([]Setting{
		text("cluster", "the cluster's name", &p.Cluster),
		text("site", "the site's name", &p.Site),
		text("name", "this process's name", &p.Name),
		{Key: "servers", Help: "the site's servers, as NAME=HOST:PORT,...", set: members(&p.Servers)},
		{Key: "contacts", Help: "later servers to find the site through, as NAME=HOST:PORT,...", set: members(&p.Contacts)},
		number("shards", "how many shards the site has", &p.Shards),
		number("cache_mib", "the most memory for cached subjects (default: a quarter of the machine's, up to 4096)", &p.CacheMiB),
		app(&p.App),
		appEnv(&p.AppEnv),
		metricsListen(&p.MetricsListen),
		logLevel(&p.LogLevel),
	}, tlsSettings(&p.Credential, &p.Revocations)...)
}

func (s *Server) settings() []Setting {
	return append(slices.Concat(s.Process.settings(), s.historySettings(), s.archiveSettings()),
		text("data_dir", "the folder for this server's data", &s.DataDir),
		text("peer_listen", "where to listen for servers and workers", &s.PeerListen),
		text("peer_advertise", "the peer address that other servers are told", &s.PeerAdvertise),
		text("rack", "this server's rack", &s.Rack),
		text("room", "this server's room; no two replicas of a shard share one", &s.Room),
		toggle("far_room", "the room is distant, so it gets replicas but no leaders, subjects or witnesses", &s.FarRoom),
		text("api_listen", "where to listen for clients (default "+DefaultAPI+")", &s.APIListen),
		text("api_advertise", "the API address that clients are told", &s.APIAdvertise),
		apiHosts(&s.APIHosts),
		insecureNetwork(&s.InsecureNetwork),
	)
}

func app(field *string) Setting {
	return text("app", "a TypeScript or JavaScript file whose kinds to host", field)
}

func appEnv(field *[]string) Setting {
	return list("app_env", "the environment variables that the app gets, as NAME,PREFIX*,...", field)
}

func metricsListen(field *string) Setting {
	return text("metrics_listen", "where to serve probes and metrics to anyone, over plain HTTP", field)
}

func logLevel(field *slog.Level) Setting {
	return Setting{Key: "log_level", Help: "debug, info, warn or error", set: func(v string) error { return field.UnmarshalText([]byte(v)) }}
}

func insecureNetwork(field *bool) Setting {
	return toggle("insecure_network", "allow listening beyond loopback, unencrypted and unauthenticated", field)
}

func toggle(key, help string, field *bool) Setting {
	return Setting{Key: key, Help: help, Switch: true,
		set: func(v string) (err error) {
			*field, err = strconv.ParseBool(v)
			return err
		}}
}

func text(key, help string, field *string) Setting {
	return Setting{Key: key, Help: help, set: func(v string) error {
		*field = v
		return nil
	}}
}

func apiHosts(field *[]string) Setting {
	return list("api_hosts", "further names under which the HTTP API is reached, such as a proxy's, as NAME[:PORT],...", field)
}

func list(key, help string, field *[]string) Setting {
	return Setting{Key: key, Help: help, set: func(v string) error {
		*field = strings.Split(strings.ReplaceAll(v, " ", ""), ",")
		return nil
	}}
}

func number(key, help string, field *int) Setting {
	return Setting{Key: key, Help: help, whole: true, set: func(v string) (err error) {
		*field, err = strconv.Atoi(v)
		return err
	}}
}

func members(field *[]Member) func(string) error {
	return func(list string) error {
		*field = nil
		for item := range strings.SplitSeq(list, ",") {
			name, address, ok := strings.Cut(strings.TrimSpace(item), "=")
			if !ok {
				return fmt.Errorf("%q is not NAME=HOST:PORT", item)
			}
			*field = append(*field, Member{name, address})
		}
		return nil
	}
}

func override(settings []Setting, flags Flags) error {
	for _, key := range slices.Sorted(maps.Keys(flags)) {
		if !slices.ContainsFunc(settings, func(s Setting) bool { return s.Key == key }) {
			return fmt.Errorf("--%s is for another kind of process", Setting{Key: key}.Flag())
		}
	}
	for _, s := range settings {
		source := "--" + s.Flag()
		value, given := flags[s.Key]
		if !given {
			source, value = s.Variable(), os.Getenv(s.Variable())
		}
		if !given && value == "" {
			continue
		}
		if err := cmp.Or(checkText(value), s.set(value)); err != nil {
			return fmt.Errorf("%s: %w", source, err)
		}
	}
	return nil
}
