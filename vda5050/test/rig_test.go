//go:build long

package test

import (
	"bufio"
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/vda5050/internal/gateway"
)

// patience bounds each wait for something that must happen. It is far above the longest gap between Tessel's tries.
const patience = 2 * time.Minute

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

// rig is a site of three with credentials, Mosquitto with passwords, and a gateway that reaches it by TLS.
type rig struct {
	testing.TB
	dir             string
	site            *devcluster.Cluster
	client          *client.Client
	broker, gateway *devcluster.Process
	// plain is where vehicles reach the broker, and listen is the gateway's address.
	plain, listen string
	uplink        *proxy
	settings      gateway.Config
}

func newRig(t testing.TB, reportWithin time.Duration, more map[string]config.Target) *rig {
	r := &rig{TB: t, dir: t.TempDir()}
	r.plain, r.listen = r.reserve(), r.reserve()
	secure := r.reserve()
	r.startBroker(secure)
	r.uplink = newProxy(t, secure)

	url := "http://site:sesame@" + r.listen
	targets := map[string]config.Target{"vehicles": {URL: url + "/order", CheckURL: url + "/check", StopURL: url + "/stop", System: "vda5050", ReportWithin: reportWithin}}
	for name, target := range more {
		targets[name] = target
	}
	var err error
	r.site, err = devcluster.Start(t.Context(), devcluster.Options{Dir: r.path("site"), TLS: true, Targets: targets, Adjust: devcluster.WithoutBackup})
	require.NoError(t, err)
	t.Cleanup(func() { _ = r.site.Close() })
	r.client, err = client.New(r.site.Addresses(), client.WithCredential(r.site.Credential))
	require.NoError(t, err)
	t.Cleanup(func() { _ = r.client.Close() })

	r.write("password", "\uFEFFsesame\r\n")
	r.settings = gateway.Config{
		Site: devcluster.Site, Servers: r.site.Addresses(), Credential: r.site.Credential, Listen: r.listen, PasswordFile: "password",
		Broker: gateway.Broker{URL: "mqtts://" + r.uplink.address, CA: "broker.crt", Username: "tessel", PasswordFile: "password"},
	}
	r.run("go", "build", "-o", r.path("tessel-vda5050"), "../cmd/tessel-vda5050")
	r.gateway = r.process("gateway", r.path("tessel-vda5050"), "--config", r.path("gateway.yaml"))
	r.restartGateway()
	return r
}

func (r *rig) startBroker(secure string) {
	// Go's own test certificate is for 127.0.0.1.
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	require.NoError(r, err)
	r.write("broker.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw})))
	r.write("broker.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	r.write("passwords", "tessel:sesame\nvehicle:wheels\n")
	r.run("mosquitto_passwd", "-U", r.path("passwords"))
	me, err := user.Current()
	require.NoError(r, err)
	port := func(address string) string { _, port, _ := net.SplitHostPort(address); return port }
	r.write("mosquitto.conf", fmt.Sprintf("user %s\npassword_file %s\nset_tcp_nodelay true\nlistener %s 127.0.0.1\nlistener %s 127.0.0.1\ncertfile %s\nkeyfile %s\n",
		me.Username, r.path("passwords"), port(r.plain), port(secure), r.path("broker.crt"), r.path("broker.key")))
	r.broker = r.process("broker", "mosquitto", "-c", r.path("mosquitto.conf"))
	require.NoError(r, r.broker.Start())
}

func (r *rig) restartGateway() {
	text, err := yaml.Marshal(r.settings)
	require.NoError(r, err)
	r.write("gateway.yaml", string(text))
	r.gateway.Kill()
	require.NoError(r, r.gateway.Start())
}

func (r *rig) path(name string) string { return filepath.Join(r.dir, name) }

func (r *rig) write(name, text string) {
	require.NoError(r, os.WriteFile(r.path(name), []byte(text), 0o600))
}

func (r *rig) run(program string, args ...string) {
	out, err := exec.Command(program, args...).CombinedOutput()
	require.NoError(r, err, "%s: %s", program, out)
}

func (r *rig) reserve() string {
	address, release, err := devcluster.ReservePort(0)
	require.NoError(r, err)
	r.Cleanup(release)
	return address
}

// process prepares another program than this one. A failed test shows the end of its log.
func (r *rig) process(name, program string, args ...string) *devcluster.Process {
	path, err := exec.LookPath(program)
	require.NoError(r, err)
	p := &devcluster.Process{Name: name, Args: args, LogPath: r.path(name + ".log"), Prepare: func(cmd *exec.Cmd) { cmd.Path, cmd.Args[0] = path, path }}
	r.Cleanup(func() {
		p.Kill()
		if log, _ := os.ReadFile(p.LogPath); r.Failed() && len(log) > 0 {
			r.Logf("%s:\n%s", name, log[max(0, len(log)-4000):])
		}
	})
	return p
}

// get returns a page of the gateway's, or why there is none.
func (r *rig) get(path string) (status int, body string) {
	reply, err := (&http.Client{Timeout: time.Second}).Get("http://me:sesame@" + r.listen + path)
	if err != nil {
		return 0, err.Error()
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	return reply.StatusCode, string(text)
}

func (r *rig) metric(name string) float64 {
	_, page := r.get("/metrics")
	_, rest, _ := strings.Cut(page, "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

type vehicleView struct {
	Name    string
	HeardAt time.Time `json:"heard_at"`
	Orders  []struct{ Commitment, Phase string }
}

func (r *rig) vehicles() map[string]vehicleView {
	views := map[string]vehicleView{}
	_, page := r.get("/vehicles")
	for lines := bufio.NewScanner(strings.NewReader(page)); lines.Scan(); {
		var view vehicleView
		if json.Unmarshal(lines.Bytes(), &view) == nil {
			views[view.Name] = view
		}
	}
	return views
}

func (r *rig) await(what string, holds func() bool) {
	r.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			_, page := r.get("/vehicles")
			r.Fatalf("waited in vain until %s; the gateway shows:\n%.6000s", what, page)
		}
	}
}

func (r *rig) awaitReady() {
	r.await("the gateway is ready", func() bool { status, _ := r.get("/readyz"); return status == http.StatusOK })
}

// owe saves commitments in one step.
func (r *rig) owe(ctx context.Context, subject string, await time.Duration, calls ...*tesselv1.Call) (*tesselv1.Receipt, error) {
	data, err := (&tesselv1.Append{Commitments: calls}).MarshalVT()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return r.client.Send(ctx, &tesselv1.SendRequest{Subject: subject, Command: "append.proto", Data: data, AwaitSettlementMs: uint32(await.Milliseconds())})
}

type fields = map[string]any

func encode(value any) []byte {
	text, _ := json.Marshal(value)
	return text
}
