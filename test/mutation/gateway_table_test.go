package mutation_test

var gatewayGroups = []mutationGroup{
	{[]string{"internal/service/s3"}, []mutation{
		{"null-marker-has-position", "domain/listing/pages.go", "cmp.Or(last.marker, last.FormatMarker())", "cmp.Or(last.VersionID)"},
		{"absent-null-marker-is-refused", "domain/object/page_markers.go",
			"len(v.Versions) == 0", "findVersionIndex(v.Versions, marker) < 0"},
		{"closed-upload-marker-has-position", "domain/listing/upload_markers.go",
			"marker > upperBound", "!slices.Contains(markers, marker)"},
		{"scan-ends-at-last-name", "domain/listing/client.go", "min(query.Prefix+endOfNames, endOfNames)", "query.Prefix + endOfNames"},
		{"xml-references-are-checked", "service/s3/xml_parser.go", "len(rest) > 0 && rest[0] != '<'", "false"},
	}},
}
