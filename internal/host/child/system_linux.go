package child

import "syscall"

// attributes have a child die with its host. A group of its own keeps Ctrl-C from it, so that its calls can end first.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
