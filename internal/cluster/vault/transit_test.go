package vault

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/vault/vaulttest"
	"ringstore/internal/testing/testutil"
)

var testKey = encryption.ServiceKey{Tenant: 1, Name: "reels"}

func startTransit(t *testing.T) (_ *vaulttest.Server, _ *Transit, ciphertext string) {
	server := vaulttest.Start(t)
	transit := testutil.MustSucceed(NewTransit(server.Settings))
	_, ciphertext, err := transit.GenerateKey(testKey)
	testutil.RequireNoError(t, err)
	return server, transit, ciphertext
}

func TestVerificationSharesNoEarlierRequest(t *testing.T) {
	server, transit, ciphertext := startTransit(t)
	received, release := server.HoldReplies(t)
	earlierErr, laterErr := make(chan error, 1), make(chan error, 1)
	go func() { earlierErr <- transit.VerifyKey(testKey, ciphertext) }()
	<-received
	server.Generation.Store(2)
	go func() { laterErr <- transit.VerifyKey(testKey, ciphertext) }()
	select {
	case <-received:
	case err := <-laterErr:
		t.Fatalf("the verification sent no request of its own, and returned error=%v", err)
	}
	release()
	testutil.RequireNoError(t, <-earlierErr)
	if err := <-laterErr; !errors.Is(err, encryption.ErrKeyReplaced) {
		t.Fatalf("error=%v, expected %v", err, encryption.ErrKeyReplaced)
	}
}

func TestWaitersOfSilentVaultAreBounded(t *testing.T) {
	set, released := &waiterSet{timeout: time.Millisecond}, make(chan struct{})
	request := func() (wrappingKey, error) { //nolint:unparam // waitForRequest requires this signature.
		<-released
		return wrappingKey{ciphertext: "ciphertext"}, nil
	}
	if _, err := set.waitForRequest("key", nil, request); !errors.Is(err, errTimeout) {
		t.Fatalf("error=%v, expected %v", err, errTimeout)
	}
	set.timeout = time.Hour
	for _, limit := range []int{maxProbeCount, maxWaiterCount} {
		started, results := make(chan struct{}), make(chan error)
		for range limit {
			go func() {
				_, err := set.waitForRequest("key", func() { started <- struct{}{} }, request)
				results <- err
			}()
			<-started
		}
		_, err := set.waitForRequest("key", func() { t.Fatalf("a request waits behind limit=%d others", limit) }, request)
		if !errors.Is(err, errTooManyWaiters) {
			t.Fatalf("error=%v, expected %v", err, errTooManyWaiters)
		}
		close(released)
		for range limit {
			testutil.RequireNoError(t, <-results)
		}
		released = make(chan struct{})
	}
}
