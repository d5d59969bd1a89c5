package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

const (
	// lastRelease is the commit of version 6. When it moves on, empty removedFile.
	lastRelease = "79a66c72"
	removedFile = ".ci/removed-tests"
)

// testName matches the first line of a test in Go or TypeScript.
var testName = regexp.MustCompile("(?m)^func ((?:Test|Fuzz)\\w+)\\(|^\\s*test\\((?:'(.*)'|\"(.*)\"|`(.*)`), ")

// countTests counts the tests of each name, since packages may share one. A test that moves is not gone.
func countTests(text string) map[string]int {
	count := map[string]int{}
	for _, m := range testName.FindAllStringSubmatch(text, -1) {
		count[strings.Join(m[1:], "")]++
	}
	delete(count, "TestMain")
	return count
}

// vanished compares the text of all tests, then and now, with the record of removals.
func vanished(then, now, record string) (err error) {
	had, has := countTests(then), countTests(now)
	for _, line := range entries(record) {
		name, reason, _ := strings.Cut(line, "\t")
		if strings.TrimSpace(reason) == "" {
			err = errors.Join(err, fmt.Errorf("%s: %q needs a name, a tab and a reason", removedFile, line))
			continue
		}
		has[strings.TrimSpace(name)]++
	}
	for _, name := range slices.Sorted(maps.Keys(had)) {
		if has[name] < had[name] {
			err = errors.Join(err, fmt.Errorf("the last release's test %q is gone: restore it, or say why in %s", name, removedFile))
		}
	}
	return err
}

func checkRemoved() error {
	var then, now []string
	for _, pattern := range []string{"*_test.go", "*.test.ts"} {
		lines, grepErr := output("git", "grep", "-hE", `^func (Test|Fuzz)|^\s*test\(`, lastRelease, "--", pattern, ":!*/testdata/*")
		files, readErr := readFiles(pattern)
		if err := errors.Join(grepErr, readErr); err != nil {
			return err
		}
		then, now = append(then, lines...), slices.AppendSeq(now, maps.Values(files))
	}
	record, err := os.ReadFile(removedFile)
	if err != nil {
		return err
	}
	return vanished(strings.Join(then, "\n"), strings.Join(now, "\n"), string(record))
}
