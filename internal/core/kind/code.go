package kind

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Describe says what a process with these kinds runs.
func Describe(kinds []Hosted) *tesselv1.Code {
	code := &tesselv1.Code{Build: build(), Version: version.Current}
	for _, hosted := range kinds {
		code.Kinds = append(code.Kinds, cmp.Or(hosted.Code, &tesselv1.KindCode{Name: hosted.Kind.Name(), ReadsAll: true}))
		if hosted.Build != "" {
			code.Build = hosted.Build + "+" + build()
		}
	}
	slices.SortFunc(code.Kinds, func(a, b *tesselv1.KindCode) int { return cmp.Compare(a.Name, b.Name) })
	return code
}

// LacksCommand reports whether code is known not to have a command.
func LacksCommand(code *tesselv1.KindCode, command string) bool {
	_, has := slices.BinarySearch(code.GetCommands(), command)
	return !has && len(code.GetCommands()) > 0
}

const unknownBuild = "unknown"

// Identified reports whether code's build tells its executable from all others.
func Identified(code *tesselv1.Code) bool { return !strings.HasSuffix(code.Build, unknownBuild) }

// build names the executable. A commit alone would not tell apart builds of a changed tree, or outside a repository.
var build = sync.OnceValue(func() string {
	name := unknownBuild
	if sum, err := executableHash(); err == nil {
		name = fmt.Sprintf("%08x", sum>>32)
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				name = fmt.Sprintf("%.7s-%s", setting.Value, name)
			}
		}
	}
	return name
})

// Executable is the Hosted.Maker of a kind in Go. A commit would miss a value that the linker sets, and two programs of one repository.
var Executable = sync.OnceValue(func() uint64 {
	sum, err := executableHash()
	if err != nil {
		sum = rand.Uint64()
	}
	return sum | 1
})

var executableHash = sync.OnceValues(hashExecutable)

func hashExecutable() (uint64, error) {
	path, err := os.Executable()
	if err != nil {
		return 0, err
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	sum := xxhash.New()
	_, err = io.Copy(sum, file)
	return sum.Sum64(), err
}
