package main

import (
	"os"
	"path"
	"slices"
	"strings"
)

// changes is how the working tree differs from the commit where it left another branch.
type changes struct {
	files []string
	// tests are those whose functions are new or differ.
	tests []testID
}

func changesSince(branch string) (c changes, err error) {
	base, err := output("git", "merge-base", branch, "HEAD")
	if err != nil {
		return c, err
	}
	if c.files, err = output("git", "diff", "--name-only", "--no-renames", base[0]); err != nil {
		return c, err
	}
	untracked, err := output("git", "ls-files", "--others", "--exclude-standard")
	c.files = append(c.files, untracked...)
	for _, file := range c.files {
		if !strings.HasSuffix(file, "_test.go") || strings.Contains(file, "/testdata/") || inOtherModule(file) {
			continue
		}
		// Either may not exist.
		then, _ := output("git", "show", base[0]+":"+file)
		now, _ := os.ReadFile(file)
		for _, name := range changedTests(strings.Join(then, "\n"), string(now)) {
			c.tests = append(c.tests, testID{packageOf(file), name})
		}
	}
	return c, err
}

// changedTests compares two texts of a file, white space aside.
func changedTests(then, now string) (names []string) {
	old := testsIn(then)
	for name, text := range testsIn(now) {
		if !slices.Equal(strings.Fields(old[name]), strings.Fields(text)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// testImports gives, for each package with tests, the packages of this module that go into them, and itself.
func testImports() (map[string][]string, error) {
	lines, err := output("go", "list", "-test", "-tags=long", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "./...")
	imports := map[string][]string{}
	for _, line := range lines {
		words := strings.Fields(line)
		if tested, ok := strings.CutSuffix(words[0], ".test"); ok {
			pkg := "." + strings.TrimPrefix(tested, module)
			for _, word := range append(words[1:], tested) {
				if own, ok := strings.CutPrefix(word, module); ok {
					imports[pkg] = append(imports[pkg], "."+own)
				}
			}
		}
	}
	return imports, err
}

// affected gives the packages whose tests some files can change. A file that is not Go counts for the nearest package above it, but for the root.
func affected(files []string, imports map[string][]string) map[string]bool {
	known, hit := map[string]bool{}, map[string]bool{}
	for _, used := range imports {
		for _, pkg := range used {
			known[pkg] = true
		}
	}
	for _, file := range files {
		owner := packageOf(file)
		for !known[owner] && owner != "." {
			owner = packageOf(path.Clean(owner))
		}
		for pkg, used := range imports {
			switch {
			case file == "go.mod" || file == "go.sum":
				hit[pkg] = true
			case strings.HasSuffix(file, "_test.go") || strings.Contains(file, "/testdata/"):
				hit[pkg] = hit[pkg] || pkg == owner
			case owner != "." || path.Dir(file) == "." && path.Ext(file) == ".go":
				hit[pkg] = hit[pkg] || slices.Contains(used, owner)
			}
		}
	}
	return hit
}
