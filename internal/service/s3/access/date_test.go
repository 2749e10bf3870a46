package access

import (
	"fmt"
	"strings"
	"testing"

	"ringstore/internal/transport/rpc"
)

func parseConditionPolicy(operatorName, value string) (*Policy, error) {
	text := fmt.Sprintf(`{"Statement":{"Effect":"Allow","Principal":"*","Action":"*","Resource":"*","Condition":{%q:{"aws:CurrentTime":%s}}}}`,
		operatorName, value)
	return ParsePolicy([]byte(text), "media", func(string) bool { return true })
}

func TestDateSpellingsMeanTheSameTime(t *testing.T) {
	for _, value := range []string{
		`"2030-03-01T00:00:00Z"`, `"2030-03-01T00:00:00.25Z"`, `"2030-03-01"`, `"2030-03"`, `"2030-03-01T00:00Z"`, `"2030-03-01T01:00+01:00"`,
		`"2030-03-01 00:00:00Z"`, `"2030-03-01T00:00:00+0000"`, `"2030-02-28 18:30-0530"`, `"2030-03-01 02:00:00+02"`, `"2030-03-01t00:00:00z"`,
		`"20300301T000000Z"`, `"1898553600"`, `1898553600`,
	} {
		policy, err := parseConditionPolicy("DateEquals", value)
		if err == nil {
			err = policy.ValidateDates(rpc.ClusterVersion6)
		}
		if err != nil {
			t.Errorf("value=%s: %v", value, err)
			continue
		}
		for actual, expected := range map[string]bool{"2030-03-01T00:00:00Z": true, "1898553600": true, "1898553601": false, "2030-03": false} {
			if policy.statements[0].conditions[0].matches(actual) != expected {
				t.Errorf("value=%s actual=%s: expected is_match=%t", value, actual, expected)
			}
		}
	}
}

func TestInvalidConditionValueNamesTheExpectedFormat(t *testing.T) {
	for _, testCase := range [][3]string{
		{"DateLessThan", `"2030-03-04T00:00:00"`, "time zone"}, {"DateLessThan", `"03/04/2030"`, "ISO 8601"},
		{"DateLessThan", `"2030-02-30"`, "ISO 8601"}, {"DateLessThan", `""`, "ISO 8601"}, {"DateLessThan", `true`, "ISO 8601"},
		{"NumericLessThan", `"1,000"`, "decimal number"}, {"Bool", `"yes"`, "true or false"}, {"IpAddress", `"192.0.2.*"`, "CIDR"},
	} {
		if _, err := parseConditionPolicy(testCase[0], testCase[1]); err == nil || !strings.Contains(err.Error(), testCase[2]) {
			t.Errorf("case=%q: error=%v", testCase, err)
		}
	}
}

func TestAmbiguousDateIsRefusedButStaysUnixTimeIfStored(t *testing.T) {
	for _, value := range []string{"2030", "203003", "20300304", "203003041200", "20300304120000", "1898553600000"} {
		for _, encoded := range []string{value, `"` + value + `"`, `["2030-03-04",` + value + `]`} {
			policy, err := parseConditionPolicy("DateEqualsIfExists", encoded)
			if err != nil || !policy.MakeFailClosed().statements[0].conditions[0].matches(value) {
				t.Fatalf("value=%s: error=%v, expected that a stored policy means Unix time", encoded, err)
			}
			if err := policy.ValidateDates(rpc.ClusterVersion6); err == nil || !strings.Contains(err.Error(), "ISO 8601") {
				t.Errorf("value=%s: error=%v, expected the date format", encoded, err)
			}
		}
	}
}

func TestNewDateSpellingNeedsClusterVersion6(t *testing.T) {
	for value, isValid := range map[string]bool{`"2030-03-04T00:00:00Z"`: true, `"2030-03-04"`: true, `0`: true, `"2030-03-04T00:00Z"`: false} {
		policy, err := parseConditionPolicy("DateEquals", value)
		if err != nil || (policy.ValidateDates(rpc.ClusterVersion6-1) == nil) != isValid {
			t.Errorf("value=%s: parse_error=%v, expected is_valid=%t", value, err, isValid)
		}
	}
}
