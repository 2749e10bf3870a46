package controlapi

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

func TestHistoryOmitsEachKindOfSecret(t *testing.T) {
	credential := &catalog.AccessKey{ID: "id", Secret: "the-secret"}
	for name, delta := range map[string]*catalog.Delta{
		"access key": {Revision: 1, AccessKeys: []*catalog.AccessKey{credential}},
		"target":     {Revision: 1, Targets: []*catalog.Target{{Credential: credential}}},
		"import":     {Revision: 1, Buckets: []*catalog.Bucket{{Import: &catalog.Import{Credential: credential}}}},
	} {
		var history History
		history.Append(delta, delta.Encode())
		for role, expected := range map[rpc.Role]bool{rpc.RoleNode: true, rpc.RoleDaemon: false, rpc.RoleObserver: false} {
			if hasSecret := bytes.Contains(history.ListDeltas(0, 1, role)[0], []byte(credential.Secret)); hasSecret != expected {
				t.Errorf("delta=%q role=%v: has_secret=%t, expected %t", name, role, hasSecret, expected)
			}
		}
	}
}
