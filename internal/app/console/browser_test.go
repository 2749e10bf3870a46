//go:build browser

package console

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/chromedp"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/domain/removal"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/transport/rpc"
)

const (
	markupKey = `<img src=x onerror="alert(1)"> a+b&c=%20#</code>`
	coldKey   = "masters/episode-104.mxf"
)

// startConsoleProcess runs `ringstore console`, and checks at the end of the test that it never printed the token.
func startConsoleProcess(t *testing.T, cluster *devcluster.Cluster) (url, token string) {
	var output, logs bytes.Buffer
	command := exec.Command(cluster.Nodes()[0].Command[0], "console", "--json", "--address=127.0.0.1:0", "--config",
		cluster.Describe().AdminConfigPath)
	command.Stderr = &logs
	pipe, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		testutil.RequireNoError(t, command.Process.Signal(os.Interrupt))
		testutil.RequireNoError(t, command.Wait())
		if text := output.String() + logs.String(); strings.Contains(text, token) || strings.Contains(text, "#code=") {
			t.Errorf("the output holds a secret: %s", text)
		}
	})
	var document map[string]string
	testutil.RequireNoError(t, json.NewDecoder(io.TeeReader(pipe, &output)).Decode(&document))
	content, err := os.ReadFile(document["token_file"])
	testutil.RequireNoError(t, err)
	return document["url"], strings.TrimSpace(string(content))
}

func putObject(t *testing.T, description devcluster.Description, bucket, key string) {
	client := devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(make([]byte, 1<<20))})
	testutil.RequireNoError(t, err)
}

// startLoad sends requests to the first 4 nodes until stop is called.
func startLoad(t *testing.T, directory string, requestsPerSecond float64) (stop func()) {
	options := bench.DefaultOptions()
	testutil.RequireNoError(t, options.LoadCluster(filepath.Join(directory, devcluster.DescriptionFileName)))
	options.Endpoints, options.Rate, options.Duration, options.KeyCount, options.ColdShare = options.Endpoints[:4],
		requestsPerSecond, 0, 500, 0.1
	generator, err := bench.New(options)
	testutil.RequireNoError(t, err)
	_, err = generator.Preload(t.Context())
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		_, err := generator.Run(ctx)
		result <- err
	}()
	return func() {
		cancel()
		testutil.RequireNoError(t, <-result)
	}
}

// sendStaleRemoval makes the first node refuse a request that its daemon planned at ring epoch 1.
func sendStaleRemoval(t *testing.T, directory string) {
	var file config.Daemon
	testutil.RequireNoError(t, config.Load(filepath.Join(directory, "config", "daemon-0.toml"), &file, nil))
	connection, err := member.Connect(t.Context(), file.Cluster, rpc.RoleDaemon, "")
	testutil.RequireNoError(t, err)
	defer connection.Close()
	request := &removal.Request{
		Lease: controlapi.Lease{Node: 1, Name: config.RoleReplicator, Token: 1}, Epoch: 1, Revision: connection.Follower.Current().Revision,
	}
	request.Plan = removal.Plan{Job: removal.JobRecords, Targets: []removal.Target{{Device: 1}}}
	if _, err := (removal.Client{Environment: connection.Environment, Node: 1}).Remove(request); err == nil {
		t.Fatal("the node accepted a removal at a stale epoch")
	}
}

