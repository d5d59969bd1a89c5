package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/pki"
)

const (
	// DefaultTractorAPI leaves the ports before it to the servers of a local cluster.
	DefaultTractorAPI = "127.0.0.1:7414"
	maxSpoolMiB       = 1 << 20
)

// Tractor holds a tractor's settings.
type Tractor struct {
	// Name is unique among the site's hosts.
	Name string `yaml:"name"`
	// Subject is the id of the one subject that the tractor carries.
	Subject string `yaml:"subject"`
	// Uplinks are the API addresses of servers of the subject's site.
	Uplinks []string `yaml:"uplinks"`
	DataDir string   `yaml:"data_dir"`
	// APIListen is where on-board software finds the API. It defaults to 127.0.0.1:7414.
	APIListen string `yaml:"api_listen"`
	// APIHosts are further names, as NAME or NAME:PORT, under which the HTTP API is reached, such as a proxy's.
	APIHosts []string `yaml:"api_hosts,omitempty"`
	// InsecureNetwork does not open the API, which needs its token, and TLS beyond loopback.
	InsecureNetwork bool `yaml:"insecure_network"`
	// Lease is for how long the tractor keeps its subject, and may start released
	// actions, without reaching the site. It defaults to 30 minutes.
	Lease time.Duration `yaml:"lease"`
	// SpoolMiB bounds what is recorded and not yet synced. It defaults to 256.
	SpoolMiB int `yaml:"spool_mib"`
	// Targets names the outside systems that the built-in kind may call.
	Targets map[string]Target `yaml:"targets,omitempty"`
	// Credential is the path of this process's credential, and turns TLS on.
	// Revocations is that of the cluster's list of revoked ones.
	Credential  string `yaml:"credential,omitempty"`
	Revocations string `yaml:"revocations,omitempty"`
	// App is the path of an application in another language, whose kinds the process hosts too. See docs/typescript.md.
	App string `yaml:"app,omitempty"`
	// AppEnv names the environment variables that the app gets, beside the usual ones. A last * stands for any ending.
	AppEnv []string `yaml:"app_env,omitempty"`
	// MetricsListen, if set, is where probes and metrics are served to anyone, over plain HTTP.
	MetricsListen string `yaml:"metrics_listen,omitempty"`
	// LogLevel defaults to info.
	LogLevel slog.Level `yaml:"log_level"`
	// Log, if set, replaces the log on standard error, and LogLevel with it.
	Log *slog.Logger `yaml:"-"`
}

// LoadTractor is LoadServer for a tractor.
func LoadTractor(path string, flags Flags) (Tractor, error) {
	var t Tractor
	if err := load(path, flags, &t, &t.DataDir, &t.Credential, &t.Revocations, &t.App); err != nil {
		return t, err
	}
	return t.Complete()
}

// Complete returns the settings with their defaults filled in, or every mistake in them.
func (t Tractor) Complete() (Tractor, error) {
	t.APIListen, t.Lease = cmp.Or(t.APIListen, DefaultTractorAPI), cmp.Or(t.Lease, limits.TractorLease)
	t.SpoolMiB = cmp.Or(t.SpoolMiB, limits.SpoolBytes>>20)
	_, badSubject := subject.Parse(t.Subject)
	mistakes := []error{checkLabel("name", t.Name), badSubject, checkListen("api_listen", t.APIListen, true), checkHosts(t.APIHosts), checkAppEnv(t.AppEnv), checkMetricsListen(t.MetricsListen)}
	if t.DataDir == "" {
		mistakes = append(mistakes, errors.New("data_dir is not set"))
	}
	if len(t.Uplinks) == 0 {
		mistakes = append(mistakes, errors.New("uplinks lists no server"))
	}
	for _, address := range t.Uplinks {
		mistakes = append(mistakes, checkReachable("an uplink", address))
	}
	if t.Lease < limits.MinTractorLease || t.Lease > limits.MaxTractorLease {
		mistakes = append(mistakes, fmt.Errorf("lease is %v; it must be from %v to %v", t.Lease, limits.MinTractorLease, limits.MaxTractorLease))
	}
	if t.SpoolMiB < 1 || t.SpoolMiB > maxSpoolMiB {
		mistakes = append(mistakes, fmt.Errorf("spool_mib is %d; it must be from 1 to %d", t.SpoolMiB, maxSpoolMiB))
	}
	mistakes = append(mistakes, checkTLS(t.TLSFiles(), pki.Identity{Role: pki.Tractor, Name: t.Name, Subject: t.Subject}))
	var badTargets error
	t.Targets, badTargets = completeTargets(t.Targets)
	return t, errors.Join(append(mistakes, badTargets)...)
}

// Logger returns the log that the settings ask for.
func (t Tractor) Logger() *slog.Logger { return Process{LogLevel: t.LogLevel, Log: t.Log}.Logger() }

// Redacted returns the settings with the passwords in their URLs hidden.
func (t Tractor) Redacted() Tractor {
	t.Targets = Server{Targets: t.Targets}.Redacted().Targets
	return t
}

// TractorSettings lists what can be overridden on a tractor.
func TractorSettings() []Setting { return new(Tractor).settings() }

func (t *Tractor) settings() []Setting {
	return append([]Setting{
		text("name", "this tractor's name", &t.Name),
		text("subject", "the subject that it carries, as SITE/KIND/NAME", &t.Subject),
		list("uplinks", "API addresses of the site's servers, as HOST:PORT,...", &t.Uplinks),
		text("data_dir", "the folder for its spool", &t.DataDir),
		text("api_listen", "where to listen for on-board software (default "+DefaultTractorAPI+")", &t.APIListen),
		apiHosts(&t.APIHosts),
		toggle("insecure_network", "does not open the API, which needs its token, and TLS beyond loopback", &t.InsecureNetwork),
		duration("lease", "how long it keeps its subject without reaching the site (default 30m)", &t.Lease),
		number("spool_mib", "how much it may record before it syncs (default 256)", &t.SpoolMiB),
		app(&t.App),
		appEnv(&t.AppEnv),
		metricsListen(&t.MetricsListen),
		logLevel(&t.LogLevel),
	}, tlsSettings(&t.Credential, &t.Revocations)...)
}
