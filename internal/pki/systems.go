package pki

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Systems is what a credential of the role Report speaks for, one a line, so that identities can be compared.
// Each is the id of an outside system, or an action as SITE/KIND/ACTION. The zero Systems has none.
type Systems string

// AnySystem is also that of a credential from before credentials named any.
const AnySystem Systems = "*"

// SystemsOf joins names. Identity.Check finds those that are malformed.
func SystemsOf(names ...string) Systems { return Systems(strings.Join(names, "\n")) }

func (s Systems) String() string { return strings.ReplaceAll(string(s), "\n", ",") }

// Has reports whether a subject's action is among them. system is "" if its call recorded none.
func (s Systems) Has(system, owner, action string) bool {
	site, kind, _ := split(owner)
	names := strings.Split(string(s), "\n")
	return s == AnySystem || system != "" && slices.Contains(names, system) || slices.Contains(names, site+"/"+kind+"/"+action)
}

func (s Systems) check() error {
	if s == AnySystem {
		return nil
	}
	if s == "" || len(s) > maxReachBytes {
		return fmt.Errorf("a credential that reports names its systems, in up to %d bytes: give --system an id, or SITE/KIND/ACTION", maxReachBytes)
	}
	for name := range strings.SplitSeq(string(s), "\n") {
		if _, err := subject.Parse(name); err != nil && subject.CheckLabel("system", name) != nil {
			return fmt.Errorf("the system %q is neither an id of letters, digits and -_. nor SITE/KIND/ACTION", name)
		}
	}
	return nil
}
