// Package fault holds networks, clocks and disks that can be made to fail. They
// stand in for the parts of an env.Env in the simulators and in tests.
//
// For real processes, use Network, NewClock(env.Real().Clock), and a SlowDisk
// around a LossyDisk. Inside a testing/synctest bubble, use MemNetwork,
// NewClock(NewFakeClock()), and a SlowDisk around vfs.NewCrashableMem().
package fault
