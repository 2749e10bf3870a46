package bench

import "testing"

func TestVerifyListingComparesEveryKey(t *testing.T) {
	store := prepareCommandTest(t)
	executeJSONCommand(t, "-w put=3,delete=1 -c 4 -n 3000 --keys 2100 --size 1 --distribution sequential --versioning --state state",
		"run.json", nil)
	const arguments = "verify-listing -c 2 --retry-timeout 1ms --state state"
	if report := executeJSONCommand(t, arguments, "exact.json", nil); report.Total.SuccessCount != 3 || report.StaleListingCount != 0 {
		t.Errorf("page_count=%d stale_listings=%d, expected 3 and 0", report.Total.SuccessCount, report.StaleListingCount)
	}
	for _, injected := range []faults{{selectListed: selectNone}, {selectListed: selectLastPut}, replaceText("<Size>", "<Size>1")} {
		store.setFaults(injected)
		executeJSONCommand(t, arguments, "wrong.json", ErrWrongAnswer)
	}
}
