package manual

import (
	"go/parser"
	"go/token"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// layers is the list of packages in docs/internals/architecture.md. A name that ends in "/..." stands for all below it.
type layers []string

func readLayers(t *testing.T) (list layers) {
	_, section, _ := strings.Cut(read(t, "docs/internals/architecture.md"), "\n## Packages\n")
	for _, row := range rows(section) {
		prefix := "" // A row says "internal/" only once.
		for _, name := range matches("`(.*?)`", row[0]) {
			name, internal := strings.CutPrefix(name, "internal/")
			if internal {
				prefix = "internal/"
			}
			list = append(list, "tessel/"+prefix+name)
		}
	}
	list[slices.Index(list, "tessel/tessel")] = "tessel"
	return list
}

// rank is a package's place in the list, or -1.
func (l layers) rank(pkg string) int {
	if i := slices.Index(l, pkg); i >= 0 {
		return i
	}
	return slices.IndexFunc(l, func(name string) bool {
		tree, ok := strings.CutSuffix(name, "...")
		return ok && strings.HasPrefix(pkg+"/", tree)
	})
}

func within(pkg string, trees ...string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return strings.HasPrefix(pkg+"/", "tessel/"+tree+"/") })
}

// ownImports gives what each package imports of this module, leaving out tests and their rigs.
func ownImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	for _, name := range files(t, ".go") {
		pkg := path.Join("tessel", path.Dir(name))
		rig := within(pkg, "internal") && strings.HasSuffix(pkg, "test")
		if rig || strings.HasSuffix(name, "_test.go") || within(pkg, "test", "bench", "vda5050") && !within(pkg, "test/errand") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, read(t, name), parser.ImportsOnly)
		require.NoError(t, err)
		own := imports[pkg]
		for _, spec := range file.Imports {
			rest, ok := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if ok && !slices.Contains(own, "tessel"+rest) {
				own = append(own, "tessel"+rest)
			}
		}
		imports[pkg] = own
	}
	return imports
}

func TestImportsPointDownTheList(t *testing.T) {
	list, used := readLayers(t), map[int]bool{}
	for pkg, imports := range ownImports(t) {
		rank := list.rank(pkg)
		used[rank] = true
		assert.NotEqual(t, -1, rank, "docs/internals/architecture.md does not list %s", pkg)
		for _, imported := range imports {
			assert.True(t, list.rank(imported) >= rank, "%s imports %s, which docs/internals/architecture.md does not list after it", pkg, imported)
		}
	}
	for rank, name := range list {
		assert.True(t, used[rank], "docs/internals/architecture.md lists %s, which does not exist", name)
	}
}

// The checker comes last in the list, so it cannot import the runtime. This is the other direction.
func TestOnlyTheSimulatorImportsTheChecker(t *testing.T) {
	simulator := []string{"cmd/tessel-sim", "cmd/tessel-sim-tractors", "internal/sim"}
	for pkg, imports := range ownImports(t) {
		for _, imported := range imports {
			assert.False(t, within(imported, simulator...) && !within(pkg, simulator...), "%s imports %s", pkg, imported)
		}
	}
}

// What a tractor links is in its memory. The simulator's tractors are there to measure that.
func TestATractorLinksNoServer(t *testing.T) {
	serverOnly := regexp.MustCompile(`/pebble/v2$|etcd.io/raft/|/client_golang/|/cobra$|/aws/|` +
		`/tessel/internal/(node|node/metrics|storage/(store|backup)|raft/.*|shard/replica|cluster/(transport|controller)|routing/dispatch|edge/relay)$`)
	for _, program := range []string{"edge", "cmd/tessel-edge", "cmd/tessel-sim-tractors"} {
		linked, err := exec.CommandContext(t.Context(), "go", "list", "-deps", module+"/"+program).Output()
		require.NoError(t, err)
		require.Contains(t, string(linked), "/tessel/internal/edge/spool\n")
		for pkg := range strings.FieldsSeq(string(linked)) {
			assert.NotRegexp(t, serverOnly, pkg, "%s links it", program)
		}
	}
}

func TestExamplesUseOnlyThePublicAPI(t *testing.T) {
	for pkg, imports := range ownImports(t) {
		for _, imported := range imports {
			assert.False(t, within(pkg, "examples") && within(imported, "internal"), "%s imports %s", pkg, imported)
		}
	}
}
