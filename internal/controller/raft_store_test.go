package controller

import (
	"log/slog"
	"reflect"
	"testing"
)

// bbolt has no file system interface through which a test could observe its syncs.
func TestRaftLogIsOpenedWithSync(t *testing.T) {
	c := startCluster(t, 3, useShortTimeouts)
	c.stopControllers(1)
	store, err := openRaftStore(c.makeOptions(1), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if reflect.ValueOf(store.BoltStore).Elem().FieldByName("conn").Elem().FieldByName("NoSync").Bool() {
		t.Error("the database has NoSync=true")
	}
}
