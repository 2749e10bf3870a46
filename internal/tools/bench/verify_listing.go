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
			isStale, err := w.verifyPage(first, min(first.index+pageSpan, first.set.keyCount), isLastAttempt)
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
	var reads []directoryRead
	for index := first.index; index < endIndex; index += keysPerDirectory * len(w.generator.tenants) {
		read := beginDirectoryRead(key{first.set, index})
		defer read.endRead()
		reads = append(reads, read)
	}
	w.current = sample{operation: operationList, policy: first.set.policy, start: time.Now()}
	staleName, err := w.listPage(reads)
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

// listPage checks reads, which are consecutive directories of one tenant.
func (w *worker) listPage(reads []directoryRead) (staleName string, err error) {
	first, last := reads[0].first, &reads[len(reads)-1]
	set, endIndex, entries := first.set, last.first.index+len(last.histories), make([][keysPerDirectory]write, len(reads))
	// A store may return fewer keys than requested.
	for nextIndex, isTruncated := first.index, true; isTruncated && nextIndex < endIndex; isTruncated = w.isListingTruncated() {
		w.startBucketRequest(http.MethodGet, first)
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
			listed, entry, err := parseListedObject(element, set, nextIndex, set.keyCount)
			if err == nil && w.generator.getTenant(listed) != w.tenant {
				err = newWrongAnswer(wrongListing, "listed key=%v belongs to another tenant", listed)
			}
			if err != nil {
				return "", err
			}
			nextIndex = listed.index + 1
			if listed.index < endIndex {
				entries[(listed.directory()-first.directory())/len(w.generator.tenants)][listed.index%keysPerDirectory] = entry
			}
		}
	}
	for index := 0; index < len(reads) && staleName == ""; index++ {
		staleName = reads[index].findStaleName(entries[index][:len(reads[index].histories)])
	}
	return staleName, nil
}
