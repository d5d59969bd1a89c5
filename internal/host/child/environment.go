package child

import (
	"slices"
	"strings"
)

// usualVariables tell a program about its machine, and hold no secret.
var usualVariables = []string{
	"PATH", "PWD", "HOME", "USER", "TMPDIR", "TZ", "TERM", "LANG", "LC_*", "LD_LIBRARY_PATH", "SSL_CERT_FILE", "SSL_CERT_DIR",
	"NODE_ENV", "NODE_OPTIONS", "NODE_PATH", "NODE_EXTRA_CA_CERTS",
}

// withheldVariable lists the names that were left out, so that a child can say why it lacks one.
const withheldVariable = "TESSEL_WITHHELD"

// environment keeps the usual variables of a host, and those that are named.
func environment(host, named []string) (given []string) {
	var withheld []string
	named = slices.Concat(usualVariables, named)
	for _, variable := range host {
		name, _, _ := strings.Cut(variable, "=")
		if slices.ContainsFunc(named, func(pattern string) bool {
			start, open := strings.CutSuffix(pattern, "*")
			return name == start || open && strings.HasPrefix(name, start)
		}) {
			given = append(given, variable)
		} else {
			withheld = append(withheld, name)
		}
	}
	// Linux starts no program with a variable of over 128 KiB.
	list := strings.Join(withheld, ",")
	return append(given, withheldVariable+"="+list[:min(len(list), 32<<10)])
}
