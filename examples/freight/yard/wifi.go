package yard

import (
	"io"
	"net"
	"sync"
)

// WiFi is a tractor's way to the servers. As in a lane, nothing tells either end that it is cut: bytes just stop arriving.
// One goroutine at a time may cut and restore it.
type WiFi struct {
	air sync.RWMutex
	cut bool
}

// Cut silences the link.
func (w *WiFi) Cut() {
	if !w.cut {
		w.cut = true
		w.air.Lock()
	}
}

// Restore ends the silence.
func (w *WiFi) Restore() {
	if w.cut {
		w.cut = false
		w.air.Unlock()
	}
}

// relay joins the listener's connections to a server, until it is closed.
func (w *WiFi) relay(listener net.Listener, server string) {
	for {
		tractor, err := listener.Accept()
		if err != nil {
			return
		}
		w.air.RLock()
		site, err := net.Dial("tcp", server)
		w.air.RUnlock()
		if err != nil {
			_ = tractor.Close()
			continue
		}
		go w.pass(site, tractor)
		go w.pass(tractor, site)
	}
}

func (w *WiFi) pass(to, from net.Conn) {
	_, _ = io.Copy(overAir{w, to}, from)
	w.air.RLock()
	defer w.air.RUnlock()
	_ = to.Close()
}

type overAir struct {
	wifi *WiFi
	to   io.Writer
}

func (o overAir) Write(data []byte) (int, error) {
	o.wifi.air.RLock()
	defer o.wifi.air.RUnlock()
	return o.to.Write(data)
}
