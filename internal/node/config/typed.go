package config

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

var (
	// The decoder takes 010 for 8.
	octal       = regexp.MustCompile(`^[-+]?0[\d_]`)
	curlyQuoted = regexp.MustCompile(`^[“”‘’„]`)
	// A URL may have a $ of its own before a word in lower case, as OData's /$batch and ?$top=1 do.
	placeholder      = regexp.MustCompile(`\$[{(\pL_]|\{\{`)
	placeholderInURL = regexp.MustCompile(`\$[{(A-Z_]|(^|[=:]|://)\$\pL|\{\{`)
	targetNumbers    = []string{"min_calls", "max_calls", "total_calls", "try_later", "cancel_on", "doubt_on"}
	collections      = []string{"", "contacts", "sites", "targets", "api_hosts", "app_env", "try_later", "cancel_on", "doubt_on"}
)

// checkTyped refuses the values under a path of keys that would be taken for something else than they seem.
func checkTyped(node *yaml.Node, path []string, settings []Setting) error {
	if node.Kind == yaml.ScalarNode {
		key, name := "", strings.Join(path, ".")
		if len(path) > 0 {
			key = path[len(path)-1]
		}
		whole := slices.Contains(targetNumbers, key) || slices.ContainsFunc(settings, func(s Setting) bool { return s.whole && s.Key == key })
		switch err := checkText(node.Value); {
		case err != nil:
			return fmt.Errorf("line %d: %s: %w", node.Line, name, err)
		case node.Tag == "!!null" && !slices.Contains(collections, key):
			return fmt.Errorf("line %d: %s has no value; give it one, or delete the line", node.Line, name)
		case whole && (node.Tag == "!!float" || octal.MatchString(node.Value)): // It takes 12.7 for 12.
			return fmt.Errorf("line %d: %s must be a whole number with no point, exponent or leading zero, not %s", node.Line, name, node.Value)
		}
	}
	within := path
	for i, inner := range node.Content {
		if node.Kind == yaml.MappingNode && i%2 == 0 {
			within = append(slices.Clip(path), inner.Value)
		} else if err := checkTyped(inner, within, settings); err != nil {
			return err
		}
	}
	return nil
}

// checkText leaves the value out of its error, since that may hold a secret.
func checkText(value string) error {
	for _, r := range value {
		if !unicode.IsPrint(r) {
			return fmt.Errorf("it has the invisible character %U", r)
		}
	}
	switch isURL := strings.Contains(value, "://"); {
	case strings.TrimSpace(value) != value:
		return errors.New("it begins or ends with a space")
	case curlyQuoted.MatchString(value):
		return errors.New("it is in curly quotes; use straight ones")
	case strings.HasPrefix(value, "~/"):
		return errors.New("~ is not expanded; write the whole path")
	case !isURL && placeholder.MatchString(value):
		return errors.New("no variable is filled in; write the value out")
	case isURL && placeholderInURL.MatchString(value):
		return errors.New("no variable is filled in; write the value out, or %24 for a $ that is part of the URL")
	}
	return nil
}
