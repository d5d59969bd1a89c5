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
	if err := cmp.Or(yaml.Unmarshal(file, &document), checkTyped(&document, nil, into.settings())); err != nil {
		return explain(path, err)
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

// Redacted returns the settings with the secrets in their URLs hidden.
func (s Server) Redacted() Server {
	s.Targets = maps.Clone(s.Targets)
	for name, t := range s.Targets {
		t.URL, t.CheckURL, t.StopURL, t.MovedFrom = redact(t.URL), redact(t.CheckURL), redact(t.StopURL), redact(t.MovedFrom)
		s.Targets[name] = t
	}
	return s
}

// redact does not parse, since a password with a / or a ? in it passes for a port and a path.
func redact(text string) string {
	scheme, rest, isURL := strings.Cut(text, "://")
	if !isURL {
		return text
	}
	user := ""
	if at := strings.LastIndex(rest, "@"); at >= 0 {
		name, password, hasPassword := strings.Cut(rest[:at], ":")
		if path, _, _ := strings.Cut(rest[:at], "?"); path != rest[:at] && strings.Contains(rest[len(path):at], "=") {
			return scheme + "://xxxxx" // The @ may be in the query, so either side may be a secret.
		}
		user, rest = "xxxxx@", rest[at+1:] // A user with no password is a token.
		if hasPassword && password != "" {
			user = name + ":" + user
		}
	}
	if path, _, hasQuery := strings.Cut(rest, "?"); hasQuery {
		rest = path + "?xxxxx"
	}
	return scheme + "://" + user + rest
}
