//go:build browser

package console

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
)

const pageTimeout = 90 * time.Second

var screenshotDirectory = flag.String("screenshots", "", "directory for screenshots; the test then waits for the charts to fill")

// page is a tab of a headless Chromium. An exception or a violation of the security policy fails the test.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string) *page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("font-render-hinting", "none"))
	allocator, cancelAllocator := chromedp.NewExecAllocator(t.Context(), options...)
	ctx, cancel := chromedp.NewContext(allocator)
	messages, finished := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(finished)
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() || message.Source == "security" {
				t.Errorf("browser console: %v", message)
			}
		}
	}()
	t.Cleanup(func() {
		cancel()
		cancelAllocator()
		<-finished
	})
	p := &page{t, ctx}
	p.runActions(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return p
}

func runAction[Result any](p *page, action chromedp.Action[Result]) Result {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, pageTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	testutil.RequireNoError(p.t, err)
	return result
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	runAction(p, chromedp.Steps(actions...))
}

func (p *page) clickElement(selector string) {
	p.t.Helper()
	p.runActions(chromedp.Click(chromedp.CSS(selector)))
}

// submitForm types the values into the inputs of a form, in order, and clicks its button.
func (p *page) submitForm(selector string, values ...string) {
	p.t.Helper()
	p.runActions(chromedp.WaitVisible(chromedp.CSS(selector)),
		chromedp.Evaluate[chromedp.Void](fmt.Sprintf("document.querySelector(%q).reset()", selector)))
	for index, value := range values {
		p.runActions(chromedp.SendKeys(chromedp.CSS(fmt.Sprintf("%s input:nth-of-type(%d)", selector, index+1)), value))
	}
	p.clickElement(selector + " button")
}

// waitForText waits until the element is visible and its text matches pattern.
func (p *page) waitForText(selector, pattern string) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, pageTimeout)
	defer cancel()
	expression := fmt.Sprintf(`(element => element?.checkVisibility() ? element.innerText : "")(document.querySelector(%q))`, selector)
	testutil.RequireNoError(p.t, admin.PollUntil(ctx, 100*time.Millisecond, func() (bool, error) {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](expression))
		if err == nil && !regexp.MustCompile("(?s)"+pattern).MatchString(text) {
			err = fmt.Errorf("selector=%q has text=%q, expected pattern=%q", selector, text, pattern)
		}
		return err == nil, err
	}))
}

func (p *page) expectTrue(expression string) {
	p.t.Helper()
	if !runAction(p, chromedp.Evaluate[bool](expression)) {
		p.t.Errorf("%s is false", expression)
	}
}

func (p *page) saveScreenshot(name string) {
	p.t.Helper()
	if *screenshotDirectory != "" {
		testutil.RequireNoError(p.t,
			os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), runAction(p, chromedp.FullScreenshot(100)), 0o644))
	}
}
