package edge

import (
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// go doc does not follow an alias. So `go test ./test/manual -update` copies each type into its alias's comment.

// Config holds a tractor's settings, which docs/reference/tractors.md describes.
//
//	type Config struct {
//		// Name is unique among the site's hosts.
//		Name string `yaml:"name"`
//		// Subject is the id of the one subject that the tractor carries.
//		Subject string `yaml:"subject"`
//		// Uplinks are the API addresses of servers of the subject's site.
//		Uplinks []string `yaml:"uplinks"`
//		DataDir string   `yaml:"data_dir"`
//		// APIListen is where on-board software finds the API. It defaults to 127.0.0.1:7414.
//		APIListen string `yaml:"api_listen"`
//		// APIHosts are further names, as NAME or NAME:PORT, under which the HTTP API is reached, such as a proxy's.
//		APIHosts []string `yaml:"api_hosts,omitempty"`
//		// InsecureNetwork does not open the API, which needs its token, and TLS beyond loopback.
//		InsecureNetwork bool `yaml:"insecure_network"`
//		// Lease is for how long the tractor keeps its subject, and may start released
//		// actions, without reaching the site. It defaults to 30 minutes.
//		Lease time.Duration `yaml:"lease"`
//		// SpoolMiB bounds what is recorded and not yet synced. It defaults to 256.
//		SpoolMiB int `yaml:"spool_mib"`
//		// Targets names the outside systems that the built-in kind may call.
//		Targets map[string]Target `yaml:"targets,omitempty"`
//		// Credential is the path of this process's credential, and turns TLS on.
//		// Revocations is that of the cluster's list of revoked ones.
//		Credential  string `yaml:"credential,omitempty"`
//		Revocations string `yaml:"revocations,omitempty"`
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
type Config = config.Tractor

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

// Tractor is a running tractor, which is safe for concurrent use. Its methods Send, Track
// and Await take on-board requests without the network in between.
//
//	// Await returns what became of a provisional receipt, even one from before a
//	// reboot: the receipt as saved, or one that is REJECTED. A failure becomes retryable if the request was queued too. It waits for a link,
//	// and is refused as unavailable once the tractor is closed.
//	func (t *Tractor) Await(ctx context.Context, receipt *tesselv1.Receipt) (*tesselv1.Receipt, error)
//
//	// Close stops the tractor as a crash would. It keeps its subject.
//	func (t *Tractor) Close() error
//
//	// Failed delivers the error after which the tractor cannot go on, such as a lost disk.
//	func (t *Tractor) Failed() <-chan error
//
//	// Send runs a request and returns its first answer. If that is a refusal, it is also the error.
//	// A request without an id is given one, which an answer that is not final names. req is copied, and may be reused at once.
//	func (t *Tractor) Send(ctx context.Context, req *tesselv1.SendRequest) (*tesselv1.Receipt, error)
//
//	// Status says how the tractor stands.
//	func (t *Tractor) Status() Status
//
//	// Stop gives back the releases that have not started, waits up to a minute for the calls under way, and then closes the tractor.
//	// So it puts nothing in doubt. The tractor keeps its subject.
//	func (t *Tractor) Stop() error
//
//	// Track runs a request without blocking. done gets its first answer and, if that
//	// has a ProvisionalRun, later the verdict, unless the tractor is closed first. done must not block. req is copied.
//	// As with Send, a request without an id is given one. An answer that is not final names it, and so does the verdict.
//	func (t *Tractor) Track(req *tesselv1.SendRequest, done func(*tesselv1.Receipt))
type Tractor = edge.Tractor

// Status is how a tractor stands.
//
//	type Status struct {
//		// Holds says that it runs its subject, and Online that it has a link.
//		Holds, Online bool
//		// Position is that of its newest entry, and Saved that of the newest one that is saved.
//		Position, Saved uint64
//		// Backlog counts the entries that await a verdict, and BacklogBytes all that is left to sync.
//		Backlog      uint64
//		BacklogBytes int64
//		// ActionsWait is for how much longer it starts no action, because an earlier run still may.
//		ActionsWait time.Duration
//	}
type Status = edge.Status
