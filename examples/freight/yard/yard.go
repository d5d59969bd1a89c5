// Package yard stands in for a terminal, on loopback. It runs a broker, three servers and
// some tractors as processes, and simulates their Wi-Fi, their vehicles and a crane.
package yard

import (
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/server"
)

// Site is the first part of each subject's id.
const Site = "yard"

// Yard is a running terminal.
type Yard struct {
	// Client calls the Servers, at their APIs.
	Client   *client.Client
	Servers  []*Process
	APIs     []string
	Tractors map[string]*Tractor
	// Broker is the URL of one that stands in for the broker on each vehicle, so no Wi-Fi is in the way.
	Broker string

	dir, program, crane string
	closers             []func()
}

// Tractor is a process, and what it is wired to.
type Tractor struct {
	*Process
	Subject string
	Vehicle *Vehicle
	WiFi    WiFi

	onBoard *client.Client
}

// Start starts a yard in an empty folder, and waits until each tractor runs its subject. The running program
// must be the command freight, and mosquitto must be on the PATH. watch is told of each deed.
func Start(ctx context.Context, dir string, tractors []string, watch func(Deed)) (_ *Yard, err error) {
	y := &Yard{dir: dir, Tractors: map[string]*Tractor{}}
	defer func() {
		if err != nil {
			y.Close()
		}
	}()
	if y.program, err = os.Executable(); err != nil {
		return nil, err
	}
	deeds := &record{watch: watch}
	for _, name := range tractors {
		y.Tractors[name] = &Tractor{Subject: freight.Tractors.Subject(Site, name), Vehicle: newVehicle(name, deeds)}
	}
	crane := httptest.NewServer(newCrane(y.Tractors))
	y.crane = crane.URL
	y.onClose(crane.Close)
	if err := y.startBroker(); err != nil {
		return nil, fmt.Errorf("start the MQTT broker, which Debian's package mosquitto puts in /usr/sbin: %w", err)
	}
	if err := y.startServers(); err != nil {
		return nil, err
	}
	for name, t := range y.Tractors {
		if err := y.startTractor(name, t); err != nil {
			return nil, err
		}
	}
	for name, t := range y.Tractors {
		// Only a description that was forwarded to the site says how the tractor is heard.
		holds := func() bool { now := t.Describe(ctx); return now.GetHolder().GetName() == name && now.Tractor == nil }
		if err := Await(ctx, name+" to take up its subject", holds); err != nil {
			return nil, err
		}
	}
	return y, nil
}

// Close ends all that Start began.
func (y *Yard) Close() {
	for _, end := range slices.Backward(y.closers) {
		end()
	}
}

func (y *Yard) onClose(end func()) { y.closers = append(y.closers, end) }

func (y *Yard) spawn(name string, argv ...string) (*Process, error) {
	p := &Process{argv: argv, log: filepath.Join(y.dir, name+".log")}
	y.onClose(p.Kill)
	return p, p.Start()
}

func (y *Yard) spawnHost(role, name string, config any, more ...string) (*Process, error) {
	text, err := yaml.Marshal(config)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(y.dir, name+".yaml")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return nil, err
	}
	return y.spawn(name, append([]string{y.program, role, path, y.crane}, more...)...)
}

func (y *Yard) startBroker() error {
	address, err := y.freeAddress()
	if err != nil {
		return err
	}
	y.Broker = "tcp://" + address
	host, port, _ := net.SplitHostPort(address)
	// Started by root, mosquitto would change its user, and then outlive a killed parent. For others, "user" does nothing.
	path, config := filepath.Join(y.dir, "mosquitto.conf"), "listener %s %s\nallow_anonymous true\nset_tcp_nodelay true\nuser root\n"
	if err := os.WriteFile(path, fmt.Appendf(nil, config, port, host), 0o600); err != nil {
		return err
	}
	_, err = y.spawn("mosquitto", "mosquitto", "-c", path)
	return err
}

func (y *Yard) startServers() (err error) {
	members := []server.Member{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}
	for i := range members {
		if members[i].Address, err = y.freeAddress(); err != nil {
			return err
		}
	}
	for _, m := range members {
		config := server.Config{Process: server.Process{Cluster: "freight", Site: Site, Name: m.Name, Servers: members}, DataDir: m.Name}
		if config.APIListen, err = y.freeAddress(); err != nil {
			return err
		}
		process, err := y.spawnHost("server", m.Name, config)
		if err != nil {
			return err
		}
		y.Servers, y.APIs = append(y.Servers, process), append(y.APIs, config.APIListen)
	}
	y.Client, err = y.dial(y.APIs...)
	return err
}

func (y *Yard) dial(addresses ...string) (*client.Client, error) {
	c, err := client.New(addresses)
	if err == nil {
		y.onClose(func() { _ = c.Close() })
	}
	return c, err
}

func (y *Yard) startTractor(name string, t *Tractor) (err error) {
	var engine sync.WaitGroup
	ctx, park := context.WithCancel(context.Background())
	engine.Go(func() { t.Vehicle.run(ctx, y.Broker) })
	y.onClose(func() {
		park()
		engine.Wait()
		t.WiFi.Restore()
	})
	config := edge.Config{Name: name, Subject: t.Subject, DataDir: name}
	for _, api := range y.APIs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		y.onClose(func() { _ = listener.Close() })
		go t.WiFi.relay(listener, api)
		config.Uplinks = append(config.Uplinks, listener.Addr().String())
	}
	if config.APIListen, err = y.freeAddress(); err != nil {
		return err
	}
	if t.onBoard, err = y.dial(config.APIListen); err != nil {
		return err
	}
	t.Process, err = y.spawnHost("tractor", name, config, y.Broker)
	return err
}

// Describe gives the subject as the tractor has it, or nil if that does not answer.
func (t *Tractor) Describe(ctx context.Context) *tesselv1.Description {
	now, _ := t.onBoard.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: t.Subject, Provisional: true})
	return now
}

// Await polls until something is so, or ctx ends.
func Await(ctx context.Context, what string, so func() bool) error {
	for !so() {
		select {
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s: %w", what, ctx.Err())
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}
