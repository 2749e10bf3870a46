package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
)

// listingPageSize is the number of keys of one tenant that VerifyListing checks at a time.
const listingPageSize = 1000

func (f *commandFlags) newVerifyListingCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify-listing --state FILE", Short: "List every key of a saved state, and repeat each stale page until it is exact",
		Args: cobra.NoArgs, RunE: f.wrapAction(f.verifyListing),
	}
	f.addConnectionFlags(command.Flags())
	return command
}

func (f *commandFlags) verifyListing(ctx context.Context, command *cobra.Command) (*Report, error) {
	if f.statePath == "" {
		return nil, errors.New("verify-listing requires --state")
	}
	g, err := f.openGenerator(true)
	if err != nil {
		return nil, err
	}
	report, lastStaleTime, err := g.VerifyListing(ctx)
	if !lastStaleTime.IsZero() {
		fmt.Fprintf(command.ErrOrStderr(), "the last stale or failed page ended after %.1f s, at Unix time %d\n",
			lastStaleTime.Sub(report.StartTime).Seconds(), lastStaleTime.Unix())
	}
	return report, err
}

// VerifyListing compares the names, sizes and ETags in the listings with the state of every key. It
// repeats a stale or failed page for Options.RetryTimeout, after which a stale one is a wrong answer.
// lastStaleTime is the end of the last such page, or zero.
func (g *Generator) VerifyListing(ctx context.Context) (report *Report, lastStaleTime time.Time, err error) {
	// Directories rotate over the tenants, so each tenant has one page in pageSpan keys.
	pageSpan := listingPageSize * len(g.tenants)
	var firstKeys []key
	for _, space := range g.spaces {
		for index := 0; space.objects.hasIndex(index); index += keysPerDirectory {
			if index%pageSpan < keysPerDirectory*len(g.tenants) {
				firstKeys = append(firstKeys, key{&space.objects, index})
			}
		}
	}
	var staleTime atomic.Pointer[time.Time]
	staleTime.Store(&time.Time{})
	report, err = g.runTasks(ctx, "verify-listing", len(firstKeys), func(ctx context.Context, w *worker, index int) error {
		first := firstKeys[index]
		for deadline := time.Now().Add(g.options.RetryTimeout); ; {
			isLastAttempt := time.Now().After(deadline)
			isStale, err := w.verifyPage(first, min(first.index+pageSpan, len(first.set.histories)), isLastAttempt)
			if errors.Is(err, ErrWrongAnswer) || err == nil && !isStale {
				return err
			}
			staleTime.Store(new(time.Now()))
			if isLastAttempt || !sleepFor(ctx, retryInterval) {
				return err
			}
		}
	})
	return report, *staleTime.Load(), err
}

// verifyPage lists the keys of the tenant of first, from first up to endIndex, and records the request.
func (w *worker) verifyPage(first key, endIndex int, isStrict bool) (isStale bool, err error) {
	read := beginDirectoryRead(first.set, first.index, endIndex)
	defer read.endRead()
	w.current = sample{operation: operationList, policy: first.set.policy, start: time.Now()}
	staleName, err := w.listPage(&read)
	isStale = staleName != ""
	if isStale && isStrict {
		err = newWrongAnswer(wrongListing, "the listing is stale for name=%s", staleName)
	}
	if err != nil {
		err = fmt.Errorf("list from key=%v endpoint=%s: %w", first, w.endpoint.host, err)
	}
	w.current.isStaleListing, w.current.err = isStale, err
	w.addSample(w.current)
	return isStale, err
}

func (w *worker) listPage(read *directoryRead) (staleName string, err error) {
	set, entries := read.first.set, make([]write, len(read.histories))
	isOwned := func(member key) bool { return w.generator.getTenant(member) == w.tenant }
	// A store may return fewer keys than requested.
	for nextIndex, isTruncated := read.first.index, true; isTruncated &&
		nextIndex < read.first.index+len(entries); isTruncated = w.isListingTruncated() {
		w.startBucketRequest(http.MethodGet, read.first)
		w.addQuery("list-type", "2")
		w.addQuery("prefix", set.prefix)
		w.addQuery("max-keys", strconv.Itoa(listingPageSize))
		if nextIndex > 0 {
			w.addQuery("start-after", key{set, nextIndex - 1}.String())
		}
		if err := w.exchangeDocuments(nil); err != nil {
			return "", err
		}
		if findElement(w.document, "IsTruncated") == nil || w.isListingTruncated() && findElement(w.document, "Contents") == nil {
			return "", newWrongAnswer(wrongResponse, "the listing has no IsTruncated element, or is truncated and empty")
		}
		for element := range iterateElements(w.document, "Contents") {
			listed, entry, err := parseListedObject(element, set, nextIndex, len(set.histories))
			if err == nil && !isOwned(listed) {
				err = newWrongAnswer(wrongListing, "listed key=%v belongs to another tenant", listed)
			}
			if err != nil {
				return "", err
			}
			nextIndex = listed.index + 1
			if listed.index < read.first.index+len(entries) {
				entries[listed.index-read.first.index] = entry
			}
		}
	}
	return read.findStaleName(entries, isOwned), nil
}
