//go:build browser

package console

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestBrowserLogsInTwiceAndReplacesAnOldSession(t *testing.T) {
	s := newDetachedServer()
	server := httptest.NewServer(s.newHandler())
	t.Cleanup(server.Close)
	s.url = server.URL + "/"
	p := openPage(t, s.url)
	p.waitForText("#login", "Log in")
	p.runActions(chromedp.Evaluate[chromedp.Void](
		fmt.Sprintf("token.value = %q; login.requestSubmit(); login.requestSubmit()", testToken)))
	p.waitForText("#verdict", "the controllers do not answer")

	session := runAction(p, chromedp.Evaluate[string](`sessionStorage.getItem("ringstore-session")`))
	p.runActions(chromedp.Navigate("about:blank"))
	s.sessions.closeSession(session)
	p.runActions(chromedp.Navigate(s.CreateLoginURL()))
	p.waitForText("#verdict", "the controllers do not answer")
}
