package pki

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Reach is what a tractor's messages may address besides its own subject. It holds
// patterns of the form [COMMAND@]SITE/KIND/NAME, one a line, so that identities can be compared.
// The site or the kind may be "*", and the name may end in one. The zero Reach has none.
type Reach string

// Everywhere is also the reach of a credential from before credentials had one.
const Everywhere Reach = "*/*/*"

// maxReachBytes keeps a certificate well within a TLS handshake.
const maxReachBytes = 4 << 10

// ReachOf joins patterns. Identity.Check finds those that are malformed.
func ReachOf(patterns ...string) Reach { return Reach(strings.Join(patterns, "\n")) }

func (r Reach) String() string { return strings.ReplaceAll(string(r), "\n", ",") }

// pattern matches any command if it names none.
type pattern struct{ command, site, kind, name string }

func patternOf(text string) (p pattern) {
	p.site, p.kind, p.name = split(text)
	if at := strings.LastIndexByte(p.site, '@'); at > 0 {
		p.command, p.site = p.site[:at], p.site[at+1:]
	}
	return p
}

func split(id string) (site, kind, name string) {
	site, rest, _ := strings.Cut(id, "/")
	kind, name, _ = strings.Cut(rest, "/")
	return site, kind, name
}

func (p pattern) matches(to, command string) bool {
	site, kind, name := split(to)
	prefix, wild := strings.CutSuffix(p.name, "*")
	return (p.command == "" || p.command == command) && (p.site == "*" || p.site == site) && (p.kind == "*" || p.kind == kind) &&
		(name == p.name || wild && strings.HasPrefix(name, prefix))
}

func (p pattern) check() error {
	label := func(what, text string) error {
		if text == "*" {
			return nil
		}
		return subject.CheckLabel(what, text)
	}
	return cmp.Or(label("site", p.site), label("kind", p.kind), subject.CheckName("the name", p.name), subject.CheckText("the command", p.command))
}

func (r Reach) check() error {
	if len(r) > maxReachBytes {
		return fmt.Errorf("the patterns of what a tractor may send to have %d bytes; the limit is %d", len(r), maxReachBytes)
	}
	for line := range strings.Lines(string(r)) {
		text := strings.TrimSuffix(line, "\n")
		if err := patternOf(text).check(); err != nil {
			return fmt.Errorf("%q is not a pattern of the form [COMMAND@]SITE/KIND/NAME, such as yard/job/*: %w", text, err)
		}
	}
	return nil
}

// CheckMessage says why a tractor's steps may not send a command to a subject, if they may not.
func (id Identity) CheckMessage(to, command string) error {
	if to == id.Subject {
		return nil
	}
	for line := range strings.Lines(string(id.SendTo)) {
		if patternOf(strings.TrimSuffix(line, "\n")).matches(to, command) {
			return nil
		}
	}
	return fmt.Errorf("the credential of %v may not send %.255q to %.512q; issue it one with a --send-to that allows that", id, command, to)
}
