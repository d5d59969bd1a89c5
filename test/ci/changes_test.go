package main

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATestThatIsGoneNeedsAReason(t *testing.T) {
	const (
		a, b = "func TestA(t *testing.T) {}\n", "func FuzzB(f *testing.F) {}\n"
		sdk  = "test(\"a name's kept\", async (t) => {\n"
		then = a + a + b + sdk + "func TestMain(m *testing.M) {}\n"
	)
	require.NoError(t, vanished(then, sdk+b+a+a, "# Nothing.\n"))
	require.NoError(t, vanished(then, a+a, "\ufeffFuzzB\tits decoder is gone\r\na name's kept\trenamed\r\n"))

	require.ErrorContains(t, vanished(then, a+a+sdk, ""), `"FuzzB" is gone`)
	require.ErrorContains(t, vanished(then, a+a+b, ""), `"a name's kept" is gone`)
	require.ErrorContains(t, vanished(then, a+b+sdk, ""), `"TestA" is gone`, "another package has one of that name")
	require.ErrorContains(t, vanished(then, a+a+sdk, "FuzzB\t\n"), "needs a name, a tab and a reason")
}

func TestWhichTestsHaveChanged(t *testing.T) {
	const same = "func TestLine(t *testing.T) { a() }\n\nfunc TestSame(t *testing.T) {\n\tif a {\n\t}\n}\n"
	then := same + "func TestEdited(t *testing.T) {\n\ta()\n}\nfunc TestGone(t *testing.T) {}\n"
	now := same + "func TestEdited(t *testing.T) {\n\tb()\n}\nfunc TestNew(t *testing.T) {}\nfunc Example() {\n\ta()\n}\nfunc TestMain(m *testing.M) {}\n"
	require.Equal(t, []string{"TestEdited", "TestNew"}, changedTests(then, now))
}

func TestWhichPackagesAFileAffects(t *testing.T) {
	imports := map[string][]string{".": {"."}, "./low": {"./low"}, "./high": {"./high", "./low", "./untested", "."}}
	for file, want := range map[string][]string{
		"low/a.go": {"./high", "./low"}, "low/web/embedded.js": {"./high", "./low"}, "low/a_test.go": {"./low"}, "low/testdata/a": {"./low"},
		"untested/a.go": {"./high"}, "kind.go": {".", "./high"}, "go.mod": {".", "./high", "./low"}, "README.md": nil, "docs/a.md": nil,
	} {
		hit := affected([]string{file}, imports)
		maps.DeleteFunc(hit, func(_ string, is bool) bool { return !is })
		require.Equal(t, want, slices.Sorted(maps.Keys(hit)), file)
	}
}