func TestBrowserFollowsAClusterThroughFailures(t *testing.T) {
	directory, requestsPerSecond, chartDelay := t.TempDir(), 50.0, time.Duration(0)
	if *screenshotDirectory != "" {
		requestsPerSecond, chartDelay = 4000, 20*time.Second
	}
	cluster := devclustertest.Start(t, devcluster.Options{
		Directory: directory, SpareNodeCount: 1, Zones: []string{"rack-1", "rack-2", "rack-3"},
		Settings: []string{"move-limit=8", "checkpoint-interval=10s"},
	})
	putObject(t, cluster.Describe(), devcluster.HotBucket, markupKey)
	putObject(t, cluster.Describe(), devcluster.ColdBucket, coldKey)
	url, token := startConsoleProcess(t, cluster)
	defer startLoad(t, directory, requestsPerSecond)()

	p := openPage(t, url)
	p.submitForm("#login", "wrong")
	p.waitForText("#login", "Login failed")
	p.saveScreenshot("login")
	p.submitForm("#login", token)
	checkHealthyCluster(p)
	checkRemovalControls(p, cluster)

	time.Sleep(chartDelay)
	_, err := cluster.AddNodes(t.Context(), 1)
	testutil.RequireNoError(t, err)
	p.waitForText("#rebalance", `running.*\b[1-9]\d* of [\d,]+ partitions moved`)
	p.waitForText("#rings", `moving\s+\d+`)
	time.Sleep(chartDelay)
	testutil.RequireNoError(t, cluster.Nodes()[7].Kill())
	p.waitForText("#verdict", "Degraded.*nodes down: node-7")
	p.waitForText("#zones", `^Unhealthy\s+node-7\s+down.*rack-2\s+4 of 5 up`)
	p.waitForText("#ring-hot", `1 holder down\s+\d+`)
	p.waitForText("#daemons tbody tr", `node-7\s+node silent`)
	time.Sleep(chartDelay)
	sendStaleRemoval(t, directory)
	p.submitForm("#log-form")
	p.waitForText("#removal-log", "Evidence")
	p.submitForm("#locate-form", devcluster.ColdBucket, coldKey)
	p.waitForText("#location", `GET 200 OK.*(fragment \d+\s+verified.*){11}`)
	p.saveScreenshot("console")
	p.runActions(chromedp.SendKeys(chromedp.CSS("#log-form select"), "ref"))
	p.waitForText("#removal-log", `node-0\s+refused\s+A request to remove extra records.*\(records\).*epoch=1 lease=1`)
	p.clickElement(fmt.Sprintf("#ring-hot button[value='%c']", stateOneDown))
	p.waitForText("#details", `Partition hot/\d+.*node-7/disk0 down`)
	p.saveScreenshot("partition")
	p.clickElement("#details button")

	p.runActions(chromedp.EmulateViewport(390, 800), chromedp.Reload())
	p.waitForText("#ring-hot", "partitions")
	p.expectTrue("document.documentElement.scrollWidth <= 390")
	for _, controller := range cluster.Controllers() {
		testutil.RequireNoError(t, controller.Kill())
	}
	p.waitForText("#verdict", "Unknown: the controllers do not answer")
	p.submitForm("#locate-form", devcluster.ColdBucket, coldKey)
	p.waitForText("#location", `GET 200 OK`)
	p.waitForText("#daemons", `node-0\s+(running|retrying)`)
	p.saveScreenshot("narrow")
	p.clickElement("#logout")
	p.waitForText("#login", "Log in")
}

func checkHealthyCluster(p *page) {
	// Under load, the latest cold objects can lack a fragment, and then need every rack.
	p.waitForText("#verdict", "OK: data (is safe|survives the loss of any 2 nodes)")
	p.waitForText("#totals", "14 of 14.*3 of 3")
	p.waitForText("#ring-cold", `all copy holders up\s+1,024`)
	p.waitForText("#request-chart .legend", `read\s+[1-9].*write\s+[1-9]`)
	p.waitForText("#latency-chart .legend", `read p50\s+[\d.]+ m?s`)
	p.waitForText("#daemons", `node-0\s+running\s+\d+\s+\d+ s ago`)
	p.clickElement("#daemons button[value=node-0]")
	p.waitForText("#details", "Daemon of node-0.*replicator")
	p.saveScreenshot("daemon")
	p.clickElement("#details button")

	p.submitForm("#locate-form", devcluster.HotBucket, markupKey)
	p.waitForText("#location", regexp.QuoteMeta(markupKey)+`(.*replica.*verified){3}`)
	p.submitForm("#locate-form", devcluster.HotBucket, "<b>absent</b>")
	p.waitForText("#location", `"<b>absent</b>" does not exist`)
	p.submitForm("#partition-form", "cold/58")
	p.waitForText("#details", `Partition cold/58.*Quorum\s+present`)
	p.clickElement("#details button")
	p.clickElement("#zones button")
	p.waitForText("#details", "Node node-0.*rack-1.*disk0")
	p.clickElement("#details button")
}

func checkRemovalControls(p *page, cluster *devcluster.Cluster) {
	expectState := func(state string) {
		p.waitForText("#removal-state", state)
		status, err := cluster.Admin.GetStatus()
		testutil.RequireNoError(p.t, err)
		if status.AreRemovalsPaused != (state == "paused") {
			p.t.Fatalf("removals_paused=%v, expected state=%s", status.AreRemovalsPaused, state)
		}
	}
	p.clickElement("#pause")
	expectState("paused")
	p.clickElement("#resume")
	p.waitForText("#resume-dialog", "Resume removals")
	expectState("paused")
	p.clickElement("#confirm-resume")
	expectState("running")
}
