//go:build !linux

package cpuload

func readCoreTimes() coreTimes { return coreTimes{} }
