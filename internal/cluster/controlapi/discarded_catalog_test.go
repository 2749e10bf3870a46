package controlapi

import (
	"testing"
	"time"

	"ringstore/internal/transport/rpc"
)

func TestOnlyLastingRefusalDiscardsCatalog(t *testing.T) {
	refusal, unconfirmed := &rpc.Error{Code: rpc.CodeConflict, Revision: 1}, &rpc.Error{Code: rpc.CodeConflict}
	for name, testCase := range map[string]struct {
		results  []error
		expected bool
	}{
		"lasting":     {[]error{refusal, refusal, refusal, refusal}, true},
		"short":       {[]error{refusal, refusal}, false},
		"interrupted": {[]error{refusal, refusal, nil, refusal}, false},
		"unconfirmed": {[]error{refusal, unconfirmed, unconfirmed, unconfirmed}, false},
	} {
		detector, now := discardDetector{confirmed: make(chan struct{})}, time.Unix(1, 0)
		for index, err := range testCase.results {
			detector.recordPoll(err, now.Add(time.Duration(index)*discardConfirmationDelay/2))
		}
		if detector.isConfirmed != testCase.expected {
			t.Errorf("case=%s is_confirmed=%t, expected %t", name, detector.isConfirmed, testCase.expected)
		}
	}
}
