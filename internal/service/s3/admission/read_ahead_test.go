package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/cluster/catalog"
)

// downloadBytes is the reservation of a download without its read-ahead.
const downloadBytes = 325 << 10

// startDownloads admits count downloads at once. Each then takes as much read-ahead as it gets, up to 24 MiB.
func startDownloads(t *testing.T, c *Controller, tenant catalog.TenantID, count int) (downloads []*testRequest) {
	t.Helper()
	startedAt := time.Now()
	for range count {
		download, isAdmitted := startRequest(c, tenant, downloadBytes)
		if !isAdmitted || time.Since(startedAt) > 0 {
			t.Fatalf("tenant=%d has waited after download_count=%d", tenant, len(downloads))
		}
		downloads = append(downloads, download)
	}
	renewReadAhead(downloads)
	return downloads
}

// renewReadAhead lets each download consume its window, and ask for the next one.
func renewReadAhead(downloads []*testRequest) (byteCount int64) {
	for _, download := range downloads {
		download.ReleaseReadAhead(download.memory.readAheadBytes)
		for download.memory.readAheadBytes < 24*mebibyte && download.AcquireReadAhead(mebibyte/4) {
			byteCount += mebibyte / 4
		}
	}
	return byteCount
}

func TestSlowDownloadsLeaveAnotherTenantItsFairShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{MaxBufferedBytes: 400 * mebibyte})
		downloads := startDownloads(t, c, 1, 300)
		stop := make(chan struct{})
		go func() {
			for ticker := time.Tick(time.Second); ; renewReadAhead(downloads) {
				select {
				case <-ticker:
				case stop <- struct{}{}:
					return
				}
			}
		}()
		others := startRequestsUntilRefused(c, 2)
		<-stop
		checkEqual(t, "has the second tenant its fair share", len(others) >= 150, true)
		checkEqual(t, "has it as much as the first", c.tenants[2].memory.used >= c.tenants[1].memory.used, true)
		for _, request := range slices.Concat(downloads, others) {
			checkEqual(t, "is aborted", request.isAborted.Load(), false)
			request.Release()
		}
		checkIdle(t, c)
	})
}

func TestReadAheadLeavesMemoryForSmallRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{})
		players := startDownloads(t, c, 1, 2000)
		checkEqual(t, "is the memory contended", players[0].IsMemoryContended(), true)
		checkEqual(t, "has the tenant read-ahead", renewReadAhead(players) > 600*mebibyte, true)
		for _, tenant := range []catalog.TenantID{1, 2} {
			startDownloads(t, c, tenant, 100)
		}
		checkEqual(t, "has a third tenant a whole window", renewReadAhead(startDownloads(t, c, 3, 1)), 24*mebibyte)
		time.Sleep(readAheadContentionDuration)
		checkEqual(t, "is the memory contended later", players[0].IsMemoryContended(), false)
	})
}

func TestReadAheadYieldsToAWaitingRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Limits{MaxBufferedBytes: 100 * mebibyte})
		downloads := startDownloads(t, c, 1, 10)
		var isAdmitted bool
		go func() { _, isAdmitted = startRequest(c, 2, 95*mebibyte) }()
		synctest.Wait()
		checkEqual(t, "is admitted beside the read-ahead", isAdmitted, false)
		renewReadAhead(downloads)
		synctest.Wait()
		checkEqual(t, "is admitted after one window", isAdmitted, true)
	})
}

func TestReadAheadNeverLeaksOrExceedsTheCapacity(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			c, random := NewController(Limits{MaxBufferedBytes: 64 * mebibyte}), rand.New(rand.NewPCG(seed, 0))
			var requests []*testRequest
			for range 2000 {
				size := downloadBytes + random.Int64N(8*mebibyte)>>random.IntN(8)
				if index := random.IntN(len(requests) + 1); index == len(requests) {
					if request, isAdmitted := startRequest(c, catalog.TenantID(1+random.IntN(3)), size); isAdmitted {
						requests = append(requests, request)
					}
				} else if applyRandomCall(random, requests[index], size) {
					requests = slices.Delete(requests, index, index+1)
				}
				checkAccounts(t, c)
			}
			for _, request := range requests {
				request.Release()
			}
			checkAccounts(t, c)
			checkIdle(t, c)
			time.Sleep(timerInterval)
		})
	}
}

// applyRandomCall reports whether it has released request. A request that stalls is aborted for another tenant.
func applyRandomCall(random *rand.Rand, request *testRequest, size int64) bool {
	switch random.IntN(40) {
	case 0:
		request.Release()
		return true
	case 1, 2, 3:
		request.BeginClientCall()
	case 4, 5, 6, 7, 8:
		request.ReleaseReadAhead(min(size, request.memory.readAheadBytes))
	default:
		request.AcquireReadAhead(size)
	}
	return false
}

func checkAccounts(t *testing.T, c *Controller) {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var heldBytes, readAheadBytes int64
	for _, entry := range c.memory.holders {
		heldBytes, readAheadBytes = heldBytes+entry.amount, readAheadBytes+entry.readAheadBytes
	}
	for _, tenant := range c.tenants {
		readAheadBytes -= tenant.memory.readAheadBytes
	}
	if heldBytes != c.memory.used || heldBytes > c.memory.capacity || readAheadBytes != 0 {
		t.Fatalf("held_bytes=%d used=%d unaccounted_read_ahead_bytes=%d", heldBytes, c.memory.used, readAheadBytes)
	}
}
