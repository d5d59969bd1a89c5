package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Error is a fault in a scenario file.
type Error struct {
	Line    int
	Problem string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Problem) }

// fail abandons the parse. Parse turns the panic into its error.
func fail(n *yaml.Node, format string, args ...any) {
	panic(&Error{n.Line, fmt.Sprintf(format, args...)})
}

func resolved(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

type pair struct{ key, value *yaml.Node }

// pairs lists a mapping in the file's order. An absent or empty value is an empty mapping.
func pairs(n *yaml.Node, what string) []pair {
	if n == nil || n.ShortTag() == "!!null" {
		return nil
	}
	if n.Kind != yaml.MappingNode {
		fail(n, "%s must be a mapping, such as {key: value}", what)
	}
	var own, inherited []pair
	seen := map[string]bool{}
	for kv := range slices.Chunk(n.Content, 2) {
		key, value := resolved(kv[0]), resolved(kv[1])
		switch {
		case key.ShortTag() == "!!merge":
			inherited = append(inherited, mergedPairs(n, kv[1], what)...)
		case seen[text(key)]:
			fail(key, "%q appears twice in %s", key.Value, what)
		default:
			seen[text(key)] = true
			own = append(own, pair{key, value})
		}
	}
	for _, p := range inherited {
		if !seen[text(p.key)] {
			seen[text(p.key)] = true
			own = append(own, p)
		}
	}
	return own
}

// mergedPairs expands a merge key. Only an earlier mapping may be merged, which rules out cycles.
func mergedPairs(into, sources *yaml.Node, what string) (all []pair) {
	for _, source := range oneOrMore(resolved(sources)) {
		if cmp.Or(source.Line-into.Line, source.Column-into.Column) >= 0 {
			fail(sources, "<< must name an earlier entry")
		}
		all = append(all, pairs(source, what)...)
	}
	return all
}

// fields is a mapping whose keys are known.
type fields struct {
	node *yaml.Node
	what string
	at   map[string]*yaml.Node
}

func fieldsOf(n *yaml.Node, what string, keys ...string) fields {
	f := fields{n, what, map[string]*yaml.Node{}}
	for _, p := range pairs(n, what) {
		if !slices.Contains(keys, text(p.key)) {
			fail(p.key, "unknown key %q in %s; the keys are %s", p.key.Value, what, strings.Join(keys, ", "))
		}
		f.at[text(p.key)] = p.value
	}
	return f
}

func (f fields) required(key string) *yaml.Node {
	if f.at[key] == nil {
		fail(f.node, "%s needs %q", f.what, key)
	}
	return f.at[key]
}

// exactlyOne returns the one of keys that is present.
func (f fields) exactlyOne(keys ...string) string {
	present := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return f.at[key] == nil })
	if len(present) != 1 {
		fail(f.node, "%s needs exactly one of %s", f.what, strings.Join(keys, ", "))
	}
	return present[0]
}

func optional[T any](f fields, key string, fallback T, parse func(*yaml.Node) T) T {
	if f.at[key] == nil {
		return fallback
	}
	return parse(f.at[key])
}

func list(n *yaml.Node, what string) []*yaml.Node {
	if n == nil || n.ShortTag() == "!!null" {
		return nil
	}
	if n.Kind != yaml.SequenceNode {
		fail(n, "%s must be a list", what)
	}
	items := make([]*yaml.Node, len(n.Content))
	for i, item := range n.Content {
		items[i] = resolved(item)
	}
	return items
}

func oneOrMore(n *yaml.Node) []*yaml.Node {
	if n.Kind != yaml.SequenceNode {
		return []*yaml.Node{n}
	}
	if len(n.Content) == 0 {
		fail(n, "this list is empty")
	}
	return list(n, "")
}

func text(n *yaml.Node) string {
	if n.Kind != yaml.ScalarNode {
		fail(n, "expected a single value here")
	}
	return strings.TrimSpace(n.Value)
}
