package s3source

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"ringstore/internal/domain/importer"
)

func TestKeyMarkerBeyondItsPageIsDecoded(t *testing.T) {
	for _, marker := range []string{"reel+2.mxf", "reel 2.mxf", "reel%41", "reel100%", "reel/é"} {
		for _, entries := range []string{"", "<Version><Key>first</Key></Version>"} {
			for _, encodesMarker := range []bool{false, true} {
				source := startSource(t, func(writer http.ResponseWriter, request *http.Request) {
					encoding, sentMarker := request.URL.Query().Get("encoding-type"), marker
					if encoding != "" && encodesMarker {
						sentMarker = url.QueryEscape(marker)
					}
					fmt.Fprintf(writer, "<ListVersionsResult><EncodingType>%s</EncodingType>%s<IsTruncated>true</IsTruncated>"+
						"<NextKeyMarker>%s</NextKeyMarker></ListVersionsResult>", encoding, entries, sentMarker)
				})
				if page, err := source.ListVersions("", importer.Marker{}); err != nil || page.Next.Name != marker {
					t.Errorf("marker=%q entries=%q encodes_marker=%t: next=%q error=%v", marker, entries, encodesMarker, page.Next.Name, err)
				}
			}
		}
	}
}
