package s3

import (
	"fmt"
	"slices"
	"testing"

	"ringstore/internal/service/s3/access"
)

func TestPolicyAcceptsActionOfEveryOperation(t *testing.T) {
	for _, routed := range operations {
		actions := []access.Action{routed.action}
		if slices.Contains(routed.parameters, "versionId") {
			actions = append(actions, routed.action.ForVersion("version"))
		}
		for _, action := range actions {
			text := fmt.Appendf(nil, `{"Statement":{"Effect":"Deny","Principal":"*","Resource":"*","Action":"s3:%s"}}`, action)
			if _, err := access.ParsePolicy(text, "bucket", isConditionKey); err != nil {
				t.Errorf("operation=%s: %v", routed.name, err)
			}
		}
	}
}
