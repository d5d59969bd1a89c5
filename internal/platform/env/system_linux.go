package env

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

func origin(path string) string {
	var stat unix.Statx_t
	switch err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &stat); {
	case err != nil:
		return ""
	case stat.Mask&unix.STATX_BTIME != 0 && stat.Btime.Sec != 0:
		return fmt.Sprintf("inode %d%s%d.%09d", stat.Ino, bornAt, stat.Btime.Sec, stat.Btime.Nsec)
	}
	return fmt.Sprintf("inode %d", stat.Ino)
}

const bootIDFile = "/proc/sys/kernel/random/boot_id"

// machine is the kernel's id for this boot: anything on disk could be cloned.
func machine() string {
	id, err := os.ReadFile(bootIDFile)
	if err != nil {
		return rand.Text()
	}
	return strings.TrimSpace(string(id))
}
