package archive

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
)

// checkMounted fails if the machine is set up to mount something at or above the folder, and has not.
// Nothing in an empty folder tells a bare mount point from a new archive.
func (f *folder) checkMounted() error {
	mounted := f.mountPoints("/proc/self/mounts")
	if len(mounted) == 0 {
		return nil
	}
	root := resolved(f.root) + "/"
	for _, point := range f.mountPoints("/etc/fstab") {
		if point = resolved(point); strings.HasPrefix(root, point+"/") && !slices.Contains(mounted, point) {
			return fmt.Errorf("/etc/fstab lists %s, which is not mounted", point)
		}
	}
	return nil
}

// mountPoints reads a table in the form of fstab. A machine that lacks it has none.
func (f *folder) mountPoints(table string) (points []string) {
	file, err := f.disk.Open(table)
	if err != nil {
		return nil
	}
	defer file.Close()
	text, _ := io.ReadAll(file)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0][0] != '#' && filepath.IsAbs(fields[1]) {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}

func resolved(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// MayBeBare reports whether a new store may be an empty mount point, which the real one will hide.
func MayBeBare(store Store) bool {
	_, is := store.(interface{ CanBeMountedOver() })
	return is
}

// CanBeMountedOver is for MayBeBare.
func (*folder) CanBeMountedOver() {}
