package devcluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Tractor is a process of `tessel edge`, which reaches the servers through a Wi-Fi that can be turned off.
type Tractor struct {
	*Process
	// API is the address of its on-board API, and TokenFile has that API's token once the tractor has started.
	API, TokenFile, Subject string

	mu sync.Mutex
	// signal ends when the Wi-Fi goes off.
	signal    context.Context
	loseTouch context.CancelFunc
}

// AddTractor starts a tractor that carries a log of its own name. port may be 0.
func (c *Cluster) AddTractor(name string, port int, targets map[string]config.Target) (*Tractor, error) {
	t, err := c.NewTractor(name, "edge", port, func(settings *config.Tractor) { settings.Targets = targets })
	if err != nil {
		return nil, err
	}
	return t, t.Start()
}

// NewTractor is like NewWorker, for a tractor whose settings adjust may change.
func (c *Cluster) NewTractor(name, command string, port int, adjust func(*config.Tractor)) (*Tractor, error) {
	api, err := c.reserve(port)
	if err != nil {
		return nil, err
	}
	settings := config.Tractor{Name: name, Subject: Site + "/log/" + name, DataDir: filepath.Join(c.Dir, name), APIListen: api}
	adjust(&settings)
	t := &Tractor{API: api, TokenFile: filepath.Join(settings.DataDir, pki.APITokenFile), Subject: settings.Subject}
	t.SetWiFi(true)
	for _, s := range c.Servers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		c.releases = append(c.releases, func() { _ = listener.Close() })
		settings.Uplinks = append(settings.Uplinks, listener.Addr().String())
		go t.bridge(listener, s.API)
	}
	if t.Process, err = c.newProcess(name, command, settings); err != nil {
		return nil, err
	}
	c.tractors = append(c.tractors, t)
	return t, nil
}

// SetWiFi connects the tractor to the servers, or cuts it off.
func (t *Tractor) SetWiFi(on bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !on {
		t.loseTouch()
	} else if t.signal == nil || t.signal.Err() != nil {
		t.signal, t.loseTouch = context.WithCancel(context.Background())
	}
}

func (t *Tractor) bridge(listener net.Listener, server string) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		t.mu.Lock()
		signal := t.signal
		t.mu.Unlock()
		go carry(signal, near, server)
	}
}

func carry(signal context.Context, near net.Conn, server string) {
	defer near.Close()
	far, err := new(net.Dialer).DialContext(signal, "tcp", server)
	if err != nil {
		return
	}
	defer far.Close()
	open, hangUp := context.WithCancel(signal)
	for to, from := range map[net.Conn]net.Conn{near: far, far: near} {
		go func() {
			defer hangUp()
			_, _ = io.Copy(signalWriter{signal, to}, from)
		}()
	}
	<-open.Done()
	hangUp()
}

// signalWriter carries nothing once the signal has ended. The connections close only a little later.
type signalWriter struct {
	signal context.Context
	to     io.Writer
}

func (a signalWriter) Write(data []byte) (int, error) {
	if err := a.signal.Err(); err != nil {
		return 0, err
	}
	return a.to.Write(data)
}

// Dial returns a client of the on-board API.
func (t *Tractor) Dial() (*client.Client, error) {
	return client.New([]string{t.API}, client.WithAPIToken(t.TokenFile))
}

// AwaitHolding waits until the tractor runs its subject, which a new one needs the Wi-Fi for.
func (t *Tractor) AwaitHolding(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	onBoard, err := t.Dial()
	if err != nil {
		return err
	}
	defer onBoard.Close()
	for t.Running() {
		attempt, cancel := context.WithTimeout(ctx, probeTimeout)
		now, _ := onBoard.API().Describe(attempt, &tesselv1.DescribeRequest{Subject: t.Subject, Provisional: true})
		cancel()
		// A tractor that was docked when it last ran stays so.
		if holder := now.GetHolder(); holder.IsTractor() && now.Tractor == nil || now.GetPinnedTo() != "" && !holder.IsTractor() {
			return nil
		}
		if !syncx.Sleep(ctx, probeGap) {
			return fmt.Errorf("%s did not take up its subject: %w", t.Name, ctx.Err())
		}
	}
	return t.Obituary()
}
