//go:build !unix

package env

func openFiles() int { return 0 }
