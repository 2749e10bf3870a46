package storage

import (
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The constants of <linux/aio_abi.h>.
const (
	aioCommandWrite = 1
	aioFlagEventFD  = 1
)

// aioRequest is struct iocb.
type aioRequest struct {
	_ uint64
	// keyAndFlags has aio_rw_flags in its high half in either byte order.
	keyAndFlags     uint64
	command         uint16
	_               int16
	descriptor      uint32
	address, length uint64
	offset          int64
	_               uint64
	flags           uint32
	eventDescriptor uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	_      [2]uint64
	result int64
	_      int64
}

// asyncWriter writes a file that has O_DIRECT with Linux AIO, one request at a time. The goroutine waits
// for an eventfd in the network poller, so no thread sleeps and no processor changes its thread.
type asyncWriter struct {
	context    uintptr
	eventFile  *os.File
	connection syscall.RawConn
	// pollRequest is advanceRequest, bound once to save an allocation for each write.
	pollRequest func(uintptr) bool

	request  aioRequest
	requests [1]*aioRequest
	event    aioEvent
	// data keeps the memory of request alive.
	data        []byte
	isSubmitted bool
	submitError syscall.Errno
}

// newAsyncWriter returns nil if the kernel refuses AIO, as some sandboxes do.
func newAsyncWriter(file vfs.File) *asyncWriter {
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	w := &asyncWriter{eventFile: os.NewFile(uintptr(eventDescriptor), "aio")}
	w.connection, _ = w.eventFile.SyscallConn() // It fails only for a nil file.
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		_ = w.eventFile.Close() // It was never used.
		return nil
	}
	w.request = aioRequest{
		keyAndFlags: unix.RWF_DSYNC << 32, command: aioCommandWrite, descriptor: uint32(file.Fd()),
		flags: aioFlagEventFD, eventDescriptor: uint32(eventDescriptor),
	}
	w.requests[0], w.pollRequest = &w.request, w.advanceRequest
	return w
}

// writeDurably returns once the disk has data durably. data and offset are aligned to blockBytes.
func (w *asyncWriter) writeDurably(data []byte, offset int64) error {
	w.data, w.isSubmitted = data, false
	w.request.address, w.request.length, w.request.offset = uint64(uintptr(unsafe.Pointer(&data[0]))), uint64(len(data)), offset
	if err := w.connection.Read(w.pollRequest); err != nil {
		return err
	}
	w.data = nil
	switch {
	case w.submitError == 0 && w.event.result < 0:
		return syscall.Errno(-w.event.result)
	case w.submitError != 0 || w.event.result != int64(len(data)):
		return errNotWritten
	}
	return nil
}

// advanceRequest reports whether the request has ended. The poller is edge-triggered, so the eventfd is never read.
func (w *asyncWriter) advanceRequest(uintptr) bool {
	if !w.isSubmitted {
		w.isSubmitted = true
		// Not a raw system call: it waits for the filesystem's journal to update the modification time, and
		// for a slot in the disk's queue. A raw call on a hung disk would stop the garbage collector.
		_, _, w.submitError = syscall.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.requests)))
		return w.submitError != 0
	}
	var noTimeout unix.Timespec
	count, _, _ := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1,
		uintptr(unsafe.Pointer(&w.event)), uintptr(unsafe.Pointer(&noTimeout)), 0)
	return count == 1
}

// close requires that no request is pending.
func (w *asyncWriter) close() {
	_ = w.eventFile.Close() // It holds no data.
	// io_destroy takes tens of milliseconds, and fails only for an unknown context.
	go func() { _, _, _ = syscall.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) }()
}
