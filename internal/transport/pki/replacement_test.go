package pki

import (
	"path/filepath"
	"testing"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestOnlyAdjacentStagesAcceptEachOther(t *testing.T) {
	previous, next := testutil.MustSucceed(NewAuthority("alpha")), testutil.MustSucceed(NewAuthority("alpha"))
	path := filepath.Join(t.TempDir(), "node.pem")
	stages := []*Credentials{testutil.MustSucceed(previous.Issue(rpc.NodePeer(1)))}
	for _, stage := range testutil.MustSucceed(stages[0].PlanReplacement(next)) {
		testutil.RequireNoError(t, stage.Save(path))
		stages = append(stages, testutil.MustSucceed(LoadCredentials(path)))
	}
	for clientIndex, client := range stages {
		for serverIndex, server := range stages {
			_, err := runHandshake(t, client.ClientConfig(server.Peer()), server)
			if isAdjacent := max(clientIndex-serverIndex, serverIndex-clientIndex) <= 1; isAdjacent != (err == nil) {
				t.Errorf("client_stage=%d server_stage=%d: error=%v", clientIndex, serverIndex, err)
			}
		}
		if _, err := client.PlanReplacement(next); (err == nil) != (clientIndex == 0) {
			t.Errorf("a second plan at stage=%d has error=%v", clientIndex, err)
		}
	}
	if _, err := stages[0].PlanReplacement(testutil.MustSucceed(NewAuthority("beta"))); err == nil {
		t.Error("the authority of another cluster was accepted")
	}
}
