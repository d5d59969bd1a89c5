package manual

import (
	"errors"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// source works out the constants of packages, unexported ones too, without compiling them.
type source struct {
	t        *testing.T
	goroot   string
	packages map[string]*types.Package
}

// newSource asks Go where it is, since a test that is built with -trimpath does not know.
func newSource(t *testing.T) source {
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	return source{t, strings.TrimSpace(string(goroot)), map[string]*types.Package{}}
}

// Import loads only what constants are made from. Whatever else that leaves undefined is of no interest.
func (s source) Import(path string) (*types.Package, error) {
	if path != "time" && path != module+"/internal/core/limits" {
		return nil, errors.ErrUnsupported
	}
	return s.load(path), nil
}

func (s source) load(path string) *types.Package {
	if s.packages[path] != nil {
		return s.packages[path]
	}
	dir := filepath.Join(s.goroot, "src", path)
	if own, ok := strings.CutPrefix(path, module); ok {
		dir = root + own
	}
	listed, err := build.ImportDir(dir, 0)
	require.NoError(s.t, err)
	positions := token.NewFileSet()
	var parsed []*ast.File
	for _, name := range listed.GoFiles {
		file, err := parser.ParseFile(positions, filepath.Join(dir, name), nil, parser.SkipObjectResolution)
		require.NoError(s.t, err)
		parsed = append(parsed, file)
	}
	checker := types.Config{Importer: s, IgnoreFuncBodies: true, Error: func(error) {}}
	s.packages[path], _ = checker.Check(path, positions, parsed, nil)
	return s.packages[path]
}

// constants gives those of a package, by name.
func (s source) constants(dir string) map[string]*types.Const {
	scope, found := s.load(module+"/"+dir).Scope(), map[string]*types.Const{}
	for _, name := range scope.Names() {
		if c, ok := scope.Lookup(name).(*types.Const); ok {
			found[name] = c
		}
	}
	return found
}
