//go:build !linux

package yard

import "syscall"

const portsAreShared = false

func diesWithParent() *syscall.SysProcAttr { return nil }
