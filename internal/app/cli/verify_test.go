package cli_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// controlKey holds a formula, a newline, 7-bit and 8-bit terminal controls, a bidirectional override and a tag character.
const controlKey = "=1+1,\"\n\x1b[2J\u009b2J\x7f\u202e\U000e0041é"

type fixityRow struct {
	Bucket, Key, ETag, Checksum, Result string
	VersionID                           string `json:"version_id"`
	Size                                int
	Latest                              bool
	Time                                time.Time
}

// readReport returns the rows by key and version ID.
func (s *shell) readReport(name string) map[[2]string]fixityRow {
	s.Helper()
	content := string(testutil.MustSucceed(os.ReadFile(filepath.Join(s.directory, name))))
	s.requirePrintable(content)
	rows := map[[2]string]fixityRow{}
	for line := range strings.Lines(content) {
		var row fixityRow
		s.requireNoError(json.Unmarshal([]byte(line), &row))
		if _, isRepeated := rows[[2]string{row.Key, row.VersionID}]; isRepeated || row.Time.IsZero() {
			s.Fatalf("report=%s has a repeated row, or one without a time: %s", name, line)
		}
		rows[[2]string{row.Key, row.VersionID}] = row
	}
	return rows
}

func (s *shell) requirePrintable(text string) {
	s.Helper()
	if strings.ContainsFunc(text, func(character rune) bool { return character != '\n' && !unicode.IsPrint(character) }) {
		s.Fatalf("expected only printable characters in %q", text)
	}
}

func startSmallCluster(s *shell) (*devcluster.Cluster, *s3.Client) {
	// corruptMarkedBytes finds the copies by their plaintext.
	cluster := devclustertest.Start(s, devcluster.Options{Executable: s.executable, NodeCount: 5, PartitionCount: 32, IsUnencrypted: true})
	description := cluster.Describe()
	s.environment = []string{"RINGSTORE_CONFIG=" + description.AdminConfigPath}
	return cluster, devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
}

// corruptMarkedBytes changes the first byte of each occurrence of marker in the files of the nodes.
func corruptMarkedBytes(s *shell, cluster *devcluster.Cluster, marker []byte) {
	for _, node := range cluster.Nodes() {
		s.requireNoError(filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path) // A directory, or a file that the node has deleted, holds no marker.
			for offset := bytes.Index(content, marker); offset >= 0; offset = bytes.Index(content, marker) {
				content[offset]++
				file := testutil.MustSucceed(os.OpenFile(path, os.O_WRONLY, 0))
				testutil.MustSucceed(file.WriteAt(content[offset:offset+1], int64(offset)))
				s.requireNoError(file.Close())
			}
			return nil
		}))
	}
}

// checkResultsByVersion destroys the last part of a noncurrent version, which must not affect the current one.
func checkResultsByVersion(s *shell, cluster *devcluster.Cluster, client *s3.Client, bucket *string) {
	ctx, key, marker := s.Context(), new("multipart"), []byte("the bytes of the last part")
	upload := testutil.MustSucceed(client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key}))
	var completed types.CompletedMultipartUpload
	// A node reads a smaller part from its index, or from memory until its write-ahead log has been copied to a segment.
	for index, body := range [][]byte{make([]byte, 5<<20), slices.Concat(marker, make([]byte, 600<<10))} {
		number := new(int32(index + 1))
		part := testutil.MustSucceed(client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(body),
		}))
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	older := testutil.MustSucceed(client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &completed,
	}))
	newer := testutil.MustSucceed(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("newer")}))
	s.waitUntil("both versions are complete", func() bool { return s.runJSON("locate archive multipart", 0).getText("health") == "complete" })
	corruptMarkedBytes(s, cluster, marker)
	s.runJSON("verify --bucket archive --prefix multipart --report lost", 1).requireValues("lost_objects=1 reported_versions=2")
	rows := s.readReport("lost")
	olderRow, newerRow := rows[[2]string{*key, *older.VersionId}], rows[[2]string{*key, *newer.VersionId}]
	if olderRow.Result != "lost" || olderRow.Latest || olderRow.ETag != strings.Trim(*older.ETag, `"`) || newerRow.Result != "complete" {
		s.Fatalf("older=%+v newer=%+v, expected only the older version to be lost", olderRow, newerRow)
	}
	s.requireJSON("locate archive multipart", "get_status=200 health=lost verified_copies=0")
}

