package env

import (
	"errors"
	"syscall"
)

// Unreadable reports whether the error of a read means a bad sector, or a checksum of the file system that failed.
func Unreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// ErrUnreadable marks such an error, where it could be taken for that of a write. It means damage, as wrong bytes do.
var ErrUnreadable = errors.New("unreadable")

// NoRoom reports whether an error comes from a full disk or quota.
func NoRoom(err error) bool {
	return err != nil && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}
