package rpc_test

import (
	"errors"
	"fmt"
	"testing"

	"ringstore/internal/base/storageerr"
	"ringstore/internal/transport/rpc"
)

func TestStorageErrorsHaveCodes(t *testing.T) {
	for err, expected := range map[error]rpc.Code{
		storageerr.ErrOffline: rpc.CodeUnreachable,
		fmt.Errorf("read copy: %w", storageerr.ErrBlobNotFound):                       rpc.CodeNotFound,
		errors.Join(rpc.Errorf(rpc.CodeNoReply, "timeout"), storageerr.ErrOverloaded): rpc.CodeNoReply,
		errors.New("other"): rpc.CodeInternal,
	} {
		if code, sent := rpc.GetCode(err), rpc.ToError(err); code != expected || sent.Code != expected || sent.Message != err.Error() {
			t.Errorf("error=%q: GetCode() = %d, ToError() = %+v, expected code=%d", err, code, sent, expected)
		}
	}
}
