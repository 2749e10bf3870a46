package directio

import (
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"ringstore/internal/base/cpuload"
)

// The constants of <linux/aio_abi.h>.
const (
	aioCommandWrite    = 1
	aioCommandSyncData = 3
	aioFlagEventFD     = 1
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

// AsyncWriter writes and syncs files with Linux AIO, one request at a time. The goroutine waits for an eventfd in the
// network poller. A blocking system call would keep its processor idle until Go's monitor thread wakes, for up to 20 ms.
//
// The methods of a nil AsyncWriter return ErrNotWritten.
type AsyncWriter struct {
	context         uintptr
	eventFile       *os.File
	eventDescriptor uint32
	connection      syscall.RawConn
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

// NewAsyncWriter returns nil if the kernel refuses AIO, as some sandboxes do.
func NewAsyncWriter() *AsyncWriter {
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	w := &AsyncWriter{eventFile: os.NewFile(uintptr(eventDescriptor), "aio"), eventDescriptor: uint32(eventDescriptor)}
	w.connection, _ = w.eventFile.SyscallConn() // It fails only for a nil file.
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		_ = w.eventFile.Close() // It was never used.
		return nil
	}
	w.requests[0], w.pollRequest = &w.request, w.advanceRequest
	return w
}

// WriteDurably returns once the disk has data durably. file has O_DIRECT, and data and offset are aligned to BlockBytes.
func (w *AsyncWriter) WriteDurably(file vfs.File, data []byte, offset int64) error {
	return w.runRequest(file, aioRequest{
		keyAndFlags: unix.RWF_DSYNC << 32, command: aioCommandWrite,
		address: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint64(len(data)), offset: offset,
	}, data)
}

// SyncData is fdatasync.
func (w *AsyncWriter) SyncData(file vfs.File) error {
	return w.runRequest(file, aioRequest{command: aioCommandSyncData}, nil)
}

func (w *AsyncWriter) runRequest(file vfs.File, request aioRequest, data []byte) error {
	if w == nil {
		return ErrNotWritten
	}
	request.descriptor, request.flags, request.eventDescriptor = uint32(file.Fd()), aioFlagEventFD, w.eventDescriptor
	w.request, w.data, w.isSubmitted = request, data, false
	if err := w.connection.Read(w.pollRequest); err != nil {
		return err
	}
	w.data = nil
	switch {
	case w.submitError == 0 && w.event.result < 0:
		return syscall.Errno(-w.event.result)
	case w.submitError != 0 || w.event.result != int64(len(data)):
		return ErrNotWritten
	}
	return nil
}

// advanceRequest reports whether the request has ended. The poller is edge-triggered, so the eventfd is never read.
func (w *AsyncWriter) advanceRequest(uintptr) bool {
	if !w.isSubmitted {
		w.isSubmitted = true
		// Not a raw system call: it waits for the filesystem's journal to update the modification time, and
		// for a slot in the disk's queue. A raw call on a hung disk would stop the garbage collector.
		if cpuload.GetValue('r') > 0 {
			_, _, w.submitError = syscall.RawSyscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.requests)))
			return w.submitError != 0
		}
		_, _, w.submitError = syscall.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.requests)))
		return w.submitError != 0
	}
	var noTimeout unix.Timespec
	count, _, _ := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1,
		uintptr(unsafe.Pointer(&w.event)), uintptr(unsafe.Pointer(&noTimeout)), 0)
	return count == 1
}

// Close requires that no request is pending.
func (w *AsyncWriter) Close() {
	if w == nil {
		return
	}
	_ = w.eventFile.Close() // It holds no data.
	// io_destroy takes tens of milliseconds, and fails only for an unknown context.
	go func() { _, _, _ = syscall.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) }()
}
