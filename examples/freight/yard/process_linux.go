package yard

import "syscall"

// portsAreShared says that a child can listen on a port that its parent has bound.
const portsAreShared = true

func diesWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
