package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func example(t *testing.T) string {
	text, err := os.ReadFile("../../../server/tessel.yaml")
	require.NoError(t, err)
	return string(text)
}

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "tessel.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestExampleLoadsHoweverItWasSaved(t *testing.T) {
	plain := example(t)
	for _, text := range []string{plain, "\ufeff" + plain, "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"), "---\n" + plain} {
		path := write(t, text)
		got, err := LoadServer(path, nil)
		require.NoError(t, err)
		require.Equal(t, Server{
			Process: Process{Cluster: "freight", Site: "yard", Name: "s1",
				Servers: []Member{{"s1", "127.0.0.1:7421"}, {"s2", "127.0.0.1:7422"}, {"s3", "127.0.0.1:7423"}}},
			DataDir:    filepath.Join(filepath.Dir(path), "data", "s1"),
			PeerListen: "127.0.0.1:7421", APIListen: DefaultAPI, APIAdvertise: DefaultAPI,
			Targets: map[string]Target{"crane": {URL: "http://127.0.0.1:7400/move", CheckURL: "http://127.0.0.1:7400/check", Timeout: 20 * time.Second}},
		}, got)
	}
}

func TestPrintedSettingsLoadAgain(t *testing.T) {
	first, err := LoadServer(write(t, example(t)), Flags{"log_level": "warn", "shards": "8"})
	require.NoError(t, err)
	text, err := Format(first)
	require.NoError(t, err)
	second, err := LoadServer(write(t, string(text)), nil)
	require.NoError(t, err)
	require.Equal(t, first, second)
}

func TestFlagsOutrankTheEnvironmentWhichOutranksTheFile(t *testing.T) {
	t.Setenv("TESSEL_NAME", "s2")
	t.Setenv("TESSEL_LOG_LEVEL", "debug")
	t.Setenv("TESSEL_SERVERS", "s1=localhost:1, s2=localhost:2, s3=[::1]:3")
	got, err := LoadServer(write(t, example(t)), Flags{"name": "s3"})
	require.NoError(t, err)
	require.Equal(t, "[::1]:3", got.PeerListen)
	require.Equal(t, slog.LevelDebug, got.LogLevel)
	require.Equal(t, "freight", got.Cluster)

	t.Setenv("TESSEL_SHARDS", "many")
	_, err = LoadServer("", nil)
	require.ErrorContains(t, err, "TESSEL_SHARDS")
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"site: yard", "sight: yard", `line 6: unknown key "sight"`},
		{"check_url:", "check:", `line 38: unknown key "check"`},
		{"site: yard", "site: yard\nsite: dock", `line 7: mapping key "site" already defined`},
		{"site: yard", "site: a/b", `site "a/b" must be`},
		{"name: s1\n", "name: s9\n", `"s9" is not among the servers`},
		{"name: s3", "name: s2", "repeats"},
		{`  - {name: s3, address: "127.0.0.1:7423"}`, "", "at least 3"},
		{":7422", "", "must be host:port"},
		{"data_dir: data/s1", "", "data_dir is not set"},
		{"20s", "20", "line 40"},
		{"20s", "-1s", "negative"},
		{"http://127.0.0.1:7400/move", "crane/move", "http:// or https://"},
		{"127.0.0.1:7400/move", ":7400/move", "URL with a host"},
		{"check_url:", "total_calls: 1\n    min_calls: 2\n    check_url:", "nor below its min_calls"},
		{"check_url:", "max_calls: -1\n    check_url:", "must not be negative"},
		{"check_url:", "max_calls: 1\n    min_calls: 2\n    check_url:", "nor the first above the second"},
		{"check_url:", "doubt_on: [200]\n    check_url:", "only statuses from 300 to 599"},
		{"check_url:", "doubt_on: [404]\n    cancel_on: [404]\n    check_url:", "in neither its try_later nor its cancel_on"},
		{"check_url:", "cancel_on: [502]\n    check_url:", "only statuses from 400 to 499"},
		{"check_url:", "cancel_on: [404]\n    try_later: [404]\n    check_url:", "not in its try_later"},
		{"check_url:", "try_later: [200]\n    check_url:", "only statuses from 300 to 599"},
		{"check_url:", "repeat: always\n    check_url:", "must be never, deduplicated or harmless"},
		{"check_url:", "repeat: deduplicated\n    check_url:", "needs remembers_keys"},
		{"check_url:", "remembers_keys: 1h\n    check_url:", "only for repeat: deduplicated"},
		{"check_url:", "system: http://cranes\n    check_url:", "it is an id, and no address"},
		{"check_url:", "key_home: each site\n    check_url:", "it is a site, or"},
		{"7400/check", "74000/check", "the port in the check_url"},
		{"log_level: info", "cache_mib: 2", "cache_mib is 2; it must be from 16"},
		{"log_level: info", "cache_mib: 512.5", "cache_mib must be a whole number"},
		{"log_level: info", "sites: {dock: {shards: 010}}", "shards must be a whole number"},
		{"log_level: info", "log_level: loud", `"loud"`},
		{"log_level: info", "---\nlog_level: info", "more than one"},
	} {
		_, err := LoadServer(write(t, strings.Replace(example(t), c.old, c.new, 1)), nil)
		require.ErrorContains(t, err, c.want)
	}
}

