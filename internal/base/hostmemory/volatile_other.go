//go:build !linux

package hostmemory

import "errors"

func checkVolatile(string) error { return errors.ErrUnsupported }
