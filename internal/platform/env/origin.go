package env

import "strings"

// bornAt parts an origin's inode from its birth time, if it has one.
const bornAt = ", born "

// SameOrigin prefers birth times, since inodes are used again, and some file systems number them anew at each mount.
// But a new kernel may give a birth time where the last gave none.
func SameOrigin(a, b string) bool {
	inodeA, bornA, datedA := strings.Cut(a, bornAt)
	inodeB, bornB, datedB := strings.Cut(b, bornAt)
	if datedA && datedB {
		return bornA == bornB
	}
	return inodeA == inodeB
}
