package netfault

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

func setSocketOptions(pid, exemptPort int, options socketOptions) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("pidfd_open of pid=%d: %w", pid, err)
	}
	defer unix.Close(process)
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		// Every name is a number.
		number, _ := strconv.Atoi(entry.Name())
		descriptor, err := unix.PidfdGetfd(process, number, 0)
		if errors.Is(err, unix.EBADF) {
			continue
		} else if err != nil {
			return fmt.Errorf("pidfd_getfd of pid=%d: %w", pid, err)
		}
		// The address is nil unless the descriptor is a socket.
		address, _ := unix.Getsockname(descriptor)
		if local, isIPv4 := address.(*unix.SockaddrInet4); isIPv4 && local.Port != exemptPort {
			err = errors.Join(
				setOption(descriptor, unix.IP_TTL, options.ttl), setOption(descriptor, unix.IP_MINTTL, options.minTTL),
				attachFilter(descriptor, options.loss),
			)
		}
		if err := errors.Join(err, unix.Close(descriptor)); err != nil {
			return fmt.Errorf("set the options of descriptor=%d of pid=%d: %w", number, pid, err)
		}
	}
	return nil
}

func attachFilter(descriptor int, loss *lossFilter) error {
	if loss == nil {
		return nil
	}
	// These are SKF_NET_OFF plus the offset of the TTL, and SKF_AD_OFF plus SKF_AD_RANDOM.
	const ttlOffset, randomOffset = 1<<32 - 0x100000 + 8, 1<<32 - 0x1000 + 56
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: ttlOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: loss.ttl, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: loss.percent * (math.MaxUint32 / 100), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	if loss.ttl == 0 {
		program = program[2:]
	}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
		&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

func setOption(descriptor, option, value int) error {
	if value == 0 {
		return nil
	}
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, option, value)
}
