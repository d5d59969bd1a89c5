//go:build long && linux

package blackbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// programs are the paths of the tessel command and of the application.
type programs struct{ tessel, office string }

// shape is a cluster to run on this machine. A full one has the application, workers, TLS and a second site.
type shape struct {
	name    string
	servers int
	full    bool
	// archive gives the home site an archive, with a continuous backup.
	archive bool
}

// machine runs a system's processes here, each behind proxies, so that it can harm them.
type machine struct {
	*system
	programs
	census  census
	network *network
	// backup is when the backup was taken, or the archive copied.
	backup    span
	processes map[string]*process
}

func startMachine(t *testing.T, built programs, dir string, sh shape) *machine {
	at := newPorts(t)
	crane := at.listen()
	l := &layout{TLS: sh.full, Office: sh.full, Crane: crane.Addr().String(), shaky: at.free(), Sites: map[string][]place{}}
	sizes, program := map[string]int{home: sh.servers}, built.tessel
	if sh.full {
		sizes["north"], l.Workers, program = 3, []string{"worker1", "worker2"}, built.office
	}
	m := &machine{programs: built, network: &network{}, processes: map[string]*process{}}
	if sh.archive {
		archive, err := filepath.Abs(dir + "/archive")
		must(errors.Join(err, os.Mkdir(archive, 0o700), os.WriteFile(archive+"/archive.confirmed", nil, 0o600)))
		l.Archive = "file://" + archive
	}
	add := func(name, command string, env ...string) {
		if sh.full && *app != "" {
			program, env = built.tessel, append(env, "TESSEL_APP="+*app, "TESSEL_APP_ENV=ROLE,CRANE,SHAKY", "ROLE="+command, "PATH="+os.Getenv("PATH"))
		}
		m.processes[name] = &process{machine: m, name: name, dir: dir + "/" + name, program: program, command: command,
			env: append(env, "CRANE="+l.Crane, "SHAKY="+l.shaky, "GOMAXPROCS=2")}
		t.Cleanup(m.processes[name].kill)
	}
	for site, size := range sizes {
		for i := range size {
			name, front, behind := fmt.Sprint(site, i+1), at.free(), at.free()
			l.Sites[site] = append(l.Sites[site], place{name, at.free(), front})
			add(name, "serve", "TESSEL_PEER_LISTEN="+behind)
			m.processes[name].front, m.processes[name].behind = front, behind
		}
	}
	for _, name := range l.Workers {
		add(name, "work")
	}
	for _, name := range []string{gentle, rough, forgetful} {
		var uplinks []string
		for _, server := range l.Sites[home] {
			proxy := at.listen()
			go m.network.serve(proxy, server.Name, server.API, func(net.Conn) string { return name })
			uplinks = append(uplinks, proxy.Addr().String())
		}
		l.Tractors = append(l.Tractors, place{Name: name, API: at.free()})
		add(name, "edge", "TESSEL_UPLINKS="+strings.Join(uplinks, ","))
	}
	l.prepare(built.tessel, dir)
	m.system = connect(t, l, dir, crane)
	for site := range sizes {
		_, err := m.command("server", "found", "-c", dir+"/"+site+"1.yaml")
		must(err)
	}
	m.crane.openShaky()
	t.Cleanup(m.crane.closeShaky)
	for _, p := range m.processes {
		p.start()
	}
	m.awaitStart()
	return m
}

func (m *machine) processesOf(at *site) []*process {
	var all []*process
	for _, n := range at.servers {
		all = append(all, m.processes[n.name])
	}
	return all
}

// ports gives out the ports of a loopback address of its own, so that no other program takes those of a stopped process.
type ports struct {
	t     *testing.T
	ip    string
	given map[string]bool
}

func newPorts(t *testing.T) *ports {
	return &ports{t, fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250)), map[string]bool{}}
}

// listen never gives an address twice, even one whose listener has closed.
func (p *ports) listen() net.Listener {
	for {
		l, err := net.Listen("tcp", p.ip+":0")
		must(err)
		if !p.given[l.Addr().String()] {
			p.given[l.Addr().String()] = true
			p.t.Cleanup(func() { _ = l.Close() })
			return l
		}
		must(l.Close())
	}
}

func (p *ports) free() string {
	l := p.listen()
	defer l.Close()
	return l.Addr().String()
}
