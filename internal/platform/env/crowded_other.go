//go:build !linux

package env

func crowding() func() bool { return nil }
