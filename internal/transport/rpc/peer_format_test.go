package rpc

import (
	"fmt"
	"testing"
)

func TestPeerFormatLabelsNodeIDsAndKeepsCertificateNames(t *testing.T) {
	for name, expected := range map[string]string{
		"node-8": "node(id=8)", "daemon-8": "daemon(node_id=8)", "gateway-8": "gateway-8", "controller-1": "controller(id=1)",
	} {
		peer, err := ParsePeer(name)
		if text := fmt.Sprint(peer); err != nil || text != expected || peer.String() != name {
			t.Errorf("text=%q name=%q error=%v, expected text=%q name=%q", text, peer.String(), err, expected, name)
		}
	}
}
