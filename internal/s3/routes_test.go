package s3

import (
	"fmt"
	"testing"

	"ringstore/internal/s3/access"
)

func TestPolicyAcceptsActionOfEveryOperation(t *testing.T) {
	for _, routed := range operations {
		for _, action := range []access.Action{routed.action, routed.action.ForVersion("version")} {
			text := fmt.Appendf(nil, `{"Statement":{"Effect":"Deny","Principal":"*","Resource":"*","Action":"s3:%s"}}`, action)
			if _, err := access.ParsePolicy(text, "bucket", isConditionKey); err != nil {
				t.Errorf("operation=%s: %v", routed.name, err)
			}
		}
	}
}
