// Package knownbug marks a test as expected to fail, because it shows a known issue.
// The README lists the serious ones, and docs/reference/known-issues.md the rest.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Variable is the environment variable under which such a test runs as any other, and so fails.
const Variable = "TESSEL_SHOW_KNOWN_BUGS"

// Expect goes first in a top-level test, after only what may skip it. It runs that test in another process, which must fail and
// print symptom, and then skips the rest. So the test fails once the bug is gone, or if it breaks in another way.
func Expect(t *testing.T, symptom string) {
	t.Helper()
	if os.Getenv(Variable) != "" {
		return
	}
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	run := exec.CommandContext(t.Context(), self, "-test.run=^"+regexp.QuoteMeta(t.Name())+"$", "-test.cpu=1")
	run.Env = append(os.Environ(), Variable+"=1")
	output, err := run.CombinedOutput()
	switch {
	case err == nil:
		t.Fatal("the bug is gone: remove the call of knownbug.Expect, and its known issue in the README or docs/reference/known-issues.md")
	case !strings.Contains(string(output), symptom):
		t.Fatalf("the test failed without saying %q: %v\n%s", symptom, err, output)
	}
	t.Skipf("failed as expected: %s", symptom)
}