func testVerify(s *shell) {
	cluster, client := startSmallCluster(s)
	ctx, bucket := s.Context(), new("archive")
	testutil.MustSucceed(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
	testutil.MustSucceed(client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	expected := map[[2]string]fixityRow{}
	putVersion := func(key string, body []byte) {
		output := testutil.MustSucceed(client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: bucket, Key: &key, Body: bytes.NewReader(body), ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
		}))
		digest := sha256.Sum256(body)
		expected[[2]string{key, *output.VersionId}] = fixityRow{
			Size: len(body), ETag: fmt.Sprintf("%x", md5.Sum(body)), Checksum: base64.StdEncoding.EncodeToString(digest[:]),
		}
	}
	// The record keeps only the newest of these versions, and pages hold the others.
	for index := range 100 {
		putVersion("a/versions", fmt.Append(nil, index))
	}
	for _, key := range []string{"a", "a/", "a/é", "a0", "deleted", controlKey} {
		putVersion(key, []byte(key))
	}
	putVersion("empty", nil)
	for index := range 40 {
		putVersion(fmt.Sprint("large/", index), bytes.Repeat([]byte{byte(index)}, 512<<10))
	}
	testutil.MustSucceed(client.PutObject(ctx, &s3.PutObjectInput{Bucket: new("hot"), Key: new("a/other"), Body: strings.NewReader("other")}))
	testutil.MustSucceed(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: new("deleted")}))
	testutil.MustSucceed(client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("upload")}))
	requireWholeReport := func(name string) {
		s.Helper()
		rows := s.readReport(name)
		for id, version := range expected {
			if row := rows[id]; row.Bucket != *bucket || row.Size != version.Size || row.ETag != version.ETag || row.Checksum != version.Checksum {
				s.Fatalf("report=%s version=%q: row=%+v, expected %+v", name, id, row, version)
			}
		}
		if leftovers, _ := filepath.Glob(filepath.Join(s.directory, name+".*")); len(rows) != len(expected) || len(leftovers) > 0 {
			s.Fatalf("report=%s: row_count=%d leftovers=%q, expected %d and none", name, len(rows), leftovers, len(expected))
		}
	}

	s.requireJSON("locate archive a", "get_status=200 expected_copies=3")
	s.requireOutput("locate archive deleted", "404 NoSuchKey: the current version is a delete marker")
	s.requireJSON("locate archive upload", "get_status=404 open_uploads=1")
	s.requireJSON("verify", "objects=48")
	s.requireJSON("verify --bucket archive --prefix a", "objects=5")
	s.requireJSON("verify --bucket archive --prefix a/ --report prefix", "objects=3 reported_versions=102")
	s.requireJSON("verify --bucket archive --prefix absent", "objects=0")
	s.requireFailure("verify --prefix a", 2, "--prefix requires it")
	s.requireFailure("verify --rate 0", 2, `--rate="0"`)
	s.requireFailure("verify --bucket absent", 1, `bucket="absent" does not exist`)
	s.requireFailure("verify --report prefix", 1, "is never overwritten")
	s.requireFailure("verify --state prefix", 1, "is not a state file")

	// The rate admits the burst of 16 MiB, but not the remaining 4 MiB within any timeout of the test.
	for name, signal := range map[string]syscall.Signal{"interrupted": syscall.SIGINT, "killed": syscall.SIGKILL} {
		line := "verify --bucket archive --report " + name
		process := s.startProcess(strings.Fields(line + " --rate 1")...)
		s.waitUntil("the state counts a row", func() bool {
			content, err := os.ReadFile(filepath.Join(s.directory, name+".state"))
			return err == nil && s.parseDocument(content).getText("report_bytes") != "0"
		})
		s.requireFailure(line, 1, "another verification is writing")
		s.requireNoError(process.Process.Signal(signal))
		if process.Wait() == nil {
			s.Fatalf("%s: exit_code=0 after signal=%v", line, signal)
		}
		savedRows := s.readReport(name + ".partial")
		partial := testutil.MustSucceed(os.OpenFile(filepath.Join(s.directory, name+".partial"), os.O_WRONLY|os.O_APPEND, 0))
		testutil.MustSucceed(partial.WriteString(`{"bucket":"torn`))
		s.requireNoError(partial.Close())
		s.requireFailure(line+" --prefix a", 1, "belongs to another verification")
		time.Sleep(time.Second) // The time of a row has whole seconds.
		resumedAt := time.Now().Truncate(time.Second)
		s.requireJSON(line+" --rate unlimited", fmt.Sprintf("objects=47 partitions=32 reported_versions=%d", len(expected)))
		requireWholeReport(name)
		keptCount := 0
		for _, row := range s.readReport(name) {
			if row.Time.Before(resumedAt) {
				keptCount++
			}
		}
		if keptCount == 0 || keptCount > len(savedRows) || keptCount == len(expected) {
			s.Fatalf("report=%s keeps %d of %d saved rows, expected a resumption midway", name, keptCount, len(savedRows))
		}
	}

	// Without a quorum the report stays partial, and the next run retries only the unreadable partitions.
	for _, node := range cluster.Nodes()[2:] {
		s.requireNoError(node.Kill())
	}
	s.runJSON("verify --bucket archive --report outage", 1).requireValues("unreadable_partitions=32 report=outage.partial state=outage.state")
	for _, node := range cluster.Nodes()[2:] {
		s.requireNoError(node.Start())
	}
	s.waitUntilHealthy()
	s.requireJSON("verify --bucket archive --report outage", "unreadable_partitions=0 objects=47 degraded_objects=0 report=outage")
	requireWholeReport("outage")

	checkResultsByVersion(s, cluster, client, bucket)

	// The outage may have left copies on both handoffs, with which the loss of two primaries degrades nothing.
	s.waitUntil("a handoff lacks a copy", func() bool {
		return len(testutil.MustSucceed(cluster.Admin.LocateObject(ctx, *bucket, controlKey)).Copies) < len(cluster.Nodes())
	})
	// The daemons would rebuild the copies on the handoffs.
	for _, daemon := range cluster.Daemons() {
		s.requireNoError(daemon.Kill())
	}
	location := testutil.MustSucceed(cluster.Admin.LocateObject(ctx, *bucket, controlKey))
	for _, node := range cluster.Nodes() {
		if slices.Contains(location.RecordNodes[:2], node.Name) {
			s.requireNoError(node.Kill())
		}
	}
	for _, line := range []string{"verify --bucket archive --prefix = --report degraded", "verify --bucket archive --prefix = --json"} {
		output, _ := s.runLine(line, 0)
		s.requirePrintable(output)
		if !strings.Contains(output, "=1+1") {
			s.Fatalf("%s: expected the impaired key in %q", line, output)
		}
	}
	rows := slices.Collect(maps.Values(s.readReport("degraded")))
	if len(rows) != 1 || rows[0].Key != controlKey || !rows[0].Latest || rows[0].Result != "degraded" {
		s.Fatalf("rows=%+v, expected the latest version of key=%q as degraded", rows, controlKey)
	}
}
