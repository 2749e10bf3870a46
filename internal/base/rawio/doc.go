// Package rawio reads and writes non-blocking sockets without notifying the Go scheduler, which would
// wake its monitor thread and, under load, hand the processor to another thread in the middle of the call.
package rawio
