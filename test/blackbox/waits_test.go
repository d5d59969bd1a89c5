//go:build long && linux

package blackbox

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// patience is far above any time that the docs give.
var patience = flag.Duration("patience", 2*time.Minute, "bounds every wait for progress")

// unwell is nil once every server is heard and every shard has three current copies.
func (at *site) unwell() error {
	status, err := ask(at.anyServer().admin.GetSite, &pb.GetSiteRequest{})
	if err != nil {
		return err
	}
	for _, problem := range status.Problems {
		// Tractors and workers say nothing about the site's copies.
		if !strings.Contains(problem, "tractor") && !strings.Contains(problem, "worker") {
			return fmt.Errorf("%s has problems: %q", at.name, status.Problems)
		}
	}
	for _, shard := range append(status.Shards, status.Control) {
		if shard.GetCopies() < 3 {
			return fmt.Errorf("%s is short of copies: %v", at.name, shard)
		}
	}
	return nil
}

func (n *node) unsafeToStop() error {
	status, err := ask(n.admin.GetSite, &pb.GetSiteRequest{})
	if err != nil || slices.ContainsFunc(status.Hosts, func(h *pb.HostStatus) bool { return h.Name == n.name && h.SafeToStop }) {
		return err
	}
	return fmt.Errorf("%s is not safe to stop: %v", n.name, status.Hosts)
}

func (s *system) carrying(tr *tractor) error {
	d, err := ask(s.near(tr.subject).subjects.Describe, &pb.DescribeRequest{Subject: tr.subject})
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

// awaitStart waits until every site is founded, and every tractor has begun its subject.
func (s *system) awaitStart() {
	for _, at := range s.sites {
		s.require("a site to be founded", at.unwell)
	}
	for _, tr := range s.tractors {
		s.require("a tractor to begin its subject", func() error { return s.carrying(tr) })
	}
}

// await gives the last obstacle if there still is one when patience runs out, or once a process has failed.
func (s *system) await(obstacle func() error) error {
	for deadline := time.Now().Add(*patience); ; time.Sleep(200 * time.Millisecond) {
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
func (s *system) expect(what string, obstacle func() error) bool {
	err := s.await(obstacle)
	if err != nil {
		s.t.Errorf("at %v, still waiting for %s: %v", s.now(), what, err)
	}
	return err == nil
}

func (s *system) require(what string, obstacle func() error) {
	if !s.expect(what, obstacle) {
		s.t.FailNow()
	}
}
