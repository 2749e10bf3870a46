package cli_test

import (
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// testCopies has 12 nodes, so each holds one fragment of the cold object and there is no handoff.
func testCopies(s *shell) {
	cluster := devclustertest.Start(s, devcluster.Options{
		Executable: s.executable, NodeCount: 12, PartitionCount: 4, Settings: []string{"checkpoint-interval=1s"},
	})
	description := cluster.Describe()
	s.environment = []string{"RINGSTORE_CONFIG=" + description.AdminConfigPath}
	client := devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
	_, err := client.PutObject(s.Context(), &s3.PutObjectInput{Bucket: new("cold"), Key: new("clip"), Body: strings.NewReader("contents")})
	s.requireNoError(err)
	waitUntilComplete := func() {
		s.waitUntil("the object is complete", func() bool { return s.runJSON("locate cold clip", 0).getText("health") == "complete" })
	}
	waitUntilComplete()
	s.requireJSON("verify", "objects=1 degraded_objects=0 lost_objects=0 bytes=8")
	s.requireOutput("locate cold clip", "verified")
	s.requireFailure("locate hot clip", 1, `key="clip" does not exist`)
	s.requireFailure("locate absent clip", 1, `bucket="absent" does not exist`)

	// A hedged put may have left further copies.
	var primaries []*devcluster.Process
	location := s.runJSON("locate cold clip", 0)
	for index := 0; len(primaries) < 12 && index < 24; index++ {
		if path := fmt.Sprint("copies.", index); location.getText(path+".role") == "primary" {
			location.requireValues(fmt.Sprintf("%s.fragment_index=%d %s.verified=true", path, len(primaries), path))
			nodeIndex := slices.IndexFunc(cluster.Nodes(), func(node *devcluster.Process) bool {
				return node.Name == location.getText(path+".node")
			})
			primaries = append(primaries, cluster.Nodes()[nodeIndex])
		}
	}
	if len(primaries) != 12 {
		s.Fatalf("primary_count=%d in %v", len(primaries), location.root)
	}

	s.requireNoError(primaries[2].Kill())
	s.requireJSON("verify", "degraded_objects=1 impaired.0.key=clip silent_nodes.0="+primaries[2].Name)
	s.requireJSON("locate cold clip", "get_status=200 verified_copies=11 expected_copies=12 missing_copies.#=1 "+
		"missing_copies.0.fragment_index=2 missing_copies.0.state=silent missing_copies.0.node="+primaries[2].Name)
	s.requireNoError(primaries[2].EmptyDataDirectory())
	s.requireNoError(primaries[2].Start())
	waitUntilComplete()
	s.waitUntilHealthy()

	// The partition of the object keeps 7 of its 9 voters. Other partitions may lose their quorums.
	for _, node := range primaries[7:] {
		s.requireNoError(node.Kill())
	}
	s.runJSON("verify", 1).requireValues("unavailable_objects=1 lost_objects=0 impaired.0.health=unavailable")
	s.requireJSON("locate cold clip", "get_status=503 verified_copies=7 missing_copies.#=5")
}
