package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// LoadServer reads a server's file, if path is not empty, applies the
// environment and the flags, fills in defaults and checks the result.
func LoadServer(path string, flags Flags) (Server, error) {
	var s Server
	if err := load(path, flags, &s, &s.DataDir, &s.Credential, &s.Revocations, &s.App); err != nil {
		return s, err
	}
	return s.Complete()
}

// LoadWorker is LoadServer for a worker.
func LoadWorker(path string, flags Flags) (Worker, error) {
	var w Worker
	if err := load(path, flags, &w, &w.Credential, &w.Revocations, &w.App); err != nil {
		return w, err
	}
	return w, CheckWorker(w)
}

type settable interface{ settings() []Setting }

// load applies the file, the environment and the flags. Those of its paths that are
// relative in the file start at its folder, so that the working folder does not matter.
func load(file string, flags Flags, into settable, paths ...*string) error {
	if err := read(file, into); err != nil {
		return err
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(file), *path)
		}
	}
	return override(into.settings(), flags)
}

func read(path string, into settable) error {
	if path == "" {
		return nil
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(file))
	decoder.KnownFields(true)
	if err := decoder.Decode(into); err != nil && !errors.Is(err, io.EOF) {
		return explain(path, err)
	}
	if !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF) {
		return fmt.Errorf("%s: holds more than one YAML document", path)
	}
	var document yaml.Node
	if err := cmp.Or(yaml.Unmarshal(file, &document), checkWholeNumbers(&document, into.settings())); err != nil {
		return explain(path, err)
	}
	return nil
}

var misread = regexp.MustCompile(`\.|^[-+]?0\d`)

// checkWholeNumbers refuses those that the decoder would change: it takes 12.7 for 12, and 010 for 8.
func checkWholeNumbers(node *yaml.Node, settings []Setting) error {
	for i, value := range node.Content {
		if node.Kind == yaml.MappingNode && i%2 == 1 && misread.MatchString(value.Value) {
			key := node.Content[i-1].Value
			if slices.ContainsFunc(settings, func(s Setting) bool { return s.whole && s.Key == key }) {
				return fmt.Errorf("line %d: %s must be a whole number with no point or leading zero, not %s", value.Line, key, value.Value)
			}
		}
		if err := checkWholeNumbers(value, settings); err != nil {
			return err
		}
	}
	return nil
}

var unknownField = regexp.MustCompile(`field (.*) not found in type \S+$`)

// explain words the decoder's errors without Go's terms, one to a line.
func explain(path string, err error) error {
	typeError, ok := errors.AsType[*yaml.TypeError](err)
	if !ok {
		return fmt.Errorf("%s: %s", path, strings.TrimPrefix(err.Error(), "yaml: "))
	}
	var mistakes []error
	for _, text := range typeError.Errors {
		mistakes = append(mistakes, fmt.Errorf("%s: %s", path, unknownField.ReplaceAllString(text, `unknown key "$1"`)))
	}
	return errors.Join(mistakes...)
}

// Format writes a Server, a Worker or a Tractor as a file would hold it.
func Format(settings any) ([]byte, error) {
	var out bytes.Buffer
	encoder := yaml.NewEncoder(&out)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(settings), encoder.Close())
	return out.Bytes(), err
}

// Redacted returns the settings with the passwords in their URLs hidden.
func (s Server) Redacted() Server {
	s.Targets = maps.Clone(s.Targets)
	for name, t := range s.Targets {
		t.URL, t.CheckURL = redact(t.URL), redact(t.CheckURL)
		s.Targets[name] = t
	}
	return s
}

// redact does not parse, since a password with a / or a ? in it passes for a port and a path.
func redact(text string) string {
	scheme, rest, _ := strings.Cut(text, "://")
	colon, at := strings.Index(rest, ":"), strings.LastIndex(rest, "@")
	if colon < 0 || at < colon {
		return text
	}
	return scheme + "://" + rest[:colon] + ":xxxxx" + rest[at:]
}
