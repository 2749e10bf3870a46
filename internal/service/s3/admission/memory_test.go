package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTricklingTransferYieldsToAnotherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{MaxBufferedBytes: mebibyte})
		slow, _ := startRequest(c, busyTenant, mebibyte)
		go func() {
			_, isAdmitted := startRequest(c, quietTenant, mebibyte)
			checkEqual(t, "is the other tenant admitted", isAdmitted, true)
		}()
		for range 30 {
			slow.BeginClientCall()
			time.Sleep(time.Second)
			slow.EndClientCall(300)
		}
		slow.Release()
		checkEqual(t, "is aborted", slow.isAborted.Load(), true)
	})
}

func TestBriefWaitAbortsOnlySilentTransfer(t *testing.T) {
	for byteCount, isAbortExpected := range map[int]bool{100 << 10: false, 0: true} {
		synctest.Test(t, func(t *testing.T) {
			c := NewController(Limits{MaxBufferedBytes: mebibyte})
			slow, _ := startRequest(c, busyTenant, mebibyte)
			time.AfterFunc(7*time.Second, func() { startRequest(c, quietTenant, mebibyte) })
			slow.BeginClientCall()
			for range 9 {
				time.Sleep(time.Second)
				if byteCount > 0 {
					slow.EndClientCall(byteCount)
					slow.BeginClientCall()
				}
			}
			slow.Release()
			checkEqual(t, "is aborted", slow.isAborted.Load(), isAbortExpected)
		})
	}
}

func TestShrinkMemoryAdmitsWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{MaxBufferedBytes: 4 * mebibyte})
		holder, _ := startRequest(c, busyTenant, 4*mebibyte)
		time.AfterFunc(time.Second, func() { holder.ShrinkMemory(mebibyte) })
		waiter, isAdmitted := startRequest(c, quietTenant, mebibyte)
		checkEqual(t, "is admitted", isAdmitted, true)
		checkEqual(t, "used memory", c.memory.used, 2*mebibyte)
		holder.Release()
		waiter.Release()
		checkIdle(t, c)
	})
}
