package netfault

import (
	"errors"
	"fmt"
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
			err = errors.Join(setOption(descriptor, unix.IP_TTL, options.ttl), setOption(descriptor, unix.IP_MINTTL, options.minTTL))
		}
		if err := errors.Join(err, unix.Close(descriptor)); err != nil {
			return fmt.Errorf("set the options of descriptor=%d of pid=%d: %w", number, pid, err)
		}
	}
	return nil
}

func setOption(descriptor, option, value int) error {
	if value == 0 {
		return nil
	}
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, option, value)
}
