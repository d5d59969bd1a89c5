package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
)

const module = "github.com/tessel-freight/tessel"

var (
	// testFunction matches a whole function, as gofmt lays it out.
	testFunction = regexp.MustCompile(`(?ms)^func ((?:Test|Fuzz|Example)\w*)\((?:\w+ \*testing\.[TF])?\) \{(?:[^\n]*\}$|.*?^\}$)`)
	hasLongTests = regexp.MustCompile(`(?m)^//go:build.*\blong\b|longtest\.Only`)
	// realTime matches the packages with real processes or sockets, whose tests have deadlines in real time, and those that tune Go's runtime.
	realTime = regexp.MustCompile(`^\./(test|cmd|client|edge|examples|server|worker|internal/(cli|host/(builtin|child|sender)|platform/(gctune|threads)|storage/archive/s3))(/|$)`)
)

// output runs a command, and gives the lines that it prints.
func output(argv ...string) ([]string, error) {
	var stderr bytes.Buffer
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, &stderr)
	}
	return strings.FieldsFunc(string(out), func(r rune) bool { return r == '\n' }), nil
}

// packageOf gives the folder of a file, as the go command takes it.
func packageOf(file string) string { return strings.TrimSuffix("./"+path.Dir(file), "/.") }

// testsIn gives the text of each test in a file, by its name. An example without output is only compiled.
func testsIn(text string) map[string]string {
	tests := map[string]string{}
	for _, m := range testFunction.FindAllStringSubmatch(text, -1) {
		if !strings.HasPrefix(m[1], "Example") || strings.Contains(strings.ToLower(m[0]), "output:") {
			tests[m[1]] = m[0]
		}
	}
	return tests
}

// readFiles reads the working tree's files that match, leaving out test data and what git ignores.
func readFiles(pattern string) (map[string]string, error) {
	names, err := output("git", "ls-files", "--cached", "--others", "--exclude-standard", pattern, ":!*/testdata/*")
	files := map[string]string{}
	for _, name := range names {
		text, readErr := os.ReadFile(name)
		if files[name] = string(text); !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return files, err
}

// source is what the working tree's test files say.
type source struct {
	tests []testID
	// packages are those of the main module that have tests. In long ones, the tag "long" makes a difference.
	packages []string
	long     map[string]bool
}

// inOtherModule says whether a file's tests are run by their module's own script.
func inOtherModule(file string) bool {
	return strings.HasPrefix(file, "bench/") || strings.HasPrefix(file, "vda5050/")
}

func readSource() (s source, err error) {
	files, err := readFiles("*_test.go")
	s.long = map[string]bool{}
	for name, text := range files {
		pkg := packageOf(name)
		for test := range testsIn(text) {
			s.tests = append(s.tests, testID{pkg, test})
		}
		if text != "" && !inOtherModule(name) {
			s.packages = append(s.packages, pkg)
			s.long[pkg] = s.long[pkg] || hasLongTests.MatchString(text)
		}
	}
	slices.Sort(s.packages)
	slices.SortFunc(s.tests, func(a, b testID) int { return strings.Compare(a.String(), b.String()) })
	s.packages, s.tests = slices.Compact(s.packages), slices.Compact(s.tests)
	return s, err
}
