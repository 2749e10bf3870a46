//go:build !linux

package node

import "context"

// RunHugePageAdvisor does nothing, because only Linux has transparent huge pages.
func RunHugePageAdvisor(context.Context) {}
