//go:build !linux

package netfault

import "errors"

func setSocketOptions(int, int, socketOptions) error { return errors.ErrUnsupported }
