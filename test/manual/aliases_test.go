package manual

import (
	"go/ast"
	"go/doc"
	"go/format"
	"go/parser"
	"go/printer"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// aliasAndCopy matches an alias, and the block of code that ends its comment.
var aliasAndCopy = regexp.MustCompile(`(?m)^(?://\n(?://(?:\t.*)?\n)+)?(type (\w+) = (\w+)\.(\w+))$`)

// exported is what a package shows of its types.
type exported struct {
	positions *token.FileSet
	types     map[string]*doc.Type
}

func exportedBy(t *testing.T, dir string) exported {
	e := exported{token.NewFileSet(), map[string]*doc.Type{}}
	paths, err := filepath.Glob(filepath.Join(root, dir, "*.go"))
	require.NoError(t, err)
	var parsed []*ast.File
	for _, path := range paths {
		file, err := parser.ParseFile(e.positions, path, nil, parser.ParseComments)
		require.NoError(t, err)
		parsed = append(parsed, file)
	}
	pkg, err := doc.NewFromFiles(e.positions, parsed, module+"/"+dir)
	require.NoError(t, err)
	for _, declared := range pkg.Types {
		e.types[declared.Name] = declared
	}
	return e
}

// describe gives a type's fields, or its methods if it has none to show.
func (e exported) describe(t *testing.T, name, as string) string {
	require.Contains(t, e.types, name)
	var text strings.Builder
	layout := printer.Config{Mode: printer.UseSpaces | printer.TabIndent, Tabwidth: 8}
	definition := e.types[name].Decl.Specs[0].(*ast.TypeSpec).Type
	if other, ok := definition.(*ast.Ident); ok {
		return e.describe(t, other.Name, as)
	}
	if definition.(*ast.StructType).Fields.NumFields() > 0 {
		text.WriteString("type " + as + " ")
		require.NoError(t, layout.Fprint(&text, e.positions, definition))
		return text.String()
	}
	for _, method := range e.types[name].Methods {
		for line := range strings.Lines(method.Doc) {
			text.WriteString("// " + line)
		}
		require.NoError(t, layout.Fprint(&text, e.positions, method.Decl))
		text.WriteString("\n\n")
	}
	return strings.TrimSpace(text.String())
}

func TestThePublicAliasesShowTheirFields(t *testing.T) {
	packages := map[string]exported{"config": exportedBy(t, "internal/node/config"), "edge": exportedBy(t, "internal/edge")}
	for _, path := range []string{"server/types.go", "worker/types.go", "edge/types.go"} {
		require.Regexp(t, aliasAndCopy, read(t, path))
		want, err := format.Source([]byte(aliasAndCopy.ReplaceAllStringFunc(read(t, path), func(found string) string {
			parts := aliasAndCopy.FindStringSubmatch(found)
			alias, public, pkg, name := parts[1], parts[2], parts[3], parts[4]
			return "//\n//\t" + strings.ReplaceAll(packages[pkg].describe(t, name, public), "\n", "\n//\t") + "\n" + alias
		})))
		require.NoError(t, err)
		if *update {
			require.NoError(t, os.WriteFile(filepath.Join(root, path), want, 0o600))
		}
		assert.Equal(t, string(want), read(t, path), "run: %s", regenerate)
	}
}
