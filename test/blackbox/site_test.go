//go:build long && linux

package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

const (
	plainSubjects = 12
	// patience bounds every wait for progress. It is far above any time that the docs give.
	patience = 2 * time.Minute

	// The gentle tractor is only cut off, frozen and docked. The rough one is also stopped and taken over, and
	// its lease lapses. The forgetful one also loses its disk.
	gentle, rough, forgetful = "gentle", "rough", "forgetful"
)

// site is the system under test, with the record of all that it was asked.
type site struct {
	*recorder
	t               *testing.T
	binary, dir, ip string
	addresses       map[string]bool
	servers         []*process
	tractors        []*tractor
	subjects        []string
	crane           *crane
}

type tractor struct {
	*process
	radio
	subject string
}

func subjectOf(name string) string { return "yard/log/" + name }

func startSite(t *testing.T, binary, dir string, servers int) *site {
	s := &site{t: t, binary: binary, dir: dir, addresses: map[string]bool{},
		// An address of its own keeps other programs from taking the ports of a stopped process.
		ip:       fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250)),
		recorder: &recorder{began: time.Now(), record: record{Requests: map[string]request{}, Endings: map[string]ending{}}}}
	crane := s.listen()
	targets := fmt.Sprintf("targets:\n  crane: {url: 'http://%s/offer', check_url: 'http://%[1]s/check', timeout: %v}\n", crane.Addr(), patience)
	config := targets + "cluster: blackbox\nsite: yard\nshards: 6\nservers:\n"
	for i := range servers {
		p := s.newProcess(fmt.Sprint("s", i+1), "serve", "-c", dir+"/server.yaml")
		config += fmt.Sprintf("  - {name: %s, address: '%s'}\n", p.name, s.freeAddress())
		s.servers = append(s.servers, p)
	}
	must(os.WriteFile(dir+"/server.yaml", []byte(config), 0o600))
	must(os.WriteFile(dir+"/tractor.yaml", []byte(targets), 0o600))
	for i := range plainSubjects {
		s.subjects = append(s.subjects, subjectOf(fmt.Sprint("box-", i)))
	}
	s.addTractor(gentle, "30m")
	s.addTractor(rough, "10s")
	s.addTractor(forgetful, "10s")
	s.crane = startCrane(s, crane)
	for _, p := range s.servers {
		p.start()
	}
	s.require("the site to be founded", s.unwell)
	for _, tr := range s.tractors {
		tr.start()
		s.require("a tractor to begin its subject", func() error { return s.carrying(tr) })
	}
	return s
}

func (s *site) addTractor(name, lease string) {
	tr := &tractor{subject: subjectOf(name)}
	var uplinks []string
	for _, server := range s.servers {
		l := s.listen()
		go tr.serve(l, server.api)
		uplinks = append(uplinks, l.Addr().String())
	}
	tr.process = s.newProcess(name, "edge", "-c", s.dir+"/tractor.yaml", "--subject", tr.subject,
		"--lease", lease, "--uplinks", strings.Join(uplinks, ","))
	s.tractors, s.subjects = append(s.tractors, tr), append(s.subjects, tr.subject)
}

// listen never gives an address twice, even one whose listener has closed.
func (s *site) listen() net.Listener {
	for {
		l, err := net.Listen("tcp", s.ip+":0")
		must(err)
		if !s.addresses[l.Addr().String()] {
			s.addresses[l.Addr().String()] = true
			s.t.Cleanup(func() { _ = l.Close() })
			return l
		}
		must(l.Close())
	}
}

func (s *site) freeAddress() string {
	l := s.listen()
	defer l.Close()
	return l.Addr().String()
}

func (s *site) anyServer() *process { return s.servers[rand.IntN(len(s.servers))] }

// ask makes one call with a time limit.
func ask[Q, A, O any](rpc func(context.Context, Q, ...O) (A, error), q Q) (A, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	return rpc(ctx, q)
}

// unwell is nil once every server is heard and every shard has three current copies.
func (s *site) unwell() error {
	status, err := ask(s.anyServer().admin.GetSite, &pb.GetSiteRequest{})
	if err != nil {
		return err
	}
	for _, problem := range status.Problems {
		if !strings.Contains(problem, "tractor") {
			return fmt.Errorf("problems: %q", status.Problems)
		}
	}
	for _, shard := range append(status.Shards, status.Control) {
		if shard.GetCopies() < 3 {
			return fmt.Errorf("short of copies: %v", shard)
		}
	}
	return nil
}

func (s *site) unsafeToStop(p *process) error {
	status, err := ask(p.admin.GetSite, &pb.GetSiteRequest{})
	if err != nil || slices.ContainsFunc(status.Hosts, func(h *pb.HostStatus) bool { return h.Name == p.name && h.SafeToStop }) {
		return err
	}
	return fmt.Errorf("%s is not safe to stop: %v", p.name, status.Hosts)
}

func (s *site) carrying(tr *tractor) error {
	d, err := ask(s.anyServer().subjects.Describe, &pb.DescribeRequest{Subject: tr.subject})
	if err != nil {
		return err
	}
	own, err := ask(tr.subjects.Describe, &pb.DescribeRequest{Subject: tr.subject, Provisional: true})
	if err != nil {
		return err
	}
	if d.Holder.GetName() != tr.name || !d.Tractor.GetHolds() || own.ProvisionalCount > 0 || own.Run != d.Run {
		return fmt.Errorf("%s is held by %v; the tractor is %v, with %d unsaved", tr.subject, d.Holder, d.Tractor, own.ProvisionalCount)
	}
	return nil
}

// await gives the last obstacle if there still is one when patience runs out, or once a process has failed.
func (s *site) await(obstacle func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		s.mu.Lock()
		exits := s.Exits
		s.mu.Unlock()
		switch err := obstacle(); {
		case err == nil || time.Now().After(deadline):
			return err
		case len(exits) > 0:
			return fmt.Errorf("%w, after %q", err, exits)
		}
	}
}

// expect fails the test, but lets it go on, if the obstacle stays.
func (s *site) expect(what string, obstacle func() error) bool {
	err := s.await(obstacle)
	if err != nil {
		s.t.Errorf("at %v, still waiting for %s: %v", s.now(), what, err)
	}
	return err == nil
}

func (s *site) require(what string, obstacle func() error) {
	if !s.expect(what, obstacle) {
		s.t.FailNow()
	}
}
