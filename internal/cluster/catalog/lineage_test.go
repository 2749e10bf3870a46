package catalog_test

import (
	"bytes"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/testing/testutil"
)

func TestAccessWithoutLineageHasTheEncodingOfEarlierReleases(t *testing.T) {
	for access, expected := range map[catalog.Access][]byte{
		{Tenant: 1, Revision: 2}:               {0x92, 1, 2},
		{Tenant: 1, Revision: 2, LineageID: 3}: {0x93, 1, 2, 3},
	} {
		encoded, decoded := testutil.MustSucceed(access.MarshalMsg(nil)), catalog.Access{LineageID: 4}
		if rest, err := decoded.UnmarshalMsg(encoded); err != nil || len(rest) > 0 || decoded != access || !bytes.Equal(encoded, expected) {
			t.Errorf("access=%+v has encoded=%x decoded=%+v error=%v, expected encoded=%x", access, encoded, decoded, err, expected)
		}
	}
	for _, encoded := range [][]byte{{}, {0x91, 1}, {0x93, 1, 2}, {0x95, 1, 2, 3, 4, 5}} {
		if _, err := new(catalog.Access).UnmarshalMsg(encoded); err == nil {
			t.Errorf("encoded=%x has no error", encoded)
		}
	}
}
