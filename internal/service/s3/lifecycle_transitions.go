package s3

import (
	"time"

	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/service/s3/s3xml"
)

// parseTransitions adds those of the Rule element entry to rule.
func parseTransitions(entry *s3xml.Element, rule *lifecycle.Rule) error {
	for _, element := range entry.FindChildren("Transition") {
		transition, err := parseTransition(element, "Days")
		if err != nil {
			return err
		}
		rule.Transitions = append(rule.Transitions, transition)
	}
	for _, element := range entry.FindChildren("NoncurrentVersionTransition") {
		transition, err := parseTransition(element, "NoncurrentDays")
		if err != nil {
			return err
		}
		rule.NoncurrentTransitions = append(rule.NoncurrentTransitions, transition)
	}
	return nil
}

func parseTransition(element *s3xml.Element, daysName string) (lifecycle.Transition, error) {
	days, date, newerCount := element.FindInteger32(daysName), element.FindTime("Date"), element.FindInteger32("NewerNoncurrentVersions")
	className := element.GetToken("StorageClass")
	transition := lifecycle.Transition{
		Class: lifecycle.ParseStorageClass(className), Days: dereference(days), NewerNoncurrentVersions: dereference(newerCount),
	}
	switch {
	case !transition.Class.IsCold():
		return transition, newError("InvalidStorageClass", "StorageClass is %.64q, expected STANDARD_IA, ONEZONE_IA or GLACIER_IR.", className)
	case (days == nil) == (date == nil):
		return transition, s3xml.NewMalformedError("A Transition requires either Days or Date.")
	case newerCount != nil && *newerCount <= 0:
		return transition, newArgumentError("NewerNoncurrentVersions", element.GetToken("NewerNoncurrentVersions"), "a positive integer")
	case date != nil && date.UnixMilli() == 0:
		return transition, newArgumentError("Date", element.GetToken("Date"), "a date after 1970")
	case date != nil:
		transition.Date = date.UnixMilli()
	}
	return transition, nil
}

func addTransitions(w *s3xml.Writer, rule *lifecycle.Rule) {
	for _, transition := range rule.Transitions {
		w.OpenElement("Transition")
		if transition.Date != 0 {
			w.AddTime("Date", time.UnixMilli(transition.Date))
		} else {
			w.AddInteger("Days", int64(transition.Days))
		}
		w.AddText("StorageClass", transition.Class.String())
		w.CloseElement()
	}
	for _, transition := range rule.NoncurrentTransitions {
		w.OpenElement("NoncurrentVersionTransition")
		w.AddInteger("NoncurrentDays", int64(transition.Days))
		w.AddPositiveInteger("NewerNoncurrentVersions", int64(transition.NewerNoncurrentVersions))
		w.AddText("StorageClass", transition.Class.String())
		w.CloseElement()
	}
}
