package main

import (
	"bufio"
	"cmp"
	"io"
	"regexp"
	"strings"
)

type verdict string

const (
	pass verdict = "PASS"
	fail verdict = "FAIL"
	skip verdict = "SKIP"
)

// A testID is a package's folder, such as "./internal/edge", and the name of a test or subtest.
type testID struct{ pkg, name string }

func (t testID) String() string { return t.pkg + " " + t.name }

type testResult struct {
	testID
	verdict verdict
	// said is the last line that it printed, which is the reason for a skip.
	said string
}

const (
	excerptHead, excerptTail = 120, 60
	excerptWidth             = 400
)

var (
	speakerLine = regexp.MustCompile(`^=== (?:RUN|CONT|NAME|PAUSE) +(\S*)`)
	verdictLine = regexp.MustCompile(`^ *--- (PASS|FAIL|SKIP): (\S+) \(`)
	packageLine = regexp.MustCompile(`^(?:ok  |FAIL|\?   )\t` + regexp.QuoteMeta(module) + `(\S*)`)
	// noise is the log of a seeded day, and the digests of schedules.
	noise = regexp.MustCompile(`^(time=|replay: digest )`)
)

// readOutput reads what a job printed, with -v if it ran tests. The tests are those of pkg, unless the output names their package.
// The excerpt leaves out what was said by tests that did not fail.
func readOutput(output io.Reader, pkg string) (tests []testResult, excerpt string) {
	type line struct{ speaker, text string }
	var lines, kept []line
	var speaker string
	var ended []testResult
	said := map[string]string{}
	endPackage := func(pkg string) {
		fine := map[string]bool{}
		for _, t := range ended {
			t.pkg, fine[t.name] = pkg, t.verdict != fail
			tests = append(tests, t)
		}
		for _, l := range lines {
			if !fine[l.speaker] {
				kept = append(kept, l)
			}
		}
		lines, ended, speaker, said = nil, nil, "", map[string]string{}
	}
	for reader, err := bufio.NewReader(output), error(nil); err == nil; {
		var text string
		text, err = reader.ReadString('\n')
		text = strings.Clone(strings.TrimRight(text[:min(len(text), excerptWidth)], "\n"))
		if m := speakerLine.FindStringSubmatch(text); m != nil {
			speaker = m[1]
		} else if m := verdictLine.FindStringSubmatch(text); m != nil {
			ended = append(ended, testResult{testID{name: m[2]}, verdict(m[1]), said[m[2]]})
			lines, speaker = append(lines, line{m[2], text}), ""
		} else if m := packageLine.FindStringSubmatch(text); m != nil {
			endPackage("." + m[1])
			if strings.HasPrefix(text, "FAIL") {
				kept = append(kept, line{text: text})
			}
		} else if text != "" && text != "PASS" && !noise.MatchString(text) {
			lines, said[speaker] = append(lines, line{speaker, text}), strings.TrimSpace(text)
		}
	}
	endPackage(cmp.Or(pkg, "."))

	var text strings.Builder
	for i, l := range kept {
		if i < excerptHead || i >= len(kept)-excerptTail {
			text.WriteString(l.text + "\n")
		} else if i == excerptHead {
			text.WriteString("[...]\n")
		}
	}
	return tests, text.String()
}
