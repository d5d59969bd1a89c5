package server

import "github.com/tessel-freight/tessel/internal/node/config"

// go doc does not follow an alias. So `go test ./test/manual -update` copies each type into its alias's comment.

// Config holds a server's settings, which docs/reference/configuration.md describes.
//
//	type Config struct {
//		Process `yaml:",inline"`
//		DataDir string `yaml:"data_dir"`
//		// PeerListen defaults to this server's address in Servers.
//		PeerListen string `yaml:"peer_listen"`
//		// PeerAdvertise is the address that other servers are told. It defaults to
//		// this server's in Servers, or else to PeerListen.
//		PeerAdvertise string `yaml:"peer_advertise,omitempty"`
//		// APIListen defaults to 127.0.0.1:7411.
//		APIListen string `yaml:"api_listen"`
//		// APIAdvertise is the address that clients are told. It defaults to APIListen.
//		APIAdvertise string `yaml:"api_advertise"`
//		// APIHosts are further names, as NAME or NAME:PORT, under which the HTTP API is reached, such as a proxy's.
//		APIHosts []string `yaml:"api_hosts,omitempty"`
//		// InsecureNetwork allows listening beyond loopback with no credential, although
//		// traffic is then neither encrypted nor authenticated.
//		InsecureNetwork bool `yaml:"insecure_network"`
//		// Rack, if set, keeps a shard's replicas in different racks where that can be done.
//		Rack string `yaml:"rack,omitempty"`
//		// Room names this server's room. Once every server has one, no two replicas of a shard share a room.
//		Room string `yaml:"room,omitempty"`
//		// FarRoom says that the room is distant, so that it gets replicas but no leaders, subjects or witnesses.
//		FarRoom bool `yaml:"far_room,omitempty"`
//		// HistoryWait is how long a server may be silent before its history is rebuilt elsewhere. 0 means 15 minutes.
//		HistoryWait time.Duration `yaml:"history_wait,omitempty"`
//		// KeepHistory is how long entries are kept, such as "30d", once an operator has confirmed it. "" keeps them for good.
//		KeepHistory string `yaml:"keep_history,omitempty"`
//		// SegmentKiB is how much of a shard's entries is sealed at a time. 0 means 8 to 32 MiB.
//		SegmentKiB int `yaml:"segment_kib,omitempty"`
//		// Archive is where sealed history and backups go: file:///FOLDER or s3://BUCKET/PREFIX. "none" says that the site is meant to have no backup.
//		Archive string `yaml:"archive,omitempty"`
//		// LocalHistoryMiB bounds the sealed history that stays on this server once it is archived. 0 keeps all.
//		LocalHistoryMiB int `yaml:"local_history_mib,omitempty"`
//		// ContinuousBackup keeps a backup in the archive that is seconds old. nil means true if there is an archive.
//		ContinuousBackup *bool `yaml:"continuous_backup,omitempty"`
//		// Sites names the cluster's other sites, whose requests this server forwards.
//		Sites map[string]Site `yaml:"sites,omitempty"`
//		// Targets names the outside systems that the built-in kind may call.
//		Targets map[string]Target `yaml:"targets,omitempty"`
//	}
type Config = config.Server

// Process is the part of Config that names the server and its site.
//
//	type Process struct {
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
type Process = config.Process

// Member is one of a site's servers.
//
//	type Member struct {
//		Name string `yaml:"name"`
//		// Address is the host:port at which other servers and workers reach it.
//		Address string `yaml:"address"`
//	}
type Member = config.Member

// Site is another site of the cluster.
//
//	type Site struct {
//		Servers  []Member `yaml:"servers"`
//		Contacts []Member `yaml:"contacts,omitempty"`
//		Shards   int      `yaml:"shards,omitempty"`
//		// Host lets that site's subjects be moved to this server, as SITE.NAME.
//		Host bool `yaml:"host,omitempty"`
//	}
type Site = config.Site

// Target is an outside system that the built-in kind may call.
//
//	type Target struct {
//		URL string `yaml:"url"`
//		// System is the id that the outside system states in each answer. Without it, the system is known only by its URLs.
//		System string `yaml:"system,omitempty"`
//		// KeyHome is the one site that may choose keys for it, or "each". A cluster of several sites needs it for chosen keys.
//		KeyHome string `yaml:"key_home,omitempty"`
//		// MovedFrom is a URL that the same system had before, so that calls which went there can be checked and repeated here.
//		MovedFrom string `yaml:"moved_from,omitempty"`
//		// CheckURL is asked about a call in doubt. Without it, only a late report
//		// or an operator settles one.
//		CheckURL string `yaml:"check_url,omitempty"`
//		// StopURL is told to give up work that is cancelled after it was accepted.
//		StopURL string `yaml:"stop_url,omitempty"`
//		// Timeout is how long a call may go unanswered before it is in doubt.
//		// It defaults to a minute.
//		Timeout time.Duration `yaml:"timeout,omitempty"`
//		// MinCalls is how many calls at once each of its destinations can surely take from each host.
//		MinCalls int `yaml:"min_calls,omitempty"`
//		// MaxCalls caps each host's calls at once to each of the target's destinations.
//		MaxCalls int `yaml:"max_calls,omitempty"`
//		// TotalCalls caps each host's calls at once to all of them together.
//		TotalCalls int `yaml:"total_calls,omitempty"`
//		// QuoteKey sends Idempotency-Key as a quoted string.
//		QuoteKey bool `yaml:"quote_key,omitempty"`
//		// ReuseConnections keeps a busy target's connections open between calls.
//		ReuseConnections bool `yaml:"reuse_connections,omitempty"`
//		// TryLater lists statuses, such as 503, that the target gives only if it did nothing.
//		TryLater []int `yaml:"try_later,omitempty"`
//		// CancelOn lists statuses, such as 400, that the target gives only if it did nothing and never will.
//		CancelOn []int `yaml:"cancel_on,omitempty"`
//		// DoubtOn lists statuses, such as 404, that the target may give though it has acted.
//		DoubtOn []int `yaml:"doubt_on,omitempty"`
//		// InsecurePassword allows a user and password in an http:// URL beyond loopback, although anyone on the way can read them.
//		InsecurePassword bool `yaml:"insecure_password,omitempty"`
//		// Repeat is "never", which is the default, "deduplicated" or "harmless".
//		Repeat string `yaml:"repeat,omitempty"`
//		// RemembersKeys is how long a target that is deduplicated surely drops the repeats of a key.
//		RemembersKeys time.Duration `yaml:"remembers_keys,omitempty"`
//		// StartsOffline has a tractor, and no server, call it with no link and no lease.
//		StartsOffline bool `yaml:"starts_offline,omitempty"`
//		// ReportWithin lets it accept a call by a 202, and report later.
//		ReportWithin time.Duration `yaml:"report_within,omitempty"`
//		// AcceptedIsDone says that its 202 is as good as done.
//		AcceptedIsDone bool `yaml:"accepted_is_done,omitempty"`
//	}
type Target = config.Target
