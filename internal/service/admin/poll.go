package admin

import (
	"context"
	"fmt"
	"time"

	"ringstore/internal/transport/rpc"
)

// PollUntil calls check every interval until it reports isDone, and returns its error. The error of an
// unfinished check describes what is awaited, and is returned only if ctx ends.
func PollUntil(ctx context.Context, interval time.Duration, check func() (isDone bool, err error)) error {
	for {
		isDone, err := check()
		if isDone {
			return err
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			if err == nil {
				return context.Cause(ctx)
			}
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}

// retryConditionalChange repeats change, which reads the catalog and edits an entry, while other commands replace that entry first.
func (c *Client) retryConditionalChange(ctx context.Context, change func() error) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return PollUntil(ctx, 10*time.Millisecond, func() (bool, error) {
		err := change()
		return rpc.GetCode(err) != rpc.CodeStaleMap, err
	})
}
