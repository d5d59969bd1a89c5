// Package replay makes an overlay of Go's runtime, for tests alone. In a test that is built with it, the number
// in GOREPLAY fixes all that happens in a testing/synctest bubble. The installed Go is only read.
package replay

import (
	"encoding/json"
	"errors"
	"fmt"
	"go/version"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Variable is the environment variable that has the number of the schedule.
const Variable = "GOREPLAY"

// ErrUnfit says that the overlay was not written for the installed Go.
var ErrUnfit = errors.New("the replay overlay does not fit the installed Go")

// Overlay writes the overlay into a folder, and returns the flags that make the go command use it.
func Overlay(dir string) (flags []string, err error) {
	out, err := exec.Command("go", "env", "GOOS", "GOVERSION", "GOROOT").Output()
	if err != nil {
		return nil, fmt.Errorf("go env: %w", err)
	}
	env := strings.Split(string(out), "\n")
	system, installed, src := env[0], env[1], filepath.Join(env[2], "src")
	if system != "linux" || version.Lang(installed) != goRelease {
		return nil, fmt.Errorf("%w: it is for %s on linux, and this is %s on %s", ErrUnfit, goRelease, installed, system)
	}
	files, err := apply(src, edits)
	if err != nil {
		return nil, err
	}
	maps.Copy(files, added)
	replace := map[string]string{}
	for name, text := range files {
		path := filepath.Join(dir, strings.ReplaceAll(name, "/", "-")+".txt")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			return nil, err
		}
		replace[filepath.Join(src, name)] = path
	}
	index, err := json.Marshal(struct{ Replace map[string]string }{replace})
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "overlay.json")
	// With -trimpath, every clone of a commit builds the same program.
	flags = []string{"-overlay=" + path, "-trimpath"}
	if err := os.WriteFile(path, index, 0o600); err != nil {
		return nil, err
	}
	if out, err := exec.Command("go", "build", flags[0], flags[1], "testing").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", ErrUnfit, out)
	}
	return flags, nil
}

// apply returns the edited text of each file, by its path from src.
func apply(src string, edits []edit) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range edits {
		text, read := files[e.file]
		if !read {
			original, err := os.ReadFile(filepath.Join(src, e.file))
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrUnfit, err)
			}
			text = string(original)
		}
		if n := strings.Count(text, e.old); n != e.times {
			return nil, fmt.Errorf("%w: %s has %q %d times, and not %d", ErrUnfit, e.file, e.old, n, e.times)
		}
		files[e.file] = strings.ReplaceAll(text, e.old, e.new)
	}
	return files, nil
}