func TestListeningBeyondLoopbackMustBeAskedFor(t *testing.T) {
	path := write(t, example(t))
	for _, key := range []string{"api_listen", "peer_listen"} {
		for _, address := range []string{":7411", "0.0.0.0:7411", "[::]:7411", "192.0.2.1:7411", "localhost.example:7411"} {
			flags := Flags{key: address, "api_advertise": "s1.example:7411"}
			_, err := LoadServer(path, flags)
			require.ErrorContains(t, err, "insecure_network: true")
			flags["insecure_network"] = "true"
			_, err = LoadServer(path, flags)
			require.NoError(t, err)
		}
	}
	_, err := LoadServer(path, Flags{"servers": "s1=192.0.2.1:1,s2=192.0.2.2:1,s3=192.0.2.3:1"})
	require.ErrorContains(t, err, "insecure_network: true")
	_, err = LoadServer(path, Flags{"api_listen": ":7411", "insecure_network": "true"})
	require.ErrorContains(t, err, "api_advertise")
}

func TestPublishedHostsAreNamesNotURLs(t *testing.T) {
	path := write(t, example(t))
	settings, err := LoadServer(path, Flags{"api_hosts": "tessel.example, proxy:8080"})
	require.NoError(t, err)
	require.Equal(t, []string{"tessel.example", "proxy:8080"}, settings.APIHosts)
	for _, bad := range []string{"https://tessel.example", "tessel.example/yard", "*", "a,", "a:0", ":80"} {
		_, err := LoadServer(path, Flags{"api_hosts": bad})
		require.ErrorContains(t, err, "api_hosts takes", bad)
	}
}

func TestWorkerSettings(t *testing.T) {
	shared, _, _ := strings.Cut(example(t), "data_dir")
	_, err := LoadWorker(write(t, shared), Flags{"name": "w1"})
	require.NoError(t, err)
	_, err = LoadWorker(write(t, shared), nil)
	require.ErrorContains(t, err, "belongs to a server")
	_, err = LoadWorker(write(t, example(t)), nil)
	require.ErrorContains(t, err, `unknown key "data_dir"`)
}

func TestRedactedHidesPasswordsInACopy(t *testing.T) {
	s := Server{Targets: map[string]Target{"crane": {URL: "http://me:secret@localhost/move"}}}
	require.Equal(t, Target{URL: "http://me:xxxxx@localhost/move"}, s.Redacted().Targets["crane"])
	require.Contains(t, s.Targets["crane"].URL, "secret")
}

func TestAPasswordWithAURLsOwnCharactersIsNeverShown(t *testing.T) {
	for _, password := range []string{"#secret", "80#secret", "80/secret", "80?secret", "se@cret", "secret%23"} {
		s := Server{Targets: map[string]Target{"crane": {URL: "http://me:" + password + "@localhost/move"}}}
		require.Equal(t, "http://me:xxxxx@localhost/move", s.Redacted().Targets["crane"].URL)
	}
	err := checkURL("crane", "url", "http://me:80#secret@localhost/move")
	require.ErrorContains(t, err, "write # as %23")
	require.NotContains(t, err.Error(), "secret")
}

func TestASettingIsTakenAsTypedOrRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		"targets: {crane: {max_calls: 125e-1}}":  "max_calls must be a whole",
		"targets: {crane: {max_calls: 010}}":     "max_calls must be a whole",
		"targets: {crane: {try_later: [503.1]}}": "try_later must be a whole",
		"targets: {crane: {report_within: }}":    "report_within has no value",
		"rack: r1\u00a0":                         "rack: it has the invisible",
		"data_dir: “/srv”":                       "data_dir: it is in curly",
		"data_dir: ~/data":                       "data_dir: ~ is not",
	} {
		_, err := LoadServer(write(t, text), nil)
		require.ErrorContains(t, err, want)
	}
	_, err := LoadServer("", Flags{"rack": "r1\r"})
	require.ErrorContains(t, err, "--rack: it has the invisible")
}

func TestNoTokenInAURLIsShown(t *testing.T) {
	for _, url := range []string{"http://h/move?token=secret", "http://secret@h/move", "http://secret:@h/", "http://h:1/?as=a@b&token=secret"} {
		require.NotContains(t, redact(url), "secret")
	}
}

func TestAPlaceholderIsRefused(t *testing.T) {
	for _, value := range []string{
		"http://h/?t=${T}", "http://h/$TERMINAL/move", "http://h/?t=$token", "http://u:$word@h/", "http://$host/", "http://h/$(cat t)", "http://h/{{ t }}", "$URL",
	} {
		_, err := LoadServer(write(t, "targets: {crane: {url: '"+value+"'}}"), nil)
		require.ErrorContains(t, err, "line 1: targets.crane.url: no variable is filled in", value)
	}
	_, err := LoadTractor("", Flags{"data_dir": "/srv/$site/data"})
	require.ErrorContains(t, err, "--data-dir: no variable is filled in")
	for _, value := range []string{"http://h/$batch?$format=json&$top=1", "http://h/?t=%24T", "http://u:pa$$word@h/"} {
		require.NoError(t, checkText(value))
	}
}

func TestAppEnvTakesOnlyNames(t *testing.T) {
	_, err := LoadWorker(write(t, "app_env: [CRANE_URL, GATE_*, KEY=secret]"), nil)
	require.ErrorContains(t, err, "entry 3 of app_env")
	require.NotContains(t, err.Error(), "secret")
}
