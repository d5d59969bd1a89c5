//go:build !linux

package child

import "syscall"

// Here a child learns of its host's death only from the end of its input.
func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
