package admin

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/testing/testutil"
)

func TestVerifierNamesTheWorstObjectsUpToItsLimit(t *testing.T) {
	v := &verifier{options: VerifyOptions{FindingLimit: 2}}
	v.addImpaired(ImpairedObject{"bucket", "lost", repair.Lost})
	for index := 9; index >= 0; index-- {
		v.addImpaired(ImpairedObject{"bucket", strconv.Itoa(index), repair.Degraded})
	}
	v.keepWorstObjects()
	expected := []ImpairedObject{{"bucket", "lost", repair.Lost}, {"bucket", "0", repair.Degraded}}
	if !slices.Equal(v.Result.Impaired, expected) {
		t.Errorf("expected %v, got %v", expected, v.Result.Impaired)
	}
}

func TestReportIsPublishedWholeAndWithoutUnsavedRows(t *testing.T) {
	options := VerifyOptions{ReportPath: filepath.Join(t.TempDir(), "report")}
	state := makeVerifyState(verifyScope{})
	files := testutil.MustSucceed(openVerifyFiles(options, &state))
	state.Cursors[7], state.Requests[7] = []byte("key\xff"), controlapi.SurveyRefuted
	files.appendRow(fixityRow{Key: "saved"})
	testutil.RequireNoError(t, files.finish(&state))
	if _, err := os.Stat(options.ReportPath); err == nil {
		t.Fatal("the report was published with an unfinished partition")
	}
	files.appendRow(fixityRow{Key: "unsaved"})
	testutil.RequireNoError(t, files.rows.Flush())
	files.close()

	resumed := makeVerifyState(verifyScope{})
	files = testutil.MustSucceed(openVerifyFiles(options, &resumed))
	defer files.close()
	if string(resumed.Cursors[7]) != "key\xff" || resumed.Requests[7] != controlapi.SurveyRefuted {
		t.Errorf("cursors=%q requests=%v, expected those of the first run", resumed.Cursors, resumed.Requests)
	}
	clear(resumed.Cursors)
	testutil.RequireNoError(t, files.finish(&resumed))
	content := string(testutil.MustSucceed(os.ReadFile(options.ReportPath)))
	if strings.Count(content, "\n") != 1 || !strings.Contains(content, `"key":"saved"`) {
		t.Errorf("report=%q, expected only the saved row", content)
	}
}

func TestSilentDevicesOmitRemovedDeviceThatIsNotNeeded(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 7})
	for _, id := range []ring.DeviceID{5, 6} {
		m = catalogtest.UpdateDevice(m, id, func(device *catalog.Device) { device.IsRemoved = true })
	}
	for name, testCase := range map[string]struct {
		extents  []blob.ExtentStatus
		expected ring.List
	}{
		"readable":   {nil, ring.List{5, 7}},
		"unreadable": {make([]blob.ExtentStatus, 1), ring.List{5, 6, 7}},
	} {
		placement := ring.Placement{Partition: ring.MakePartitionID(ring.Hot, 0), Current: ring.List{1, 2, 3, 4, 5}}
		status := &blob.Status{Placement: placement, Extents: testCase.extents, SilentDevices: ring.List{5, 6, 7}}
		if actual := listSilentDevices(m, &repair.Object{Blobs: []*blob.Status{status}}); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s blob: silent_devices=%v, expected %v", name, actual, testCase.expected)
		}
	}
}
