package main

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// A variant is one way to build a package's tests.
type variant struct {
	// race takes the race detector in place of the tag "long".
	race bool
	// replayed takes the overlay of the runtime.
	replayed bool
	fuzz     bool
}

func (v variant) flags() []string {
	switch {
	case v.fuzz:
		return []string{"-fuzz=."}
	case v.race:
		return []string{"-race"}
	}
	return []string{"-tags=long"}
}

func (v variant) String() string {
	name := strings.NewReplacer("-tags=", "", "-", "", "=.", "").Replace(v.flags()[0])
	if v.replayed {
		name += "-replayed"
	}
	return name
}

// A binary is a package's tests, built in one way.
type binary struct {
	variant
	pkg string
}

// A builder builds each binary once.
type builder struct {
	dir string
	// overlay has the go command's flags for the overlay, or none if that does not fit.
	overlay []string
	paths   map[binary]string
}

// jobs gives the commands that build some binaries. One command takes many packages, so that what they share is compiled once,
// but it names its files after their folders, and fuzzes only one.
func (b *builder) jobs(binaries []binary) (jobs []*job) {
	type batch struct {
		variant
		number int
	}
	batches, taken := map[batch]*job{}, map[string]bool{}
	for _, bin := range binaries {
		if b.paths[bin] != "" {
			continue
		}
		var dir string
		in := batch{variant: bin.variant}
		for ; ; in.number++ {
			dir = filepath.Join(b.dir, fmt.Sprint(in.variant, "-", in.number)) + "/"
			b.paths[bin] = dir + path.Base(path.Join(module, bin.pkg)) + ".test"
			if !taken[b.paths[bin]] && (!bin.fuzz || batches[in] == nil) {
				break
			}
		}
		taken[b.paths[bin]] = true
		if batches[in] == nil {
			argv := slices.Concat([]string{"go", "test", "-c", "-vet=off", "-ldflags=-w", "-o", dir}, bin.flags())
			if bin.replayed {
				argv = append(argv, b.overlay...)
			}
			batches[in] = &job{
				part: "build", name: fmt.Sprint(in.variant, " ", in.number), argv: argv,
				repeat: "go vet -tags long ./... && go vet -race ./...", lock: bin.flags()[0],
			}
			jobs = append(jobs, batches[in])
		}
		batches[in].argv = append(batches[in].argv, bin.pkg)
	}
	return jobs
}

// list gives the names of a binary's tests. One that was not built has none: its build has failed, or its tags leave it no test.
func (b *builder) list(bin binary) ([]string, error) {
	if _, err := os.Stat(b.paths[bin]); os.IsNotExist(err) {
		return nil, nil
	}
	return output("env", "-C", bin.pkg, "GORACE=atexit_sleep_ms=0", b.paths[bin], "-test.list=^(Test|Example|Fuzz)")
}
