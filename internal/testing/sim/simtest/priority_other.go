//go:build !linux

package simtest

func lowerPriority() error { return nil }
