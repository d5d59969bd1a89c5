//go:build !linux

package gctune

func askForHugePages(int64) {}
