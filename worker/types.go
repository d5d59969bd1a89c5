package worker

import "github.com/tessel-freight/tessel/internal/node/config"

// go doc does not follow an alias. So `go test ./test/manual -update` copies each type into its alias's comment.

// Config holds a worker's settings, which docs/reference/configuration.md describes.
//
//	type Config struct {
//		// Cluster must be the same on every process, and never changes.
//		Cluster string `yaml:"cluster"`
//		// Site is the first part of the id of every subject here.
//		Site string `yaml:"site"`
//		// Name is unique among the site's processes.
//		Name string `yaml:"name"`
//		// Servers lists the site's founding servers, alike on every process and for
//		// good. A server that is not among them joins the site when it starts.
//		Servers []Member `yaml:"servers"`
//		// Contacts lists later servers to find the site through, if no founder is left.
//		Contacts []Member `yaml:"contacts,omitempty"`
//		// Shards is fixed when the site is founded. 0 means the site's number, or the default for a new site.
//		Shards int `yaml:"shards,omitempty"`
//		// Credential is the path of this process's credential, and turns TLS on.
//		// Revocations is that of the cluster's list of revoked ones.
//		Credential  string `yaml:"credential,omitempty"`
//		Revocations string `yaml:"revocations,omitempty"`
//		// CacheMiB bounds what the process keeps in memory of its subjects. 0 means a share of the machine's memory.
//		CacheMiB int `yaml:"cache_mib,omitempty"`
//		// App is the path of an application in another language, whose kinds the process hosts too. See docs/typescript.md.
//		App string `yaml:"app,omitempty"`
//		// AppEnv names the environment variables that the app gets, beside the usual ones. A last * stands for any ending.
//		AppEnv []string `yaml:"app_env,omitempty"`
//		// MetricsListen, if set, is where probes and metrics are served to anyone, over plain HTTP.
//		MetricsListen string `yaml:"metrics_listen,omitempty"`
//		// LogLevel defaults to info.
//		LogLevel slog.Level `yaml:"log_level"`
//		// Log, if set, replaces the log on standard error, and LogLevel with it.
//		Log *slog.Logger `yaml:"-"`
//	}
type Config = config.Worker

// Member is one of a site's servers.
//
//	type Member struct {
//		Name string `yaml:"name"`
//		// Address is the host:port at which other servers and workers reach it.
//		Address string `yaml:"address"`
//	}
type Member = config.Member
