package rpc

import (
	"errors"

	"ringstore/internal/base/storageerr"
)

// storageCodes is the only place that decides how a failure of a device crosses the transport.
var storageCodes = []struct {
	err  error
	code Code
}{
	{err: storageerr.ErrNoSpace, code: CodeNoSpace},
	{err: storageerr.ErrOverloaded, code: CodeOverloaded},
	{err: storageerr.ErrOffline, code: CodeUnreachable},
	{err: storageerr.ErrBlobNotFound, code: CodeNotFound},
	{err: storageerr.ErrBlobUnreadable, code: CodeCorrupt},
	{err: storageerr.ErrBlobExpired, code: CodeConflict},
	{err: storageerr.ErrInvalid, code: CodeInvalid},
	{err: storageerr.ErrReadOnly, code: CodeForbidden},
}

// findStorageCode returns 0 unless the chain of err has an error of a device.
func findStorageCode(err error) Code {
	for _, entry := range storageCodes {
		if errors.Is(err, entry.err) {
			return entry.code
		}
	}
	return 0
}
